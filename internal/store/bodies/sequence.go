package bodies

import "math"

const (
	// reservedSequenceCount is how many sequence numbers one call of Options.SaveSequenceLimit reserves.
	reservedSequenceCount = 1024
	// Without a saved limit, minSequenceGap plus less than sequenceGapRange numbers are skipped.
	minSequenceGap, sequenceGapRange = 1 << 20, 1 << 24
)

// sequenceLimit is a durable upper bound of the sequence numbers that any disk has had. A name that recurred after
// the deletion of its file would let an old copy of that file pass for the new one.
type sequenceLimit struct {
	// lock is held while value is saved.
	lock  chan struct{}
	value uint32
}

// RestoreSequenceLimit must be called after Mount and before Write. saved is the last argument of
// Options.SaveSequenceLimit, or 0 if that is unknown. If it is unknown or outdated, the numbering continues
// after a gap that seed selects.
func (s *Set) RestoreSequenceLimit(saved uint32, seed uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var highest uint32
	for _, d := range s.disks {
		highest = max(highest, d.lastSequence)
	}
	s.sequenceFloor = saved
	if saved == 0 || saved < highest {
		s.sequenceFloor = addSaturating(highest, minSequenceGap+uint32(seed%sequenceGapRange))
	}
}

// reserveSequence must succeed before a file with that sequence number is created.
func (s *Set) reserveSequence(sequence uint32) error {
	limit := &s.sequenceLimit
	limit.lock <- struct{}{}
	defer func() { <-limit.lock }()
	if sequence <= limit.value {
		return nil
	}
	next := addSaturating(sequence, reservedSequenceCount)
	err := s.writeInDataDirectory(func() error { return s.options.SaveSequenceLimit(next) })
	if err == nil {
		limit.value = next
	}
	return err
}

func addSaturating(a, b uint32) uint32 { return a + min(b, math.MaxUint32-a) }
