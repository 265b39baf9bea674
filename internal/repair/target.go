package repair

import (
	"context"

	"plenum/internal/cluster"
	"plenum/internal/pull"
	"plenum/internal/record"
	"plenum/internal/recovery"
	"plenum/internal/replica"
)

// pullTarget is the pull.Target of a member: its store, and the decisions that depend on its recovery.
type pullTarget struct {
	replica.Repairable
	repairer *Repairer
}

// RegisterWithDonor implements pull.Target.
func (t pullTarget) RegisterWithDonor(ctx context.Context, member int) (pull.Peer, error) {
	return t.repairer.readPeerState(ctx, member, true)
}

// IsUpToDate implements pull.Target.
func (t pullTarget) IsUpToDate() bool {
	return t.repairer.tracker.getState().counters.Passes > 0 && !t.repairer.isCatchingUp()
}

// MarkMissing lets a certificate cover writes that this member cannot store: a suspect
// mark keeps it from counting for their keys. A write that a majority holds without this
// member needs no mark, unless the disk is known to be old or empty.
func (t pullTarget) MarkMissing(ctx context.Context, writes []record.KeyVersion) error {
	r := t.repairer
	local, err := r.getLocalStatus(ctx)
	if err != nil {
		return err
	}
	if view := r.getTrackedView(); local.DataLost || !view.IsMajority(view.SelectVoters()) {
		return r.puller.MarkSuspect(writes)
	}
	peers, err := r.queryPeerEntries(ctx, writes)
	if err != nil {
		return err
	}
	var suspects []record.KeyVersion
	for index, write := range writes {
		holders := peers.selectHolders(index, write.Version, (*replica.Entry).IsVote)
		if !peers.IsMajority(holders & peers.SelectVoters()) {
			suspects = append(suspects, write)
		}
	}
	return r.puller.MarkSuspect(suspects)
}

// selectHolders returns the peers whose entry for the key at index has at least
// version and satisfies condition.
func (s *survey) selectHolders(index int, version record.Version, condition func(*replica.Entry) bool) cluster.Set {
	var holders cluster.Set
	for member, entry := range s.entries[index] {
		if entry != nil && !entry.Version.Less(version) && condition(entry) {
			holders.Add(member)
		}
	}
	return holders
}

// SelectUnderReplicated implements pull.Target.
func (t pullTarget) SelectUnderReplicated(ctx context.Context, writes []record.KeyVersion) (keys []string, err error) {
	if len(writes) == 0 {
		return nil, nil
	}
	peers, err := t.repairer.queryPeerEntries(ctx, writes)
	if err != nil {
		return nil, err
	}
	for index, write := range writes {
		holders := peers.selectHolders(index, write.Version, (*replica.Entry).IsCountable)
		if !peers.IsMajority(holders | peers.Select(recovery.DiskUnreachable)) {
			keys = append(keys, write.Key)
		}
	}
	return keys, nil
}
