package simulation

import (
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	"plenum/internal/quorum"
	"plenum/internal/record"
	"plenum/test/history"
)

// This file has the one case in which the fault model lets a minority of faulty disks block a key. If they are one short
// of a majority when the cluster resumes without voters, a failed write whose copies are damaged equals an acknowledged
// one that another member has lost unseen. The key then gets 500 until it is written again, or an operator reverts it.

// revertDelay is how long the operator waits for the members to converge by themselves.
const revertDelay = time.Minute

// period is a part of the history. end is openEnd while it lasts.
type period struct{ start, end time.Duration }

const openEnd = time.Duration(math.MaxInt64)

func (r *run) mayHaveUndecidableWrites() bool {
	return len(r.undecidablePeriods) > 0 && r.undecidablePeriods[len(r.undecidablePeriods)-1].end == openEnd
}

// detectUndecidableWrites begins a period if the running members are in that case, and ends it once all vote without damage or suspect marks.
func (f *injector) detectUndecidableWrites() {
	voterCount := len(f.selectMembers((*member).IsVoting))
	faulty := f.selectMembers(func(m *member) bool { return m.hasLostData || m.corruption != corruption{} })
	hasDamage := slices.ContainsFunc(f.members, func(m *member) bool { return m.hasCorruptBodies })
	switch now := time.Since(f.recorder.GetHistory().StartTime); {
	case !f.mayHaveUndecidableWrites():
		if hasDamage && len(faulty)+1 >= f.getMajority() && voterCount <= len(f.members)-f.getMajority() {
			f.undecidablePeriods = append(f.undecidablePeriods, period{now, openEnd})
			f.addNote("CHECK allow undecidable failed writes")
		}
	case voterCount == len(f.members) && !slices.ContainsFunc(f.members, func(m *member) bool { return m.GetStatus().DamagedCount > 0 }):
		f.undecidablePeriods[len(f.undecidablePeriods)-1].end = now
		f.addNote("CHECK no failed write is undecidable")
	}
}

// revertDamagedWrites runs `plenum vouch --revert-damaged`. The checker reports it if that loses an acknowledged write.
func (f *injector) revertDamagedWrites() {
	repairer := f.members[0].GetRepairer()
	damaged, err := repairer.ListDamagedWrites(f.t.Context())
	var writes []record.KeyVersion
	for _, write := range damaged {
		writes = append(writes, record.KeyVersion{Key: write.Key, Version: write.Lost})
	}
	if len(writes) > 0 {
		err = repairer.RevertDamagedWrites(f.t.Context(), writes)
	}
	f.addNote("OPERATOR vouch --revert-damaged for %v: %v", writes, err)
}

// excuseUndecidableWrites returns h with the status 503 for each request that such a write can have blocked.
func (r *run) excuseUndecidableWrites(h *history.History) *history.History {
	operations := slices.Clone(h.Operations)
	for index := range operations {
		blocked := &operations[index]
		isPossible := func(p period) bool { return p.start < blocked.End && blocked.Start < p.end }
		if blocked.Status == http.StatusInternalServerError && strings.Contains(blocked.Error, quorum.ErrDamaged.Error()) &&
			slices.ContainsFunc(r.undecidablePeriods, isPossible) && followsFailedWrite(h, blocked) {
			blocked.Status = http.StatusServiceUnavailable
		}
	}
	return &history.History{Header: h.Header, Operations: operations}
}

// followsFailedWrite reports whether a key of blocked has a failed write that no acknowledged one has replaced.
func followsFailedWrite(h *history.History, blocked *history.Operation) bool {
	return slices.ContainsFunc(h.Operations, func(failed history.Operation) bool {
		isReplacement := func(write history.Operation) bool {
			return (write.Kind == history.KindPut || write.Kind == history.KindDelete) && write.IsSuccess() &&
				write.Bucket == failed.Bucket && write.Key == failed.Key && failed.End < write.Start && write.End < blocked.Start
		}
		return slices.Contains([]history.Kind{history.KindPut, history.KindCopy, history.KindSelfCopy, history.KindComplete}, failed.Kind) &&
			!failed.IsSuccess() && failed.Start < blocked.Start && failed.Bucket == blocked.Bucket &&
			(failed.Key == blocked.Key || failed.Key == blocked.SourceKey) && !slices.ContainsFunc(h.Operations, isReplacement)
	})
}
