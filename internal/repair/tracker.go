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
	possibleDataLoss    string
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
