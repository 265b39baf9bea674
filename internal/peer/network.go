// Package peer carries replica requests between members over mutually
// authenticated TLS, and detects members that have stopped answering.
package peer

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"sync"

	"plenum/internal/record"
	"plenum/internal/replica"
)

// maxLoggedRefusals bounds the set of refusal causes that have been logged.
const maxLoggedRefusals = 256

var errClosed = errors.New("peer network is closed")

// Options configures a Network.
type Options struct {
	// Secret is the cluster secret. Whoever has it can act as any member.
	Secret []byte
	// Names has the member names by index, and is equal on all members.
	Names []string
	// Self is the index of this member.
	Self int
	// Addresses has the HOST:PORT at which this member reaches each member.
	// Addresses[Self] is not used.
	Addresses []string
	// Logger defaults to slog.Default.
	Logger *slog.Logger
}

// Network is one member's connections to and from all other members.
//
// A member dials one connection per peer and lane, and sends only its own
// requests on it. The lanes to one peer form a session, which is established
// and fails as a whole. Three invariants hold:
//   - No caller of RoundTrip ever waits for a socket to accept bytes.
//   - A call counts against its lane's limits until its reply arrives or its
//     session fails, even if the caller has left.
//   - A request counts against the server's limits until its reply is written.
//     Those limits belong to the member and lane, so they survive a reconnect.
type Network struct {
	names     []string
	self      int
	members   []*member
	tlsConfig *tls.Config
	logger    *slog.Logger

	ctx        context.Context
	cancel     context.CancelCauseFunc
	goroutines sync.WaitGroup

	mutex          sync.Mutex // Also orders the start of Serve with Close.
	loggedRefusals map[string]bool
}

// New returns a Network that dials all other members in the background.
func New(options Options) (*Network, error) {
	switch count := len(options.Names); {
	case len(options.Secret) == 0:
		return nil, errors.New("cluster secret is empty")
	case count == 0 || count > record.MaxMembers:
		return nil, fmt.Errorf("member count %d is not between 1 and %d", count, record.MaxMembers)
	case len(options.Addresses) != count:
		return nil, fmt.Errorf("%d addresses for %d members", len(options.Addresses), count)
	case options.Self < 0 || options.Self >= count:
		return nil, fmt.Errorf("own member index %d is not between 0 and %d", options.Self, count-1)
	}
	tlsConfig, err := newTLSConfig(options.Secret)
	if err != nil {
		return nil, fmt.Errorf("derive the peer TLS key: %w", err)
	}
	n := &Network{
		names: options.Names, self: options.Self, tlsConfig: tlsConfig,
		logger: cmp.Or(options.Logger, slog.Default()), loggedRefusals: map[string]bool{},
	}
	n.ctx, n.cancel = context.WithCancelCause(context.Background())
	for index, name := range options.Names {
		m := newMember(n, name, options.Addresses[index])
		n.members = append(n.members, m)
		if index != n.self {
			n.goroutines.Go(m.maintainSession)
		}
	}
	return n, nil
}

// GetTransport returns the transport to the member with that index, which must
// not be Options.Self.
func (n *Network) GetTransport(member int) replica.Transport { return n.members[member] }

// Close fails all calls, closes all connections and listeners, and waits for
// the running handlers, whose contexts it cancels.
func (n *Network) Close() error {
	n.mutex.Lock()
	n.cancel(errClosed)
	n.mutex.Unlock()
	n.goroutines.Wait()
	return nil
}

// logRefusal logs err if it is a handshake refusal with a new cause, and
// reports whether it is a refusal.
func (n *Network) logRefusal(err error, address string) bool {
	if !errors.Is(err, ErrRefused) {
		return false
	}
	n.mutex.Lock()
	isNew := !n.loggedRefusals[err.Error()] && len(n.loggedRefusals) < maxLoggedRefusals
	if isNew {
		n.loggedRefusals[err.Error()] = true
	}
	n.mutex.Unlock()
	if isNew {
		n.logger.Error("peer handshake failed", "address", address, "error", err)
	}
	return true
}
