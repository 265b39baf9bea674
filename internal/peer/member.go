package peer

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"plenum/internal/replica"
)

// member is the state that outlives the connections to and from one member. It
// implements replica.Transport.
type member struct {
	network *Network
	index   int
	// contact is the one that maintainSession last used.
	contact  atomic.Pointer[contact]
	counters [replica.LaneCount]laneCounters
	// handlerCapacity holds laneLimit.handlerBytes for the member's requests.
	handlerCapacity [replica.LaneCount]*semaphore.Weighted
	inboundSession  inboundSession

	// session is nil while the member is down. It changes under mutex.
	session atomic.Pointer[session]
	// protocolVersion was negotiated in the latest session, and is at first the lowest supported.
	protocolVersion atomic.Int32
	// resolvedAddresses has the result of the latest successful lookup of the contact's addresses.
	resolvedAddresses atomic.Pointer[[]string]
	isLookupRunning   atomic.Bool
	// startup ends when the first dial attempt has an outcome or is overdue.
	startup    context.Context
	endStartup context.CancelFunc
	// redial asks for a dial attempt ahead of the next tick.
	redial chan struct{}

	mutex     sync.Mutex
	since     time.Time
	lastError error
}

func newMember(network *Network, index int) *member {
	m := &member{
		network: network, index: index, since: time.Now(), redial: make(chan struct{}, 1),
	}
	m.contact.Store(new(network.options.getContact(index)))
	m.protocolVersion.Store(int32(network.options.versions.Min))
	m.startup, m.endStartup = context.WithCancel(network.startup)
	for lane, limit := range laneLimits {
		m.handlerCapacity[lane] = semaphore.NewWeighted(int64(limit.handlerBytes))
	}
	return m
}

func (m *member) getContact() contact { return *m.contact.Load() }

// checkContact fails if the membership has changed the member's contact since maintainSession last read it.
func (m *member) checkContact() error {
	if m.network.options.getContact(m.index) != m.getContact() {
		return errChanged
	}
	return nil
}

// RoundTrip implements replica.Transport.
func (m *member) RoundTrip(ctx context.Context, lane replica.Lane, request [][]byte) ([]byte, error) {
	f := newFrame(0, request)
	if f.size > replica.MaxMessageSize {
		return nil, fmt.Errorf("%w: request has %d bytes", replica.ErrTooLarge, f.size)
	}
	current := m.session.Load()
	if current == nil {
		select {
		case <-m.startup.Done():
		case <-ctx.Done():
		}
		current = m.session.Load()
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if current == nil || m.isRefused(request[0]) {
		return nil, m.dropCall(lane, replica.ErrUnreachable)
	}
	defer m.network.sealer.forget(m.network.sealer.seal(&f))
	replies, err := current.lanes[lane].startCall(f)
	if err != nil {
		f.releaseCiphertext()
		return nil, m.dropCall(lane, err)
	}
	select {
	case reply, ok := <-replies:
		if !ok {
			return nil, m.dropCall(lane, replica.ErrUnreachable)
		}
		if err := reply.open(); err != nil {
			reply.connection.cancel(err)
			return nil, m.dropCall(lane, replica.ErrUnreachable)
		}
		if m.isRefused(request[0]) {
			return nil, m.dropCall(lane, replica.ErrUnreachable)
		}
		return reply.data, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// isRefused reports whether a request to or from the member, which starts with prefix, must fail because of StatusCheck.IsExcluded.
func (m *member) isRefused(prefix []byte) bool {
	check := m.network.options.StatusCheck
	return check != nil && check.IsExcluded(m.index) && !replica.IsStatusRequest(prefix)
}

// dropCall counts a failed call and returns its error.
func (m *member) dropCall(lane replica.Lane, cause error) error {
	m.counters[lane].droppedCalls.Add(1)
	return fmt.Errorf("peer %s: %w", m.getContact().name, cause)
}

// requestRedial makes a member that is down be dialed at once.
func (m *member) requestRedial() {
	select {
	case m.redial <- struct{}{}:
	default:
	}
}

// maintainSession establishes one session after another until Close.
func (m *member) maintainSession() {
	ticker := time.NewTicker(heartbeatInterval)
	defer ticker.Stop()
	for m.requestRedial(); m.network.ctx.Err() == nil; {
		if m.checkContact() != nil {
			m.contact.Store(new(m.network.options.getContact(m.index)))
			m.resolvedAddresses.Store(nil)
			m.setLastError(nil)
			m.requestRedial()
		}
		if address, found := m.waitUntilReachable(ticker); found {
			m.runSession(address)
		}
	}
}

// markUp directs calls to current, whose handshakes returned other.
func (m *member) markUp(current *session, other *hello) {
	n := m.network
	m.mutex.Lock()
	n.agreement.markConnected(m.index, other.settings)
	m.protocolVersion.Store(int32(other.version))
	m.session.Store(current)
	m.since = time.Now()
	m.mutex.Unlock()
	m.endStartup()
	n.options.Logger.Info("peer connected", "member", m.getContact().name, "address", m.getContact().address, "protocol_version", other.version)
	if keys := n.agreement.getDifferences(m.index); len(keys) > 0 {
		n.options.Logger.Warn("peer has a different cluster-wide configuration", "member", m.getContact().name, "keys", keys)
	}
}

// markDown records cause, and logs it if it starts an outage or is a new refusal.
func (m *member) markDown(cause error) {
	m.mutex.Lock()
	wasConnected := m.session.Swap(nil) != nil
	startsOutage := wasConnected || m.lastError == nil
	if wasConnected {
		m.since = time.Now()
		m.network.agreement.markDisconnected(m.index)
	}
	m.lastError = cause
	m.mutex.Unlock()
	m.endStartup()
	if n := m.network; !n.logRefusal(cause, m.getContact().address) && startsOutage && n.ctx.Err() == nil {
		n.options.Logger.Warn("peer unreachable", "member", m.getContact().name, "address", m.getContact().address, "error", cause)
	}
}

func (m *member) setLastError(err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.lastError = err
}

// GetProtocolVersion implements replica.Transport.
func (m *member) GetProtocolVersion() int { return int(m.protocolVersion.Load()) }
