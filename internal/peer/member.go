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
	network       *Network
	name, address string
	counters      [replica.LaneCount]laneCounters
	inbound       [replica.LaneCount]inboundLane

	// session is nil while the member is down. It changes under mutex.
	session atomic.Pointer[session]
	// startup ends when the first dial attempt has an outcome or is overdue.
	startup    context.Context
	endStartup context.CancelFunc
	// redial asks for a dial attempt ahead of the next tick.
	redial chan struct{}

	mutex     sync.Mutex
	since     time.Time
	lastError error
}

func newMember(network *Network, name, address string) *member {
	m := &member{network: network, name: name, address: address, since: time.Now(), redial: make(chan struct{}, 1)}
	m.startup, m.endStartup = context.WithTimeout(network.ctx, peerSilenceTicks*heartbeatInterval)
	for lane, limit := range laneLimits {
		m.inbound[lane].capacity = semaphore.NewWeighted(int64(limit.handlerBytes))
	}
	return m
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
	if current == nil {
		return nil, m.dropCall(lane, replica.ErrUnreachable)
	}
	replies, err := current[lane].startCall(f)
	if err != nil {
		return nil, m.dropCall(lane, err)
	}
	select {
	case reply, ok := <-replies:
		if !ok {
			return nil, m.dropCall(lane, replica.ErrUnreachable)
		}
		return reply, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// dropCall counts a failed call and returns its error.
func (m *member) dropCall(lane replica.Lane, cause error) error {
	m.counters[lane].droppedCalls.Add(1)
	return fmt.Errorf("peer %s: %w", m.name, cause)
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
	for m.requestRedial(); m.waitUntilReachable(ticker); {
		m.runSession()
	}
}

// waitUntilReachable starts a probe on each tick until one succeeds, and
// returns false after Close. Probes overlap, because one whose packets were
// dropped stays in TCP's retransmission backoff after the network has healed.
func (m *member) waitUntilReachable(ticker *time.Ticker) bool {
	var probes sync.WaitGroup
	defer probes.Wait()
	ctx, stopProbing := context.WithCancel(m.network.ctx)
	defer stopProbing()
	for {
		select {
		case <-ctx.Done():
			return m.network.ctx.Err() == nil
		case <-ticker.C:
		case <-m.redial:
		}
		probes.Go(func() {
			probeContext, closeProbe := context.WithCancel(ctx)
			defer closeProbe()
			if _, err := m.dial(probeContext, laneProbe); err == nil {
				stopProbing()
			} else if ctx.Err() == nil {
				m.markDown(err)
			}
		})
	}
}

// runSession dials all lanes and uses them until one fails or the peer is silent.
func (m *member) runSession() {
	ctx, fail := context.WithCancelCause(m.network.ctx)
	defer fail(nil)
	var current session
	var goroutines sync.WaitGroup
	for lane := range replica.LaneCount {
		goroutines.Go(func() {
			c, err := m.dial(ctx, lane)
			if err == nil {
				err = c.start(&m.counters[lane])
			}
			if err != nil {
				fail(err)
			}
			current[lane] = &outboundLane{connection: c, limit: laneLimits[lane], calls: map[uint64]call{}}
		})
	}
	goroutines.Wait()
	if ctx.Err() != nil {
		m.markDown(context.Cause(ctx))
		return
	}
	for _, lane := range current {
		goroutines.Go(func() { fail(lane.writeQueue(ctx)) })
		goroutines.Go(func() { fail(lane.readReplies()) })
	}
	m.markUp(&current)
	fail(current.exchangeHeartbeats(ctx))
	m.markDown(fmt.Errorf("connection lost: %w", context.Cause(ctx)))
	for _, lane := range current {
		lane.failCalls()
	}
	goroutines.Wait()
}

func (m *member) markUp(current *session) {
	m.mutex.Lock()
	m.session.Store(current)
	m.since = time.Now()
	m.mutex.Unlock()
	m.endStartup()
	m.network.logger.Info("peer connected", "member", m.name, "address", m.address)
}

// markDown records cause, and logs it if it starts an outage or is a new refusal.
func (m *member) markDown(cause error) {
	m.mutex.Lock()
	wasConnected := m.session.Swap(nil) != nil
	startsOutage := wasConnected || m.lastError == nil
	if wasConnected {
		m.since = time.Now()
	}
	m.lastError = cause
	m.mutex.Unlock()
	m.endStartup()
	if n := m.network; !n.logRefusal(cause, m.address) && startsOutage && n.ctx.Err() == nil {
		n.logger.Warn("peer unreachable", "member", m.name, "address", m.address, "error", cause)
	}
}

func (m *member) setLastError(err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.lastError = err
}

// GetProtocolVersion implements replica.Transport.
func (m *member) GetProtocolVersion() int { return replica.ProtocolVersion }
