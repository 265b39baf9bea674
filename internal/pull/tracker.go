package pull

import (
	"sync"
	"time"

	"plenum/internal/meter"
	"plenum/internal/record"
)

// Counters are the totals of a Puller.
type Counters struct {
	// RecordsFetched came from peers; RecordsPulled of them changed a key.
	RecordsFetched, RecordsPulled int64
	// ContentBytesFetched is the size of the fetched records' content, which includes blobs that are yet to be copied.
	ContentBytesFetched int64
	// BytesPulled counts the bodies and blobs that came from peers.
	BytesPulled int64
}

// Activity is a snapshot of the work of a Puller.
type Activity struct {
	Counters
	// PassBytes is the part of Counters.BytesPulled from during the passes that have ended.
	PassBytes int64
	// Progress rises with each reply that a pass receives. It falls back when the pass fails without a result.
	Progress uint64
	// IsCatchingUp holds from when a pull turns out to be long until a pass ends without a failure. IsLong means
	// that the catch-up has taken catchUpDelay, or is expected to.
	IsCatchingUp, IsLong bool
}

// GetActivity returns the current Activity.
func (p *Puller) GetActivity() Activity {
	state := p.tracker.getState()
	return Activity{
		Counters: state.counters, PassBytes: state.passBytes, Progress: state.getPullProgress(), IsCatchingUp: state.catchUp.IsActive(),
		IsLong: state.pull.recordCount >= LongCatchUpRecordCount || time.Since(state.pull.startedAt) >= catchUpDelay,
	}
}

// tracker holds the state that the sessions of a Puller share.
type tracker struct {
	mutex sync.Mutex
	state trackedState
}

type trackedState struct {
	peers    [record.MaxMembers]peerState
	counters Counters

	// catchUp counts records, and catchUpBytes their content.
	catchUp, catchUpBytes meter.Meter
	pull                  pullEstimate

	// indexReadCount counts the Summarize and Scan replies from donors.
	indexReadCount uint64
	// pacedFetchCount fetches of records without blobs wait for the scheduler. The last such wait ended at lastFetchAt.
	pacedFetchCount int
	lastFetchAt     time.Time
	passBytes       int64
	// failedPullProgress is the progress of the passes that failed and pulled nothing.
	failedPullProgress uint64
}

func (s *trackedState) getPullProgress() uint64 {
	return s.indexReadCount + uint64(s.counters.RecordsFetched+s.counters.BytesPulled) - s.failedPullProgress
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
