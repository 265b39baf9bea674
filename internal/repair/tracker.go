package repair

import (
	"sync"
	"time"

	"plenum/internal/meter"
	"plenum/internal/record"
	"plenum/internal/recovery"
)

// tracker holds the state that the Repairer's goroutines share.
type tracker struct {
	mutex sync.Mutex
	state trackedState

	watchdog watchdog
}

type trackedState struct {
	transferFailure error
	// generation rises when a recovery begins. A status that was requested in
	// an earlier generation is discarded.
	generation uint64
	peers      [record.MaxMembers]peerState
	// polls has the monitor's results, and excluded is what follows from them.
	polls    pollResults
	excluded [record.MaxMembers]recovery.Exclusion

	startedAt         time.Time
	recoveryPhase     Phase
	advice            recovery.Advice
	collectionBlocker string
	scrub             meter.Meter
	// counters lacks the fields of pull.Counters.
	counters Counters

	// quarantineDirectory is empty unless the quarantine has records. quarantineProgress rises while it saves some.
	quarantineDirectory string
	quarantineProgress  uint64

	// copyBack counts the records of lost body files.
	copyBack meter.Meter

	// pullFailure, damageFailure and scrubFailure are the errors of the last pass,
	// round of damage repair and scrub step.
	pullFailure, damageFailure, scrubFailure error
	// isScrubStepDue holds from the start of a scrub step until one succeeds.
	isScrubStepDue bool
}

// peerState has the results of the passes over one peer.
type peerState struct {
	verifiedAt, behindSince time.Time
	// passFailure is the error of the last pass over the peer.
	passFailure error
	// coveredDigest is the peer's digest at the position that this process has saved last.
	coveredDigest record.Digest
}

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
