package peer

import (
	"cmp"
	"context"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"
)

// handshakeTable bounds the inbound connections that have not authenticated. When it is full, a new connection
// evicts the oldest one that has not presented the members' server name, so other clients cannot keep members out.
type handshakeTable struct {
	capacity int

	mutex   sync.Mutex
	pending []pendingHandshake // In the order of acceptance.
}

type pendingHandshake struct {
	socket     *socket
	acceptedAt time.Time
}

// addSocket waits until the table has room for s or ctx ends, and adds s in the first case.
func (t *handshakeTable) addSocket(ctx context.Context, s *socket) {
	for !t.tryAddSocket(s) && ctx.Err() == nil {
		time.Sleep(time.Millisecond)
	}
}

func (t *handshakeTable) tryAddSocket(s *socket) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.pending) >= t.capacity {
		index := slices.IndexFunc(t.pending, func(p pendingHandshake) bool { return !p.socket.hasServerName.Load() })
		if index < 0 || time.Since(t.pending[index].acceptedAt) < minEvictionAge {
			return false
		}
		_ = t.pending[index].socket.Close()
		t.pending = slices.Delete(t.pending, index, index+1)
	}
	t.pending = append(t.pending, pendingHandshake{socket: s, acceptedAt: time.Now()})
	return true
}

func (t *handshakeTable) removeSocket(s *socket) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.pending = slices.DeleteFunc(t.pending, func(p pendingHandshake) bool { return p.socket == s })
}

// deferAccept makes the kernel hold a connection until its first bytes arrive, for about handshakeTimeout. A member's
// ClientHello is then readable at once, however long the member took to send it.
func deferAccept(listener net.Listener) error {
	tcp, ok := listener.(*net.TCPListener)
	if !ok {
		return nil
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return err
	}
	var optionError error
	err = raw.Control(func(descriptor uintptr) {
		seconds := int(handshakeTimeout / time.Second)
		optionError = syscall.SetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_DEFER_ACCEPT, seconds)
	})
	return cmp.Or(err, optionError)
}
