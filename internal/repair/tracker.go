package repair

import (
	"sync"
	"time"

	"plenum/internal/record"
	"plenum/internal/replica"
)

// tracker holds the state that the Repairer's goroutines share.
type tracker struct {
	mutex sync.Mutex
	state trackedState
}

type trackedState struct {
	// generation rises when a recovery begins. A status that was requested in
	// an earlier generation is discarded.
	generation uint64
	peers      [record.MaxMembers]peerState

	startedAt           time.Time
	recoveryPhase       Phase
	blocker, nextAction string
	collectionBlocker   string
	catchUp, scrub      meter
	counters            Counters
}

type peerState struct {
	// status is the last reply to the monitor, or nil if the peer is unreachable.
	status *replica.StatusReply
	// stale is whether the disk was stale when it gave that reply.
	stale bool

	verifiedAt, behindSince time.Time
	bytesExchanged          int64
}

func (p *peerState) isVoter() bool { return p.status != nil && p.status.Voting && !p.stale }

func (p *peerState) markBehind(now time.Time) {
	if p.behindSince.IsZero() {
		p.behindSince = now
	}
}

func (t *tracker) update(change func(*trackedState)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	change(&t.state)
}

func (t *tracker) getState() trackedState {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.state
}

// rateWindow is the period over which a meter measures its rate.
const rateWindow = 10 * time.Second

// meter measures the progress of a job. The zero meter has no job.
type meter struct {
	done, total int64
	// The rate is measured from the older sample, which is one to two
	// rateWindows old.
	older, newer sample
}

type sample struct {
	time time.Time
	done int64
}

func (m *meter) isActive() bool { return !m.newer.time.IsZero() }

func (m *meter) set(now time.Time, done, total int64) {
	switch {
	case !m.isActive():
		m.older, m.newer = sample{now, done}, sample{now, done}
	case now.Sub(m.newer.time).Abs() > rateWindow:
		m.older, m.newer = m.newer, sample{now, done}
	}
	m.done, m.total = done, total
}

func (m *meter) getProgress(now time.Time) *Progress {
	if !m.isActive() {
		return nil
	}
	progress := &Progress{Done: m.done, Remaining: max(0, m.total-m.done)}
	if seconds := getAgeSeconds(now, m.older.time); seconds > 0 && m.done > m.older.done {
		progress.RatePerSecond = float64(m.done-m.older.done) / seconds
		progress.SecondsLeft = float64(progress.Remaining) / progress.RatePerSecond
	}
	return progress
}

func getAgeSeconds(now, then time.Time) float64 {
	if then.IsZero() {
		return 0
	}
	return max(0, now.Sub(then).Seconds())
}

// GetReport returns the member's current repair progress.
func (r *Repairer) GetReport() Report {
	state, now := r.tracker.getState(), r.options.Now()
	report := Report{
		State: "voting", Phase: PhaseVerifying, Peers: []PeerReport{}, UptimeSeconds: getAgeSeconds(now, state.startedAt),
		CatchUp: state.catchUp.getProgress(now), Scrub: state.scrub.getProgress(now),
		CollectionBlocker: state.collectionBlocker, ThrottleShare: r.throttle.getShare(), Counters: state.counters,
	}
	if !r.isVoting() {
		report.State, report.Phase = "recovering", state.recoveryPhase
		report.Blocker, report.NextAction = state.blocker, state.nextAction
	}
	if report.CatchUp != nil {
		report.Phase = PhaseCatchingUp
	}
	for member, name := range r.cluster.Names {
		if member == r.cluster.Self {
			continue
		}
		peer := &state.peers[member]
		entry := PeerReport{
			Name: name, Reachable: peer.status != nil,
			BehindSeconds: getAgeSeconds(now, peer.behindSince), BytesExchanged: peer.bytesExchanged,
		}
		if !peer.verifiedAt.IsZero() {
			entry.VerifiedAgeSeconds = new(getAgeSeconds(now, peer.verifiedAt))
		}
		report.Peers = append(report.Peers, entry)
	}
	return report
}
