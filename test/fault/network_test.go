package fault

import (
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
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

// network has a TCP proxy for each ordered pair of nodes.
type network struct {
	mutex   sync.Mutex
	changed *sync.Cond
	// getState is the current partition.
	getState func(from, to int) linkState
	// dialed maps each accepted connection to its dialing and its listening node.
	dialed map[net.Conn][2]int
	// receivedBytes counts what the proxies delivered to each node.
	receivedBytes [nodeCount]atomic.Int64
}

func newNetwork(t *testing.T) *network {
	n := &network{dialed: map[net.Conn][2]int{}}
	n.changed = sync.NewCond(&n.mutex)
	n.heal()
	t.Cleanup(func() { n.setPartition(func(int, int) linkState { return linkRefused }) })
	return n
}

// addProxy returns the address at which node from reaches node to, which listens on target.
func (n *network) addProxy(t *testing.T, from, to int, target string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			go n.serveConnection(connection, from, to, target)
		}
	}()
	return listener.Addr().String()
}

// setPartition replaces the partition. No byte that is sent after it returns
// crosses a link that is not open.
func (n *network) setPartition(getState func(from, to int) linkState) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.getState = getState
	for connection, ends := range n.dialed {
		if getState(ends[0], ends[1]) == linkRefused {
			_ = connection.Close()
		}
	}
	n.changed.Broadcast()
}

func (n *network) heal() { n.setPartition(func(int, int) linkState { return linkOpen }) }

func (n *network) serveConnection(accepted net.Conn, from, to int, target string) {
	n.mutex.Lock()
	isRefused := n.getState(from, to) == linkRefused
	n.dialed[accepted] = [2]int{from, to}
	n.mutex.Unlock()
	defer func() {
		_ = accepted.Close()
		n.mutex.Lock()
		defer n.mutex.Unlock()
		delete(n.dialed, accepted)
	}()
	if isRefused {
		return
	}
	if upstream, err := net.Dial("tcp", target); err == nil {
		go n.forwardBytes(upstream, accepted, to, from)
		n.forwardBytes(accepted, upstream, from, to)
	}
}

// forwardBytes copies one direction of a connection, its end included.
func (n *network) forwardBytes(source, destination net.Conn, from, to int) {
	defer destination.Close()
	buffer := make([]byte, 64<<10)
	for {
		count, readError := source.Read(buffer)
		n.mutex.Lock()
		for n.getState(from, to) == linkSilent {
			n.changed.Wait()
		}
		n.mutex.Unlock()
		n.receivedBytes[to].Add(int64(count))
		if _, err := destination.Write(buffer[:count]); err != nil || readError != nil {
			return
		}
	}
}
