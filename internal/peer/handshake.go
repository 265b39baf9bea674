package peer

import (
	"context"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"plenum/internal/replica"
)

// ErrRefused marks a handshake that failed because the two sides are not
// configured as different members of one cluster, or because the StatusCheck failed.
var ErrRefused = errors.New("handshake refused")

var errOtherSecret = fmt.Errorf("%w: the two sides have different cluster secrets", ErrRefused)

// StatusCheck lets two members compare their statuses before a new connection between
// them carries any request.
type StatusCheck interface {
	// GetStatus returns this member's status, and must not block.
	GetStatus() *replica.StatusReply
	// ObserveStatus precedes CheckStatus if status has a membership. The sender, with the index member, may be no member.
	ObserveStatus(member int, status *replica.StatusReply)
	// CheckStatus receives the status of member, and this member's from before that was read.
	// An error refuses the connection.
	CheckStatus(member int, status, known *replica.StatusReply) error
	// IsExcluded reports whether all requests to and from member must be refused, except those for the status. It must not block.
	IsExcluded(member int) bool
}

// tlsIdentity is what a member derives from a cluster secret.
type tlsIdentity struct {
	privateKey ed25519.PrivateKey
	serverName string
}

func deriveIdentity(secret []byte) (identity tlsIdentity, err error) {
	seed, err := hkdf.Key(sha256.New, secret, nil, "plenum peer TLS key", ed25519.SeedSize)
	if err != nil {
		return identity, err
	}
	nameBytes, err := hkdf.Key(sha256.New, secret, nil, "plenum peer TLS server name", 16)
	return tlsIdentity{ed25519.NewKeyFromSeed(seed), hex.EncodeToString(nameBytes)}, err
}

// newTLSConfig returns the configuration of both client and server. A member presents
// the key pair that it derives from secret, and accepts exactly that public key and
// that of secondarySecret, which may be empty. Nothing else in a certificate is
// checked, so there is no expiry and no dependence on clocks.
//
// The server name is derived from the secret too. It authenticates nothing, but
// it lets handshakeTable tell members from other clients by their first message.
func newTLSConfig(secret, secondarySecret []byte) (*tls.Config, error) {
	if len(secondarySecret) == 0 {
		secondarySecret = secret
	}
	own, ownErr := deriveIdentity(secret)
	secondary, err := deriveIdentity(secondarySecret)
	if err := errors.Join(ownErr, err); err != nil {
		return nil, err
	}
	certificate, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, own.privateKey.Public(), own.privateKey)
	if err != nil {
		return nil, err
	}
	accepted := []tlsIdentity{own, secondary}
	return &tls.Config{
		ServerName: own.serverName,
		GetConfigForClient: func(info *tls.ClientHelloInfo) (*tls.Config, error) {
			info.Conn.(*socket).hasServerName.Store(slices.ContainsFunc(accepted, func(identity tlsIdentity) bool {
				return subtle.ConstantTimeCompare([]byte(info.ServerName), []byte(identity.serverName)) == 1
			}))
			return nil, nil
		},
		MinVersion:         tls.VersionTLS13,
		Certificates:       []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: own.privateKey}},
		ClientAuth:         tls.RequireAnyClientCert,
		InsecureSkipVerify: true, // VerifyConnection replaces chain verification.
		VerifyConnection: func(state tls.ConnectionState) error {
			if !slices.ContainsFunc(accepted, func(identity tlsIdentity) bool {
				return identity.privateKey.Public().(ed25519.PublicKey).Equal(state.PeerCertificates[0].PublicKey)
			}) {
				return errOtherSecret
			}
			return nil
		},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}, nil
}

// translateAlert names the cause of the TLS alert that the other side sends
// when its VerifyConnection fails. crypto/tls does not export the alert's type.
func translateAlert(err error) error {
	if failure, ok := errors.AsType[*net.OpError](err); ok && failure.Err.Error() == "tls: bad certificate" {
		return errOtherSecret
	}
	return err
}

// dial opens an authenticated connection to m at address, and returns m's hello.
// The connection is closed when ctx ends, also after an error.
func (m *member) dial(
	ctx context.Context, address string, lane replica.Lane, sessionID uint64,
) (*connection, *hello, error) {
	dialer := net.Dialer{Timeout: handshakeTimeout}
	conn, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, nil, err
	}
	c, own := newConnection(conn, m.network.tlsConfig, tls.Client), m.network.newHello()
	target := m.getContact()
	own.recipient, own.lane, own.sessionID = target.name, lane, sessionID
	other, err := m.network.runHandshake(ctx, c, own)
	if err == nil && (other.sender != target.name || other.id != target.id) {
		err = fmt.Errorf("%w: address %s belongs to member %q, expected %q", ErrRefused, target.address, other.sender, target.name)
	}
	return c, other, err
}

// accept authenticates an inbound connection, which is closed when ctx ends, and
// returns the member that dialed it and its hello.
func (n *Network) accept(ctx context.Context, c *connection) (*member, *hello, error) {
	own := n.newHello()
	own.settings = n.agreement.getFingerprints()
	other, err := n.runHandshake(ctx, c, own)
	if err != nil {
		return nil, nil, err
	}
	index := other.index
	switch {
	case other.recipient != own.sender:
		err = fmt.Errorf("%w: %q dialed member %q but reached %q", ErrRefused, other.sender, other.recipient, own.sender)
	case index < 0 || index == n.options.Self:
		err = fmt.Errorf("%w: sender %q is not another member", ErrRefused, other.sender)
	case other.lane >= replica.LaneCount && other.lane != laneProbe:
		err = fmt.Errorf("%w: %q requested unknown lane %d", ErrRefused, other.sender, other.lane)
	default:
		return n.members[index], other, nil
	}
	return nil, nil, err
}

// runHandshake ties c to ctx and runs the TLS handshake and exchangeHello under handshakeTimeout.
func (n *Network) runHandshake(ctx context.Context, c *connection, own *hello) (*hello, error) {
	context.AfterFunc(ctx, func() { _ = c.socket.Close() })
	if err := c.socket.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return nil, err
	}
	// Neither side ends the TLS handshake before the other has begun it, which orders the reads.
	check := n.options.StatusCheck
	var known *replica.StatusReply
	if check != nil {
		known = check.GetStatus()
	}
	if err := c.secure.Handshake(); err != nil {
		return nil, translateAlert(err)
	} else if c.socket.isGuest {
		return nil, errGuest
	}
	if check != nil {
		own.status = check.GetStatus()
	}
	other, err := c.exchangeHello(own)
	if err != nil {
		return nil, err
	}
	if other.index, err = n.identifySender(own, other); err != nil {
		return nil, err
	}
	if sender := other.index; known != nil && other.status != nil && sender >= 0 && sender != n.options.Self {
		if err := check.CheckStatus(sender, other.status, known); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrRefused, err)
		}
	}
	return other, c.socket.SetDeadline(time.Time{})
}
