package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"plenum/internal/cluster"
	"plenum/internal/pull"
	"plenum/internal/record"
	"plenum/internal/recovery"
	"plenum/internal/replica"
)

// DamagedWrite is a key that gets errors, because no member has an intact copy of its last write.
type DamagedWrite struct {
	Key string
	recovery.RevertPlan
}

// ListDamagedWrites returns the keys that stay undecided without an operator, in key order. It needs the votes of all members.
func (r *Repairer) ListDamagedWrites(ctx context.Context) ([]DamagedWrite, error) {
	view, err := r.pollAndCheck(ctx, (*recovery.View).CheckRevert)
	if err != nil {
		return nil, err
	}
	// Each such key is uncountable on a majority, and so on one of any cover. The others may be copying back whole disks.
	listers := slices.SortedStableFunc(view.Members.All(), func(a, b int) int {
		return cmp.Compare(view.States[a].Status.DamagedCount, view.States[b].Status.DamagedCount)
	})
	for view.IsCover(cluster.NewSet(listers[:len(listers)-1]...)) {
		listers = listers[:len(listers)-1]
	}
	writes := map[string]DamagedWrite{}
	addPage := func(page []record.KeyVersion) error {
		members, err := r.surveyAllMembers(ctx, page)
		for index := 0; err == nil && index < len(page); index++ {
			if plan := members.PlanRevert(&members.entries[index]); plan != nil {
				writes[page[index].Key] = DamagedWrite{page[index].Key, *plan}
			}
		}
		return err
	}
	for _, member := range listers {
		listDamage := func(ctx context.Context, request *replica.ListDamageRequest) (*replica.ListDamageReply, error) {
			return pull.Call(ctx, r.puller, member, replica.Replica.ListDamage, request)
		}
		if err := forEachDamagePage(ctx, listDamage, addPage); err != nil {
			return nil, err
		}
	}
	return slices.SortedFunc(maps.Values(writes), func(a, b DamagedWrite) int { return cmp.Compare(a.Key, b.Key) }), nil
}

// surveyAllMembers is queryAllPeerEntries with the local entries too. It fails unless all members vote.
func (r *Repairer) surveyAllMembers(ctx context.Context, keys []record.KeyVersion) (*survey, error) {
	members, err := r.queryAllPeerEntries(ctx, keys)
	if err != nil {
		return nil, err
	}
	err = r.local.LookupAll(record.GetKeys(keys), func(index int, entry *replica.LocalEntry) {
		members.entries[index][members.Self] = new(entry.Entry)
	})
	return members, cmp.Or(err, members.CheckRevert())
}

// RevertDamagedWrites declares that writes have failed, although they may have been acknowledged. Every member first saves what is
// readable of its copies in its quarantine. Each then clears its suspect marks, after which reads return the previous versions, and damage
// repair replaces the damaged copies. A key stays as it is if it has been written since, has an intact copy, or has a RevertPlan.Blocker.
func (r *Repairer) RevertDamagedWrites(ctx context.Context, writes []record.KeyVersion) error {
	view, err := r.pollAndCheck(ctx, (*recovery.View).CheckRevert)
	if err != nil {
		return err
	}
	members := slices.Collect(view.Members.All())
	for batch := range slices.Chunk(writes, surveyBatchSize) {
		for _, clearsMarks := range []bool{false, true} {
			request := &replica.VouchRequest{FailedWrites: batch, ClearsMarks: clearsMarks}
			// Options.CallTimeout is too short to save a damaged scan.
			_, errs := pull.CallEach(members, func(member int) (*replica.Header, error) {
				target := r.cluster.Replicas[member]
				if member == r.cluster.Self {
					target = r.GetReplica()
				}
				header, err := target.Vouch(ctx, request)
				if err != nil {
					err = fmt.Errorf("revert damaged writes on %s: %w", r.cluster.GetName(member), err)
				}
				return header, err
			})
			if err := errors.Join(errs...); err != nil {
				return err
			}
		}
	}
	return nil
}

// applyFailedWrites is this member's part in one step of RevertDamagedWrites.
func (r *Repairer) applyFailedWrites(ctx context.Context, request *replica.VouchRequest) (*replica.Header, error) {
	before := r.local.GetHeader()
	members, err := r.surveyAllMembers(ctx, request.FailedWrites)
	if err != nil {
		return nil, err
	}
	var damaged []record.KeyVersion
	for index, write := range request.FailedWrites {
		entries := &members.entries[index]
		local, plan := entries[members.Self], members.PlanRevert(entries)
		// The plan is nil once enough other members have cleared their marks. Damage repair then clears this one.
		if plan == nil || plan.Blocker != "" || plan.Lost != write.Version {
			continue
		}
		if local.Damaged && plan.Previous.Version.Less(local.Version) {
			damaged = append(damaged, record.KeyVersion{Key: write.Key, Version: local.Version})
		}
		if request.ClearsMarks && plan.Previous.Version.Less(local.Suspect) {
			mark := record.KeyVersion{Key: write.Key, Version: local.Suspect}
			if err := r.revertWrite(ctx, mark, members.ResolveDamage(local, entries, index), before.Incarnation); err != nil {
				return nil, err
			}
		}
	}
	for !request.ClearsMarks && len(damaged) > 0 {
		savedCount, err := r.saveToQuarantine(ctx, damaged)
		if err != nil {
			return nil, err
		}
		damaged = damaged[savedCount:]
	}
	return new(r.local.GetHeader()), nil
}
