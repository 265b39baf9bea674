package pull

import (
	"slices"
	"time"

	"plenum/internal/meter"
	"plenum/internal/replica"
)

// catchUpDelay is how long a pass pulls before that counts as a catch-up, unless
// it copies in bulk.
const catchUpDelay = 2 * time.Second

// LongCatchUpRecordCount records take about catchUpDelay beside clients.
const LongCatchUpRecordCount = 250_000

// pullEstimate is what the current pass is expected to pull.
type pullEstimate struct {
	// startedAt and counters are from when the pass first found something to pull.
	startedAt time.Time
	counters  Counters
	// recordCount is the expected total. newObjectCount and newBytes are the
	// donor's excess of live objects and of their content.
	recordCount, newObjectCount, newBytes int64
	// donorBytes is the donor's live content at the start, and maxMissingBytes its largest excess since.
	donorBytes, maxMissingBytes int64
	// isFetching is false while the pass compares ranges or lists keys.
	isFetching bool
}

// beginEstimate starts the estimate of a pass from the donor's and this member's status.
func (s *trackedState) beginEstimate(donor, local *replica.StatusReply) {
	s.pull = pullEstimate{
		startedAt: time.Now(), counters: s.counters, donorBytes: donor.LiveBytes,
		newObjectCount: max(0, int64(donor.ObjectCount)-int64(local.ObjectCount)),
		newBytes:       max(0, donor.LiveBytes-local.LiveBytes),
	}
	if s.catchUp.IsActive() { // The pass continues the catch-up of one that failed.
		s.catchUp, s.catchUpBytes = meter.Meter{}, meter.Meter{}
		s.measureCatchUp()
	}
}

// ObserveTargetStatus finds the new content that missed deletes have hidden from beginEstimate. It also ends a
// catch-up whose records have arrived otherwise, as writes or by side passes, while its pass still waits or fetches.
func (p *Puller) ObserveTargetStatus(local *replica.StatusReply) {
	p.tracker.update(func(s *trackedState) {
		s.pull.maxMissingBytes = max(s.pull.maxMissingBytes, s.pull.donorBytes-local.LiveBytes)
		donors := p.selectPeersIn(s, (*peerState).IsDonor)
		differs := func(member int) bool { return s.peers[member].Status.Digest != local.Digest }
		if s.catchUp.IsActive() && len(donors) > 0 && !slices.ContainsFunc(donors, differs) {
			s.endCatchUp()
		}
	})
}

func (s *trackedState) getPulledRecordCount() int64 {
	return s.counters.RecordsPulled - s.pull.counters.RecordsPulled
}

func (s *trackedState) getPulledBytes() int64 {
	return s.counters.BytesPulled - s.pull.counters.BytesPulled
}

// measureCatchUp updates both meters, which makes the pull a catch-up.
func (s *trackedState) measureCatchUp() {
	now, pull := time.Now(), &s.pull
	s.catchUp.Set(now, s.getPulledRecordCount(), pull.recordCount)

	// Overwrites add no live bytes, so they are taken to be like the records so far.
	fetchedCount := s.counters.RecordsFetched - pull.counters.RecordsFetched
	fetchedBytes := s.counters.ContentBytesFetched - pull.counters.ContentBytesFetched
	overwriteCount := max(0, pull.recordCount-pull.newObjectCount)
	overwriteBytes := int64(float64(fetchedBytes) * float64(overwriteCount) / float64(max(1, fetchedCount)))
	s.catchUpBytes.Set(now, s.getPulledBytes(), max(fetchedBytes, pull.newBytes+overwriteBytes, pull.maxMissingBytes))
}

// refreshCatchUp keeps the meters current, and starts them for a pull that is long
// although it has few records.
func (s *trackedState) refreshCatchUp() {
	isLong := s.pull.isFetching && time.Since(s.pull.startedAt) >= catchUpDelay &&
		s.getPulledRecordCount()+s.getPulledBytes() > 0
	if isLong || s.catchUp.IsActive() {
		s.measureCatchUp()
	}
}

func (s *trackedState) endCatchUp() {
	s.pull, s.catchUp, s.catchUpBytes = pullEstimate{}, meter.Meter{}, meter.Meter{}
}

// EndCatchUp ends the catch-up, if there is one. The next pass can begin another.
func (p *Puller) EndCatchUp() { p.tracker.update((*trackedState).endCatchUp) }

// RefreshCatchUp keeps Activity.IsCatchingUp current. Call it about once per second.
func (p *Puller) RefreshCatchUp() { p.tracker.update((*trackedState).refreshCatchUp) }

// GetCatchUpProgress returns nil twice unless the member is catching up. Records
// and bytes share one estimate of the time left, in which each counts with the
// time that it takes at the floor of a catch-up.
func (p *Puller) GetCatchUpProgress() (records, bytes *meter.Progress) {
	p.tracker.update(func(state *trackedState) {
		state.refreshCatchUp()
		records, bytes = state.catchUp.GetProgress(time.Now()), state.catchUpBytes.GetProgress(time.Now())
	})
	if records == nil {
		return nil, nil
	}
	floor := p.getCatchUpLimits().Floor
	getCost := func(recordCount, byteCount float64) float64 {
		return recordCount/float64(floor.Records) + byteCount/float64(floor.Bytes)
	}
	if costPerSecond := getCost(records.RatePerSecond, bytes.RatePerSecond); costPerSecond > 0 {
		records.SecondsLeft = getCost(float64(records.Remaining), float64(bytes.Remaining)) / costPerSecond
		bytes.SecondsLeft = records.SecondsLeft
	}
	return records, bytes
}
