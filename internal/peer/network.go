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
	"net"
	"sync"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/scheduler"
)

// maxLoggedRefusals bounds the set of refusal causes that have been logged.
const maxLoggedRefusals = 256

var errClosed = errors.New("peer network is closed")

// Options configures a Network.
type Options struct {
	// Secret is the cluster secret. Whoever has it can act as any member.
	Secret []byte
	// SecondarySecret, if set, is accepted from other members too.
	SecondarySecret []byte
	// Names has the names with which the cluster was created, by index. It is empty if the members are known to have changed.
	Names []string
	// Self is the index of this member. Name, which defaults to its element of Names, and ID are those of its replica.MemberSlot.
	Self     int
	Name, ID string
	// Addresses has the HOST:PORT at which this member reaches each of Names.
	// Addresses[Self] is not used.
	Addresses []string
	// GetMembership, if set, returns the latest membership, and must not block. Once the members have changed, it replaces
	// Names, and AddressesByName replaces Addresses.
	GetMembership   func() *replica.Membership
	AddressesByName map[string]string
	// Settings has the values, by configuration key, that must be equal on all
	// members. Only hashes of them are sent or stored.
	Settings map[string]string
	// SecondaryKeys pairs keys of Settings. A member that has a value under either key confirms it for both.
	SecondaryKeys map[string]string
	// HistoryPath, if set, is the file that remembers which values of Settings the
	// cluster has used, so that a new value can be told from a retired one.
	HistoryPath string
	// MaxHandshakes bounds the inbound connections of a listener that have not
	// authenticated. Zero selects the default.
	MaxHandshakes int
	// StatusCheck, if set, takes part in each handshake.
	StatusCheck StatusCheck
	// Scheduler, if set, tells whether uploads share the links with tile reads.
	Scheduler *scheduler.Scheduler
	// Logger defaults to slog.Default.
	Logger *slog.Logger

	// Only tests set the remaining fields.
	versions        replica.VersionRange
	keyRenewalBytes uint64
	lookUpHost      func(ctx context.Context, host string) ([]string, error)
}

func (o Options) withDefaults() Options {
	if o.Name == "" {
		o.Name = o.Names[o.Self]
	}
	o.MaxHandshakes = cmp.Or(o.MaxHandshakes, defaultMaxHandshakes)
	o.Logger = cmp.Or(o.Logger, slog.Default())
	o.versions = cmp.Or(o.versions, replica.SupportedVersions)
	o.keyRenewalBytes = cmp.Or(o.keyRenewalBytes, defaultKeyRenewalBytes)
	if o.lookUpHost == nil {
		o.lookUpHost = net.DefaultResolver.LookupHost
	}
	return o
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
	options   Options
	members   []*member
	tlsConfig *tls.Config
	agreement *agreement
	sealer    sealer
	guests    GuestServer
	// startup ends when the first dial attempts are overdue.
	startup    context.Context
	endStartup context.CancelFunc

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
	case count == 0 && options.Name == "" || count > record.MaxMembers:
		return nil, fmt.Errorf("member count %d is not between 1 and %d", count, record.MaxMembers)
	case len(options.Addresses) != count:
		return nil, fmt.Errorf("%d addresses for %d members", len(options.Addresses), count)
	case options.Self < 0 || options.Self >= cmp.Or(count, record.MaxMembers):
		return nil, fmt.Errorf("own member index %d is not between 0 and %d", options.Self, cmp.Or(count, record.MaxMembers)-1)
	}
	tlsConfig, err := newTLSConfig(options.Secret, options.SecondarySecret)
	if err != nil {
		return nil, fmt.Errorf("derive the peer TLS key: %w", err)
	}
	n := &Network{options: options.withDefaults(), tlsConfig: tlsConfig, loggedRefusals: map[string]bool{}}
	n.ctx, n.cancel = context.WithCancelCause(context.Background())
	n.startup, n.endStartup = context.WithTimeout(n.ctx, peerSilenceTicks*heartbeatInterval)
	history, err := readHistory(options.HistoryPath)
	if err != nil {
		n.options.Logger.Warn("ignoring the history of the cluster-wide configuration", "error", err)
	}
	n.agreement = newAgreement(&n.options, history)
	if options.HistoryPath != "" {
		n.goroutines.Go(n.saveHistory)
	}
	memberCount := len(options.Names)
	if options.GetMembership != nil {
		memberCount = record.MaxMembers
		n.goroutines.Go(func() { _ = runTicks(n.ctx, n.agreement.followMembership) })
	}
	for index := range memberCount {
		m := newMember(n, index)
		n.members = append(n.members, m)
		if index != options.Self {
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
	n.endStartup()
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
		n.options.Logger.Error("peer handshake failed", "address", address, "error", err)
	}
	return true
}
