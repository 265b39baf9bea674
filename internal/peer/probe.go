package peer

import (
	"cmp"
	"context"
	"errors"
	"net"
	"time"

	"golang.org/x/sync/errgroup"
)

// waitUntilReachable starts a probe on each tick until one succeeds, and returns the IP address and port that it
// reached, or false after Close or a change of the contact. Probes overlap, because one whose packets were dropped stays in TCP's retransmission
// backoff after the network has healed.
func (m *member) waitUntilReachable(ticker *time.Ticker) (address string, found bool) {
	var probes errgroup.Group
	probes.SetLimit(maxConcurrentProbes)
	defer func() { _ = probes.Wait() }()
	ctx, stopProbing := context.WithCancel(m.network.ctx)
	defer stopProbing()
	reached := make(chan string)
	for probeCount := 0; ; {
		select {
		case <-ctx.Done():
			return "", false
		case address := <-reached:
			return address, true
		case <-ticker.C:
		case <-m.redial:
		}
		if m.checkContact() != nil {
			return "", false
		} else if m.getContact().name == "" {
			continue
		}
		m.startLookup()
		addresses := m.resolvedAddresses.Load()
		if addresses == nil {
			continue
		}
		probeIndex := probeCount
		probeCount++
		probes.TryGo(func() error {
			address, err := m.probeAddresses(ctx, *addresses, probeIndex)
			if err == nil {
				select {
				case reached <- address:
				case <-ctx.Done():
				}
			} else if ctx.Err() == nil {
				m.markDown(err)
			}
			return nil
		})
	}
}

// probeAddresses returns the first of addresses that completes a handshake. It starts at firstIndex, so that an
// address which drops packets delays only some of the probes.
func (m *member) probeAddresses(ctx context.Context, addresses []string, firstIndex int) (string, error) {
	var firstError error
	for offset := range addresses {
		address := addresses[(firstIndex+offset)%len(addresses)]
		probeContext, closeProbe := context.WithCancel(ctx)
		_, _, err := m.dial(probeContext, address, laneProbe, 0)
		closeProbe()
		if err == nil {
			return address, nil
		}
		firstError = cmp.Or(firstError, err)
	}
	return "", firstError
}

// startLookup refreshes resolvedAddresses in the background, unless a lookup is running. Probes use the last result
// meanwhile, so a slow or failed name server delays only the first connection and a change of address.
func (m *member) startLookup() {
	if m.isLookupRunning.Swap(true) {
		return
	}
	m.network.goroutines.Go(func() {
		target := m.getContact()
		addresses, err := m.lookUpAddresses(target.address)
		if fallbacks, _ := m.lookUpAddresses(target.fallbackAddress); len(fallbacks) > 0 {
			addresses, err = append(addresses, fallbacks...), nil
		}
		defer m.isLookupRunning.Store(false)
		isFirst := m.resolvedAddresses.Load() == nil
		if err == nil {
			m.resolvedAddresses.Store(&addresses)
		}
		if isFirst && err == nil {
			m.requestRedial()
		} else if isFirst {
			m.markDown(err)
		}
	})
}

func (m *member) lookUpAddresses(address string) ([]string, error) {
	if address == "" {
		return nil, errors.New("its address is unknown: add it to [members], or run `plenum member set-address`")
	}
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(m.network.ctx, lookupTimeout)
	defer cancel()
	hosts, err := m.network.options.lookUpHost(ctx, host)
	var addresses []string
	for _, host := range hosts {
		addresses = append(addresses, net.JoinHostPort(host, port))
	}
	return addresses, err
}
