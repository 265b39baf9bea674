package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"time"
)

// errGuest ends the handshake of a connection that a GuestServer has authenticated.
var errGuest = errors.New("the client is a guest")

// GuestServer serves clients of the peer port that are no members. They have credentials of their own, and never reach the replica.
type GuestServer interface {
	IsGuest(hello *tls.ClientHelloInfo) bool
	// GetTLSConfig returns the configuration that authenticates the guest. ctx ends with the handshake's timeout.
	GetTLSConfig(ctx context.Context, hello *tls.ClientHelloInfo) (*tls.Config, error)
	// ServeConnection must return when conn fails. Its writes are buffered until flush.
	ServeConnection(ctx context.Context, conn *tls.Conn, flush func() error)
}

// SetGuestServer must precede Serve.
func (n *Network) SetGuestServer(guests GuestServer) { n.guests = guests }

// getServerTLSConfig returns the members' configuration, extended to guests.
func (n *Network) getServerTLSConfig(ctx context.Context) *tls.Config {
	config := n.tlsConfig.Clone()
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if n.guests == nil || !n.guests.IsGuest(hello) {
			return n.tlsConfig.GetConfigForClient(hello)
		}
		hello.Conn.(*socket).isGuest = true
		ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
		defer cancel()
		return n.guests.GetTLSConfig(ctx, hello)
	}
	return config
}

func (n *Network) serveGuest(ctx context.Context, c *connection) {
	if c.socket.SetDeadline(time.Time{}) == nil && c.socket.startBuffering() == nil {
		n.guests.ServeConnection(ctx, c.secure, c.socket.flush)
	}
}
