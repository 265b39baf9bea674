package repair

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"plenum/internal/cluster"
	"plenum/internal/ctxtime"
	"plenum/internal/pull"
	"plenum/internal/record"
	"plenum/internal/recovery"
	"plenum/internal/replica"
)

// maxFullDiskPause bounds the pause between the rounds of damage repair on a full disk.
const maxFullDiskPause = 10 * time.Minute

// runDamageRepair resolves the damaged and suspect keys of a voting member.
// After a round that changes nothing it waits for Options.PassInterval, unless
// the number of such keys changes. While the disk is full, the pause doubles.
func (r *Repairer) runDamageRepair(ctx context.Context) {
	var unresolvedCount uint64
	var retryAt time.Time
	var fullDiskPause time.Duration
	salvager := &salvager{repairer: r}
	for ctxtime.Sleep(ctx, r.options.DamageInterval) == nil {
		status, err := r.getLocalStatus(ctx)
		if err != nil || !status.Voting || status.DamagedCount == 0 {
			unresolvedCount = 0
			continue
		}
		isUnchanged := status.DamagedCount == unresolvedCount && fullDiskPause == 0
		if status.DiskFull {
			isUnchanged = status.DamagedCount <= unresolvedCount
		}
		if isUnchanged && time.Now().Before(retryAt) {
			continue
		}
		var failure error
		group := r.newRepairGroup(salvager)
		salvager.beginRound()
		err = forEachDamagePage(ctx, r.local.ListDamage, func(lost []record.KeyVersion) error {
			// A page that fails must not keep later pages from being repaired.
			if err := r.resolveDamage(ctx, group, lost, false, r.queryPeerEntries); err != nil {
				failure = err
			}
			return ctx.Err()
		})
		failure = errors.Join(failure, err, group.pulls.Wait())
		if group.hasSlowDonor.Load() && failure == nil {
			unresolvedCount, retryAt = 0, time.Time{} // The next round selects other donors.
			continue
		}
		r.logFailure(ctx, "damage repair failed", failure)
		r.tracker.update(func(state *trackedState) { state.damageFailure = failure })
		fullDiskPause = min(max(2*fullDiskPause, r.options.PassInterval), maxFullDiskPause)
		if !status.DiskFull {
			fullDiskPause = 0
		}
		unresolvedCount, retryAt = status.DamagedCount, time.Now().Add(max(r.options.PassInterval, fullDiskPause))
	}
}

// maxDamageScanCount keeps a page far below Options.CallTimeout, also while a member copies back a whole disk.
const maxDamageScanCount = 1 << 19

// forEachDamagePage calls visit with each page of a member's uncountable keys.
func forEachDamagePage(
	ctx context.Context, list func(context.Context, *replica.ListDamageRequest) (*replica.ListDamageReply, error),
	visit func([]record.KeyVersion) error,
) error {
	for start := ""; ; {
		page, err := list(ctx, &replica.ListDamageRequest{Start: start, Limit: surveyBatchSize, MaxScanCount: maxDamageScanCount})
		if err == nil && len(page.Keys) > 0 {
			err = visit(page.Keys)
		}
		switch {
		case err != nil:
			return err
		case len(page.Keys) >= surveyBatchSize:
			start = page.Keys[len(page.Keys)-1].Key + "\x00"
		case page.Next != "":
			start = page.Next
		default:
			return nil
		}
	}
}

