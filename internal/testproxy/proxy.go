// Package testproxy is a TCP proxy that injects network faults, for tests.
package testproxy

import (
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	bufferBytes = 64 << 10
	// A slow direction forwards slowChunkBytes per pollInterval.
	slowChunkBytes = 4 << 10
	pollInterval   = 10 * time.Millisecond
)

// Direction is the fault state of one direction of all connections. A change
// applies to every byte that is sent after it.
type Direction struct {
	// IsDropping discards bytes and the end of the stream.
	IsDropping atomic.Bool
	// IsStalled stops reading, as a paused process does. The bytes arrive once it is cleared.
	IsStalled atomic.Bool
	// IsSlow limits each connection to about 400 KB/s.
	IsSlow atomic.Bool
	// ForwardedBytes counts the bytes that were not discarded.
	ForwardedBytes atomic.Int64
}

// Proxy forwards the connections that it accepts to its target.
type Proxy struct {
	ToServer, ToClient Direction
	// IsRefusing closes each new connection.
	IsRefusing atomic.Bool

	listener net.Listener

	mutex       sync.Mutex
	target      string
	connections []*net.TCPConn
}

// Start returns a proxy on a loopback port, which is closed when the test ends.
func Start(t testing.TB, target string) *Proxy {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	p := &Proxy{listener: listener, target: target}
	var acceptor, forwarders sync.WaitGroup
	acceptor.Go(func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			if server := p.dialTarget(client); server == nil {
				_ = client.Close()
			} else {
				forwarders.Go(func() { p.ToServer.forwardBytes(client, server) })
				forwarders.Go(func() { p.ToClient.forwardBytes(server, client) })
			}
		}
	})
	t.Cleanup(func() {
		_ = listener.Close()
		acceptor.Wait()
		p.ResetConnections()
		p.SetStalled(false)
		forwarders.Wait()
	})
	return p
}

// dialTarget returns the server's side of client, or nil if that is refused.
func (p *Proxy) dialTarget(client net.Conn) net.Conn {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.IsRefusing.Load() {
		return nil
	}
	server, err := net.Dial("tcp", p.target)
	if err != nil {
		return nil
	}
	p.connections = append(p.connections, client.(*net.TCPConn), server.(*net.TCPConn))
	return server
}

func (d *Direction) forwardBytes(source, destination net.Conn) {
	buffer := make([]byte, bufferBytes)
	for {
		chunk := buffer
		if d.IsSlow.Load() {
			chunk = buffer[:slowChunkBytes]
		}
		size, err := source.Read(chunk)
		for d.IsStalled.Load() {
			time.Sleep(pollInterval)
		}
		if d.IsSlow.Load() {
			time.Sleep(pollInterval * time.Duration(max(1, size/slowChunkBytes)))
		}
		if !d.IsDropping.Load() {
			d.ForwardedBytes.Add(int64(size))
			if _, writeErr := destination.Write(chunk[:size]); err != nil || writeErr != nil {
				_ = destination.Close()
				return
			}
		}
		if err != nil {
			return
		}
	}
}

// GetAddress returns the HOST:PORT that clients dial.
func (p *Proxy) GetAddress() string { return p.listener.Addr().String() }

// SetTarget changes the target of new connections.
func (p *Proxy) SetTarget(target string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.target = target
}

// SetStalled sets IsStalled of both directions.
func (p *Proxy) SetStalled(isStalled bool) {
	p.ToServer.IsStalled.Store(isStalled)
	p.ToClient.IsStalled.Store(isStalled)
}

// SetDown sets IsRefusing, and resets the connections if isDown, as the death of the target does.
func (p *Proxy) SetDown(isDown bool) {
	p.IsRefusing.Store(isDown)
	if isDown {
		p.ResetConnections()
	}
}

// ResetConnections closes both sides of each connection with a TCP reset.
func (p *Proxy) ResetConnections() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, connection := range p.connections {
		_ = connection.SetLinger(0)
		_ = connection.Close()
	}
	p.connections = nil
}
