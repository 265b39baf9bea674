package peer

import (
	"context"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"plenum/internal/replica"
	"plenum/internal/wire"
)

// ErrRefused marks a handshake that failed because the two sides are not
// configured as different members of one cluster.
var ErrRefused = errors.New("handshake refused")

var errOtherSecret = fmt.Errorf("%w: the two sides have different cluster secrets", ErrRefused)

const (
	maxHelloSize = 64 << 10
	// laneProbe names a connection that ends after its handshake.
	laneProbe = replica.LaneCount
)

// newTLSConfig returns the configuration of both client and server. All members
// derive the same key pair, and accept exactly that public key. Nothing else in
// a certificate is checked, so there is no expiry and no dependence on clocks.
func newTLSConfig(secret []byte) (*tls.Config, error) {
	seed, err := hkdf.Key(sha256.New, secret, nil, "plenum peer TLS key", ed25519.SeedSize)
	if err != nil {
		return nil, err
	}
	privateKey := ed25519.NewKeyFromSeed(seed)
	publicKey := privateKey.Public().(ed25519.PublicKey)
	certificate, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, publicKey, privateKey)
	if err != nil {
		return nil, err
	}
	return &tls.Config{
		MinVersion:         tls.VersionTLS13,
		Certificates:       []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: privateKey}},
		ClientAuth:         tls.RequireAnyClientCert,
		InsecureSkipVerify: true, // VerifyConnection replaces chain verification.
		VerifyConnection: func(state tls.ConnectionState) error {
			if !publicKey.Equal(state.PeerCertificates[0].PublicKey) {
				return errOtherSecret
			}
			return nil
		},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}, nil
}

// hello is the first frame in each direction. Its frame ID is the protocol
// version, which therefore stays readable when the payload changes.
type hello struct {
	names  []string
	sender string
	// Only the client sets recipient and lane.
	recipient string
	lane      replica.Lane
}

// Code implements wire.Message.
func (h *hello) Code(c *wire.Codec) {
	wire.SliceFunc(c, &h.names, (*wire.Codec).String)
	c.String(&h.sender)
	c.String(&h.recipient)
	wire.Int(c, &h.lane)
}

// exchangeHello runs the TLS handshake, sends own, and returns the other side's
// hello if its version and member list match. Both sides send before they
// check, so both can name the cause of a refusal.
func (c *connection) exchangeHello(own *hello) (*hello, error) {
	f := newFrame(replica.ProtocolVersion, wire.EncodeBuffers(nil, own))
	f.writeTo(c.plaintext)
	if err := c.plaintext.Flush(); err != nil {
		return nil, translateAlert(err)
	}
	version, size, err := c.readHeader(maxHelloSize)
	if err != nil {
		return nil, translateAlert(err)
	}
	payload := make([]byte, size)
	if _, err := io.ReadFull(c.source, payload); err != nil {
		return nil, err
	}
	if version != replica.ProtocolVersion {
		return nil, fmt.Errorf("%w: the other side has protocol version %d, expected %d", ErrRefused, version, replica.ProtocolVersion)
	}
	var other hello
	if err := wire.Decode(payload, &other); err != nil {
		return nil, fmt.Errorf("%w: hello: %w", ErrRefused, err)
	}
	if !slices.Equal(other.names, own.names) {
		return nil, fmt.Errorf("%w: %q has the member list %q, expected %q", ErrRefused, other.sender, other.names, own.names)
	}
	return &other, nil
}

// translateAlert names the cause of the TLS alert that the other side sends
// when its VerifyConnection fails. crypto/tls does not export the alert's type.
func translateAlert(err error) error {
	if failure, ok := errors.AsType[*net.OpError](err); ok && failure.Err.Error() == "tls: bad certificate" {
		return errOtherSecret
	}
	return err
}

// dial opens an authenticated connection to m, which is closed when ctx ends.
func (m *member) dial(ctx context.Context, lane replica.Lane) (*connection, error) {
	n := m.network
	dialer := net.Dialer{Timeout: handshakeTimeout}
	conn, err := dialer.DialContext(ctx, "tcp", m.address)
	if err != nil {
		return nil, err
	}
	c := newConnection(conn, n.tlsConfig, tls.Client)
	other, err := c.runHandshake(ctx, &hello{names: n.names, sender: n.names[n.self], recipient: m.name, lane: lane})
	if err == nil && other.sender != m.name {
		err = fmt.Errorf("%w: address %s belongs to member %q, expected %q", ErrRefused, m.address, other.sender, m.name)
	}
	return c, err
}

// accept authenticates an inbound connection, which is closed when ctx ends.
func (n *Network) accept(ctx context.Context, conn net.Conn) (*connection, *member, replica.Lane, error) {
	c := newConnection(conn, n.tlsConfig, tls.Server)
	c.socket.writeTimeout = replyWriteTimeout
	ownName := n.names[n.self]
	other, err := c.runHandshake(ctx, &hello{names: n.names, sender: ownName})
	if err != nil {
		return nil, nil, 0, err
	}
	index := slices.Index(n.names, other.sender)
	switch {
	case other.recipient != ownName:
		err = fmt.Errorf("%w: %q dialed member %q but reached %q", ErrRefused, other.sender, other.recipient, ownName)
	case index < 0 || index == n.self:
		err = fmt.Errorf("%w: sender %q is not another member", ErrRefused, other.sender)
	case other.lane > laneProbe:
		err = fmt.Errorf("%w: %q requested unknown lane %d", ErrRefused, other.sender, other.lane)
	default:
		return c, n.members[index], other.lane, nil
	}
	return nil, nil, 0, err
}

// runHandshake ties c to ctx and runs exchangeHello under handshakeTimeout.
func (c *connection) runHandshake(ctx context.Context, own *hello) (*hello, error) {
	context.AfterFunc(ctx, func() { _ = c.socket.Close() })
	if err := c.socket.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return nil, err
	}
	other, err := c.exchangeHello(own)
	if err != nil {
		return nil, err
	}
	return other, c.socket.SetDeadline(time.Time{})
}