// resolveDamage applies the resolution for each lost write. A damaged record is
// reverted only under a new incarnation that the surveyed peers have recorded,
// which voids this member's earlier acknowledgment of it. renewed means that
// the incarnation began after the damage was found. The pulls continue in group.
func (r *Repairer) resolveDamage(
	ctx context.Context, group *repairGroup, lost []record.KeyVersion, renewed bool,
	query func(context.Context, []record.KeyVersion) (*survey, error),
) error {
	if err := r.puller.WaitForCatchUp(ctx, len(lost), 0); err != nil {
		return err
	}
	before := r.local.GetHeader()
	peers, err := query(ctx, lost)
	if err != nil {
		return err
	}
	var pulls [record.MaxMembers][]string
	var afterRenewal, undecided []record.KeyVersion
	slow, mayLearnMore := r.puller.SelectSlowPeers(), r.mayLearnMore(peers)
	var failures error
	for index, write := range lost {
		var entry replica.LocalEntry
		if err := r.local.Lookup(write.Key, &entry); err != nil {
			return err
		}
		if entry.IsCountable() || entry.GetHighestVersion() != write.Version {
			continue
		}
		suspect := !entry.Suspect.IsZero()
		switch found := peers.resolveKey(&entry.Entry, index, slow); {
		case found.Resolution == recovery.ResolutionPull:
			pulls[found.Member] = append(pulls[found.Member], write.Key)
		case found.Resolution == recovery.ResolutionRevert && !suspect && !renewed:
			afterRenewal = append(afterRenewal, write)
		case found.Resolution == recovery.ResolutionRevert:
			if err := r.revertWrite(ctx, write, found, before.Incarnation); err != nil {
				failures = err
			}
		case mayLearnMore:
			undecided = append(undecided, write)
		case entry.Damaged:
			failures = cmp.Or(failures, group.salvager.salvageRecord(ctx, write.Key))
		}
	}
	for _, member := range r.cluster.ListPeers() {
		pullContext := ctx
		if !slow.Contains(member) { // Otherwise no other peer has these keys.
			pullContext = pull.WithReplaceableDonor(ctx)
		}
		group.startPull(pullContext, member, pulls[member])
	}
	if len(undecided) > 0 {
		failures = errors.Join(failures, r.resolveDamage(ctx, group, undecided, renewed, r.queryAllPeerEntries))
	}
	if len(afterRenewal) == 0 {
		return failures
	}
	err = r.beginIncarnation(ctx, before.Incarnation+1, func(header replica.Header) bool {
		return before.Voting && header.Voting && header.Incarnation == before.Incarnation
	})
	if err == nil {
		err = r.resolveDamage(ctx, group, afterRenewal, true, r.queryPeerEntries)
	}
	return errors.Join(failures, err)
}

// resolveKey decides about local, the entry of the key at index. Among equal copies it prefers one outside slow.
func (s *survey) resolveKey(local *replica.Entry, index int, slow cluster.Set) (found recovery.DamageDecision) {
	for offset := range s.Members.Count() {
		if found = s.ResolveDamage(local, &s.entries[index], index+offset); !slow.Contains(found.Member) {
			break
		}
	}
	return found
}

func (r *Repairer) repairKeys(ctx context.Context, member int, keys []string) error {
	donor, err := r.puller.OpenSession(ctx, member)
	if err != nil {
		return err
	}
	changedCount, err := donor.PullKeys(ctx, keys)
	r.tracker.update(func(state *trackedState) { state.counters.RecordsRepaired += int64(changedCount) })
	return err
}

// revertWrite replaces the write lost by the record that found names, unless
// this member has stopped voting under incarnation.
func (r *Repairer) revertWrite(
	ctx context.Context, lost record.KeyVersion, found recovery.DamageDecision, incarnation uint64,
) error {
	target := revertTarget{r.local, r, lost, incarnation}
	if found.Version.IsZero() {
		_, err := target.Apply(ctx, &replica.ApplyRequest{Origin: r.cluster.CaptureOrigin()})
		return err
	}
	donor, err := r.puller.OpenSession(ctx, found.Member)
	if err != nil {
		return err
	}
	reply, err := donor.Fetch(ctx, replica.FetchRequest{Keys: []string{lost.Key}})
	if err != nil {
		return err
	}
	if slices.ContainsFunc(reply.Items, func(item replica.Item) bool { return item.Version.Less(found.Version) }) {
		return pull.ErrDonorChanged
	}
	_, _, err = donor.Apply(ctx, target, reply)
	return err
}

// revertTarget turns an Apply of at most one item into a Revert, so that a
// replacement gets its blobs like any pulled record.
type revertTarget struct {
	replica.Applier
	repairer    *Repairer
	lost        record.KeyVersion
	incarnation uint64
}

func (t revertTarget) Apply(_ context.Context, request *replica.ApplyRequest) (*replica.ApplyReply, error) {
	r := t.repairer
	if header := r.local.GetHeader(); !header.Voting || header.Incarnation != t.incarnation {
		return nil, pull.ErrLocalChanged
	}
	var replacement *replica.Item
	if len(request.Items) > 0 {
		replacement = &request.Items[0]
	}
	result, err := r.local.Revert(request.Origin, t.lost, replacement)
	if err == nil && result.Outcome != replica.BlobsMissing {
		r.options.Logger.Warn("abandoned a damaged write that no majority holds", "key", t.lost.Key, "version", t.lost.Version)
		r.tracker.update(func(state *trackedState) { state.counters.RecordsReverted++ })
	}
	return &replica.ApplyReply{Results: []replica.ApplyResult{result}}, err
}
