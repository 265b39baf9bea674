package simulation

import (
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

// detectUndecidableWrites sets run.undecidableSince if the running members are in that case.
func (f *injector) detectUndecidableWrites() {
	voterCount := len(f.selectMembers((*member).IsVoting))
	faulty := f.selectMembers(func(m *member) bool { return m.hasLostData || m.corruption != corruption{} })
	hasDamage := slices.ContainsFunc(f.members, func(m *member) bool { return m.hasCorruptBodies })
	if f.undecidableSince == 0 && hasDamage && len(faulty)+1 >= f.getMajority() && voterCount <= len(f.members)-f.getMajority() {
		f.undecidableSince = time.Since(f.recorder.GetHistory().StartTime)
		f.addNote("CHECK allow undecidable failed writes")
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
	if r.undecidableSince == 0 {
		return h
	}
	operations := slices.Clone(h.Operations)
	for index := range operations {
		blocked := &operations[index]
		isFailedWrite := func(write history.Operation) bool {
			return slices.Contains([]history.Kind{history.KindPut, history.KindCopy, history.KindSelfCopy, history.KindComplete}, write.Kind) &&
				!write.IsSuccess() && write.Start < blocked.Start && write.Bucket == blocked.Bucket &&
				(write.Key == blocked.Key || write.Key == blocked.SourceKey)
		}
		if blocked.Status == http.StatusInternalServerError && blocked.End > r.undecidableSince &&
			strings.Contains(blocked.Error, quorum.ErrDamaged.Error()) && slices.ContainsFunc(h.Operations, isFailedWrite) {
			blocked.Status = http.StatusServiceUnavailable
		}
	}
	return &history.History{Header: h.Header, Operations: operations}
}
