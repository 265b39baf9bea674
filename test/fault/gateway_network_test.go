package fault

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net"
	"regexp"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"plenum/internal/gatewayprotocol"
	"plenum/test/history"
	"plenum/test/packetloss"
)

// clientNetwork has the connections from the clients to the gateways.
type clientNetwork struct {
	t           *testing.T
	mutex       sync.Mutex
	connections []*clientConnection
}

// clientConnection can be lost without a packet that would tell the gateway.
type clientConnection struct {
	net.Conn
	isLost atomic.Bool
}

func newClientNetwork(t *testing.T) *clientNetwork {
	n := &clientNetwork{t: t}
	t.Cleanup(func() {
		for _, connection := range n.connections {
			_ = connection.Conn.Close()
		}
	})
	return n
}

func (n *clientNetwork) dial(ctx context.Context, network, address string) (net.Conn, error) {
	socket, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.connections = append(n.connections, &clientConnection{Conn: socket})
	return n.connections[len(n.connections)-1], nil
}

// loseConnections fails the requests on all connections to address. The gateway sees only silence.
func (n *clientNetwork) loseConnections(address string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, connection := range n.connections {
		if connection.RemoteAddr().String() == address {
			_ = connection.Close() // It always returns nil.
		}
	}
}

// Close sends no FIN, and the socket acknowledges nothing more.
func (c *clientConnection) Close() error {
	if !c.isLost.Swap(true) {
		_ = packetloss.DropIncomingPackets(c.Conn.(*net.TCPConn)) // The test may have ended and closed the socket.
		_ = c.SetDeadline(time.Unix(0, 1))
	}
	return nil
}

// linkFault is what a nodeLink does to one message.
type linkFault string

const (
	// These close the gateway's side at once. The node gets the message later, and no close.
	lateRequest linkFault = "late request"
	lateRelease linkFault = "late release"
	// These close both sides.
	droppedResponse   linkFault = "dropped response to a released write"
	truncatedResponse linkFault = "truncated response"
)

// maxLinkDelay exceeds the time after which a node no longer trusts a release.
const maxLinkDelay = gatewayprotocol.MaxReleaseDelay + time.Second

var (
	writeRequestPattern = regexp.MustCompile(`^(PUT|DELETE|POST) /`)
	handoffPattern      = regexp.MustCompile(gatewayprotocol.HandoffHeader + `: [^\r]*\r\n`)
	offerPattern        = regexp.MustCompile(`(?s)^HTTP/1.1 102 .*` + gatewayprotocol.OfferHeader + `: .*\r\n\r\n$`)
)

// nodeLinks carries the traffic from the gateways to the nodes. It takes each read from a socket
// for one message, which is exact for the short messages that precede a wait for the other side.
type nodeLinks struct {
	t *testing.T
	// faultPercent is the probability of each fault for a message that it applies to.
	faultPercent atomic.Int64
	// removesHandoffs and releasesAllOffers each disable one rule of the protocol.
	removesHandoffs, releasesAllOffers atomic.Bool
	tasks                              sync.WaitGroup

	mutex       sync.Mutex
	faultCounts map[linkFault]int
}

func newNodeLinks(t *testing.T) *nodeLinks {
	links := &nodeLinks{t: t, faultCounts: map[linkFault]int{}}
	t.Cleanup(links.tasks.Wait)
	return links
}

// addNode returns the URL at which the gateways reach the node that listens on target.
func (l *nodeLinks) addNode(target string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(l.t, err)
	context.AfterFunc(l.t.Context(), func() { assert.NoError(l.t, listener.Close()) })
	l.tasks.Go(func() {
		for {
			gateway, err := listener.Accept()
			if err != nil {
				return
			}
			l.tasks.Go(func() { l.relayConnection(gateway, target) })
		}
	})
	return "http://" + listener.Addr().String()
}

func (l *nodeLinks) drawFault(fault linkFault) bool {
	if rand.Int64N(100) >= l.faultPercent.Load() {
		return false
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.faultCounts[fault]++
	return true
}

func (l *nodeLinks) getFaultCount(fault linkFault) int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.faultCounts[fault]
}

func (l *nodeLinks) sleepBetween(low, high time.Duration) {
	select {
	case <-time.After(history.DrawDuration(rand.New(rand.NewPCG(rand.Uint64(), 0)), low, high)):
	case <-l.t.Context().Done():
	}
}

// forEachMessage calls handle until it returns false or source ends.
func forEachMessage(source net.Conn, handle func(message []byte) bool) {
	for buffer := make([]byte, 128<<10); ; {
		if size, err := source.Read(buffer); err != nil || !handle(buffer[:size]) {
			return
		}
	}
}

func sendMessage(destination net.Conn, message []byte) bool {
	_, err := destination.Write(message)
	return err == nil
}

func (l *nodeLinks) relayConnection(gateway net.Conn, target string) {
	defer gateway.Close()
	node, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	defer node.Close()
	defer context.AfterFunc(l.t.Context(), func() { _, _ = gateway.Close(), node.Close() })()
	var isReleased atomic.Bool
	l.tasks.Go(func() {
		defer gateway.Close()
		forEachMessage(node, func(message []byte) bool {
			isInterim := bytes.HasPrefix(message, []byte("HTTP/1.1 1"))
			switch {
			case l.releasesAllOffers.Load() && offerPattern.Match(message):
				return sendMessage(node, []byte{gatewayprotocol.ReleaseByte})
			case !isInterim && isReleased.Swap(false) && l.drawFault(droppedResponse):
				l.sleepBetween(time.Millisecond, 300*time.Millisecond) // Other clients see the write, and replace it.
				return false
			case !isInterim && len(message) > 32<<10 && l.drawFault(truncatedResponse):
				sendMessage(gateway, message[:rand.IntN(len(message))])
				return false
			}
			return sendMessage(gateway, message)
		})
	})
	forEachMessage(gateway, func(message []byte) bool {
		if l.removesHandoffs.Load() {
			message = handoffPattern.ReplaceAll(message, nil)
		}
		isRelease := bytes.Equal(message, []byte{gatewayprotocol.ReleaseByte})
		if isRelease && l.drawFault(lateRelease) || writeRequestPattern.Match(message) && l.drawFault(lateRequest) {
			_ = gateway.Close()
			l.sleepBetween(5*time.Millisecond, maxLinkDelay)
		}
		isReleased.Store(isRelease)
		return sendMessage(node, message)
	})
	// The node learns of the close late, so only the protocol stops an attempt that the gateway has abandoned.
	l.sleepBetween(time.Second, maxLinkDelay)
}
