package peer

import (
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// proxyDirection is the fault state of one direction of a proxy.
type proxyDirection struct {
	// isDropping discards bytes and the end of the stream.
	isDropping atomic.Bool
	// isStalled stops reading, as a paused process does.
	isStalled atomic.Bool
	// isSlow limits each connection to about 400 KB/s.
	isSlow atomic.Bool
}

// proxy forwards TCP connections and injects faults.
type proxy struct {
	listener           net.Listener
	toServer, toClient proxyDirection
	// isRefusing closes each new connection.
	isRefusing atomic.Bool

	mutex       sync.Mutex
	target      string
	connections []*net.TCPConn
}

func startProxy(t testing.TB, target string) *proxy {
	p := &proxy{listener: openListener(t), target: target}
	var acceptor, forwarders sync.WaitGroup
	acceptor.Go(func() {
		for {
			client, err := p.listener.Accept()
			if err != nil {
				return
			}
			p.mutex.Lock()
			if p.isRefusing.Load() {
				_ = client.Close()
			} else if server, err := net.Dial("tcp", p.target); err != nil {
				_ = client.Close()
			} else {
				p.connections = append(p.connections, client.(*net.TCPConn), server.(*net.TCPConn))
				forwarders.Go(func() { p.toServer.forwardBytes(client, server) })
				forwarders.Go(func() { p.toClient.forwardBytes(server, client) })
			}
			p.mutex.Unlock()
		}
	})
	t.Cleanup(func() {
		_ = p.listener.Close()
		acceptor.Wait()
		p.setStalled(false)
		p.resetConnections()
		forwarders.Wait()
	})
	return p
}

func (d *proxyDirection) forwardBytes(source, destination net.Conn) {
	buffer := make([]byte, 4<<10)
	for {
		size, err := source.Read(buffer)
		for d.isStalled.Load() {
			time.Sleep(10 * time.Millisecond)
		}
		if d.isSlow.Load() {
			time.Sleep(10 * time.Millisecond)
		}
		if !d.isDropping.Load() {
			if _, writeErr := destination.Write(buffer[:size]); err != nil || writeErr != nil {
				_ = destination.Close()
				return
			}
		}
		if err != nil {
			return
		}
	}
}

func (p *proxy) setStalled(isStalled bool) {
	p.toServer.isStalled.Store(isStalled)
	p.toClient.isStalled.Store(isStalled)
}

func (p *proxy) setTarget(target string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.target = target
}

func (p *proxy) resetConnections() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, conn := range p.connections {
		_ = conn.SetLinger(0)
		_ = conn.Close()
	}
	p.connections = nil
}
