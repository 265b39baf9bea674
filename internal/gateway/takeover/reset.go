package takeover

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// resetDelays are the waits before each round of SYNs. A later round covers lost packets, and a router that still had
// the other host's link address.
var resetDelays = [...]time.Duration{0, 250 * time.Millisecond, 750 * time.Millisecond, 2 * time.Second}

// AllowResets lets this process open connections from the port of listener. Since that is already bound, a second
// gateway on the port still fails to start.
func AllowResets(listener net.Listener) error {
	raw, err := listener.(syscall.Conn).SyscallConn()
	if err != nil {
		return err
	}
	controlError := raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
	})
	return errors.Join(controlError, err)
}

func resetConnections(ctx context.Context, connections map[endpoints]struct{}, logger *slog.Logger) {
	if len(connections) == 0 {
		return
	}
	logger.Info("an address has moved to this host; resetting the connections of the other gateway", "connection_count", len(connections))
	for _, delay := range resetDelays {
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return
		}
		var failure error
		for connection := range connections {
			// EADDRNOTAVAIL means that the client has connected again from the same port, or that the address has moved on.
			if err := sendSYN(connection); err != nil && !errors.Is(err, unix.EADDRNOTAVAIL) {
				failure = err
			}
		}
		if failure != nil {
			logger.Warn("cannot reset a connection", "error", failure)
		}
	}
}

// sendSYN makes the client discover its half-open connection (RFC 9293, section 3.5.1). It answers a SYN with an ACK,
// and this host answers that with a reset that has the exact sequence number. The socket need not outlive the SYN.
// Unlike a forged ACK, this needs no raw socket, and so no privilege.
func sendSYN(connection endpoints) error {
	family := unix.AF_INET6
	if connection.local.Addr().Is4() {
		family = unix.AF_INET
	}
	descriptor, err := unix.Socket(family, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(descriptor)
	// SO_REUSEADDR is for the connections that were accepted before AllowResets.
	for _, option := range []int{unix.SO_REUSEPORT, unix.SO_REUSEADDR} {
		if err := unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, option, 1); err != nil {
			return err
		}
	}
	if err := unix.Bind(descriptor, convertAddress(connection.local)); err != nil {
		return err
	}
	if err := unix.Connect(descriptor, convertAddress(connection.client)); !errors.Is(err, unix.EINPROGRESS) {
		return err
	}
	return nil
}

func convertAddress(address netip.AddrPort) unix.Sockaddr {
	if address.Addr().Is4() {
		return &unix.SockaddrInet4{Addr: address.Addr().As4(), Port: int(address.Port())}
	}
	return &unix.SockaddrInet6{Addr: address.Addr().As16(), Port: int(address.Port())}
}
