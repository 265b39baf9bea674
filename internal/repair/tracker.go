package repair

import (
	"sync"
	"time"

	"plenum/internal/record"
	"plenum/internal/recovery"
	"plenum/internal/replica"
)

// tracker holds the state that the Repairer's goroutines share.
type tracker struct {
	mutex sync.Mutex
	state trackedState

	watchdog watchdog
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
	// dataLoss is what possibleDataLoss describes.
	dataLoss replica.DataLoss

	// catchUp counts records, and catchUpBytes their content. They are active from
	// when pull turns out to be long until a pass ends without a failure.
	catchUpBytes meter
	pull         pullEstimate

	// copyBack counts the records of lost body files.
	copyBack meter

	// pullFailure, damageFailure and scrubFailure are the errors of the last pass,
	// round of damage repair and scrub step.
	pullFailure, damageFailure, scrubFailure error
	// isScrubStepDue holds from the start of a scrub step until one succeeds.
	isScrubStepDue bool
	// indexReadCount counts the Summarize and Scan replies from donors.
	indexReadCount uint64
	// pacedFetchCount fetches of records without blobs wait for the scheduler. The last such wait ended at lastFetchAt.
	pacedFetchCount int
	lastFetchAt     time.Time
	// passBytes is the part of Counters.BytesPulled from during the passes that have ended.
	passBytes int64
	// failedPullProgress is the progress of the passes that failed and pulled nothing.
	failedPullProgress uint64
}

// getPullProgress rises with each reply that a pass receives. It falls back when
// the pass fails without a result, so that repeating such a pass is no progress.
func (s *trackedState) getPullProgress() uint64 {
	return s.indexReadCount + uint64(s.counters.RecordsFetched+s.counters.BytesPulled) - s.failedPullProgress
}

type peerState struct {
	// tombstonesPulledAt is the peer's digest when a full disk last pulled its tombstones.
	tombstonesPulledAt record.Digest
	// status is the last reply to the monitor, or nil if the peer is unreachable.
	status *replica.StatusReply
	disk   recovery.DiskState

	verifiedAt, behindSince time.Time
	bytesExchanged          int64
	latency                 peerLatency
	// passFailure is the error of the last pass over the peer.
	passFailure error
}

func (p *peerState) isVoter() bool { return p.disk == recovery.DiskVoting }

func (p *peerState) isStale() bool { return p.disk == recovery.DiskStale }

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
