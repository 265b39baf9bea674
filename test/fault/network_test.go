package fault

import (
	"testing"

	"plenum/internal/testproxy"
)

// linkState is what happens to the traffic from one node to another.
type linkState int

const (
	linkOpen linkState = iota
	// linkSilent delivers no byte in that direction, on the connections of either
	// node, and reports no error. As with TCP, the bytes arrive once it is open.
	linkSilent
	// linkRefused closes the connections that the sender dials, old and new.
	linkRefused
)

// link is an ordered pair of nodes.
type link struct{ from, to int }

// network has the proxy through which each node dials each other one.
type network map[link]*testproxy.Proxy

// addProxy returns the address at which node from reaches node to, which listens on target.
func (n network) addProxy(t *testing.T, from, to int, target string) string {
	proxy := testproxy.Start(t, target)
	n[link{from, to}] = proxy
	return proxy.GetAddress()
}

// setPartition replaces the partition. No byte that is sent after it returns
// crosses a link that is not open.
func (n network) setPartition(getState func(from, to int) linkState) {
	// Without this step, links of the old and of the new partition could be open at once.
	for l, proxy := range n {
		if getState(l.from, l.to) != linkOpen {
			proxy.ToServer.IsStalled.Store(true)
		}
		if getState(l.to, l.from) == linkSilent {
			proxy.ToClient.IsStalled.Store(true)
		}
	}
	for l, proxy := range n {
		proxy.SetDown(getState(l.from, l.to) == linkRefused)
		proxy.ToServer.IsStalled.Store(getState(l.from, l.to) == linkSilent)
		proxy.ToClient.IsStalled.Store(getState(l.to, l.from) == linkSilent)
	}
}

func (n network) heal() { n.setPartition(func(int, int) linkState { return linkOpen }) }

// getReceivedBytes returns what the proxies have delivered to node.
func (n network) getReceivedBytes(node int) (receivedBytes int64) {
	for l, proxy := range n {
		if l.to == node {
			receivedBytes += proxy.ToServer.ForwardedBytes.Load()
		} else if l.from == node {
			receivedBytes += proxy.ToClient.ForwardedBytes.Load()
		}
	}
	return receivedBytes
}
