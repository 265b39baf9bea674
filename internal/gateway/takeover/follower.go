package takeover

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"sync"
	"time"
)

const (
	// pollInterval is how often a follower looks for addresses that have moved to this host.
	pollInterval = 100 * time.Millisecond
	// retryDelay is the least time between two requests for a list.
	retryDelay = 250 * time.Millisecond
	// maxListCount bounds the memory of one list. It is above the open connections plus the new ones of streamDuration.
	maxListCount = 1 << 18
)

// endpoints identifies a TCP connection of another gateway.
type endpoints struct{ local, client netip.AddrPort }

func parseEndpoints(line string) (endpoints, error) {
	localText, clientText, _ := strings.Cut(line, " ")
	local, localErr := netip.ParseAddrPort(localText)
	client, clientErr := netip.ParseAddrPort(clientText)
	if localErr != nil || clientErr != nil {
		return endpoints{}, fmt.Errorf("the line %.100q is invalid: expected two IP addresses with ports", line)
	}
	return endpoints{local, client}, nil
}

// follower has the connections of one other gateway.
type follower struct {
	address string
	logger  *slog.Logger

	mutex sync.Mutex
	// current is from the last stream, which may have broken off, and previous from the streams up to the last whole one.
	current, previous map[endpoints]struct{}
}

// FollowGateway follows the Announcer on the admin port at address, until ctx ends. When an IP address appears on this
// host, it resets the connections that the other gateway had on it. This host's listener needs AllowResets.
func FollowGateway(ctx context.Context, address string, logger *slog.Logger) {
	f := newFollower(address, logger)
	var group sync.WaitGroup
	group.Go(func() { f.readLists(ctx) })
	f.watchAddresses(ctx, getLocalAddresses)
	group.Wait()
}

func newFollower(address string, logger *slog.Logger) *follower {
	return &follower{address: address, logger: logger.With("gateway", address), current: map[endpoints]struct{}{}, previous: map[endpoints]struct{}{}}
}

func (f *follower) readLists(ctx context.Context) {
	client := &http.Transport{DisableCompression: true}
	defer client.CloseIdleConnections()
	for hasFailed := false; ctx.Err() == nil; {
		delay := time.After(retryDelay)
		err := f.readList(ctx, client)
		if err != nil && !hasFailed && ctx.Err() == nil {
			f.logger.Warn("cannot follow the connections of another gateway", "error", err)
		}
		hasFailed = err != nil
		select {
		case <-delay:
		case <-ctx.Done():
		}
	}
}

func (f *follower) readList(ctx context.Context, client http.RoundTripper) error {
	ctx, cancel := context.WithTimeout(ctx, streamDuration+2*time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+f.address+Path, nil)
	if err != nil {
		return err
	}
	response, err := client.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("GET %s got the status %d; expected the admin port of a gateway with --peer-gateways", Path, response.StatusCode)
	}
	// A Scanner would return the truncated last line of a broken stream, with a wrong port.
	for reader := bufio.NewReader(response.Body); ; {
		line, err := reader.ReadSlice('\n')
		if err != nil {
			return f.finishList(err)
		}
		connection, err := parseEndpoints(string(line[:len(line)-1]))
		if err != nil {
			return err
		}
		f.addConnection(connection)
	}
}

func (f *follower) addConnection(connection endpoints) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if len(f.current) < maxListCount {
		f.current[connection] = struct{}{}
	}
}

// finishList takes the error that has ended a stream. Only a whole list replaces the earlier ones.
func (f *follower) finishList(err error) error {
	if !errors.Is(err, io.EOF) {
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.previous, f.current = f.current, map[endpoints]struct{}{}
	return nil
}

// takeConnections removes and returns those whose local address is address.
func (f *follower) takeConnections(address netip.Addr) map[endpoints]struct{} {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	taken := map[endpoints]struct{}{}
	for _, list := range []map[endpoints]struct{}{f.current, f.previous} {
		for connection := range list {
			if connection.local.Addr().WithZone("") == address {
				taken[connection] = struct{}{}
				delete(list, connection)
			}
		}
	}
	return taken
}

// watchAddresses ignores the addresses that this host has at the start, such as that of the loopback interface.
func (f *follower) watchAddresses(ctx context.Context, getAddresses func() (map[netip.Addr]bool, error)) {
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	var group sync.WaitGroup
	defer group.Wait()
	var known map[netip.Addr]bool
	for hasFailed := false; ; {
		addresses, err := getAddresses()
		if err != nil && !hasFailed {
			f.logger.Error("cannot list the IP addresses of this host", "error", err)
		}
		if hasFailed = err != nil; !hasFailed {
			for address := range addresses {
				if known != nil && !known[address] {
					group.Go(func() { resetConnections(ctx, f.takeConnections(address), f.logger.With("address", address)) })
				}
			}
			known = addresses
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

func getLocalAddresses() (map[netip.Addr]bool, error) {
	networks, err := net.InterfaceAddrs()
	addresses := map[netip.Addr]bool{}
	for _, network := range networks {
		if network, isIP := network.(*net.IPNet); isIP {
			address, _ := netip.AddrFromSlice(network.IP)
			addresses[address.Unmap()] = true
		}
	}
	return addresses, err
}
