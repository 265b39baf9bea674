package repair

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"plenum/internal/cluster"
	"plenum/internal/record"
	"plenum/internal/recovery"
	"plenum/internal/replica"
)

// errOnlyDeletesCopied is the result of a voting member's pass while its disk is full.
var errOnlyDeletesCopied = fmt.Errorf("%w, so this node copies only deletes until it has space", replica.ErrDiskFull)

// noSpaceError has the pulled records that the store has refused. It has stored or reported all others.
type noSpaceError []record.KeyVersion

func (e noSpaceError) Error() string {
	return fmt.Sprintf("%v: no space for %d records, such as that of %q", replica.ErrDiskFull, len(e), e[0].Key)
}

func (noSpaceError) Unwrap() error { return replica.ErrDiskFull }

func (e unpulledKeysError) Unwrap() error { return e.error }

// handleRefusals is repairFromReserve. If the disk is not full, what remains does not keep a pass from copying smaller records.
func (s *session) handleRefusals(ctx context.Context, refused []record.KeyVersion) (changedCount int, err error) {
	if len(refused) == 0 {
		return 0, nil
	}
	changedCount, err = s.repairFromReserve(ctx, refused)
	if errors.Is(err, replica.ErrDiskFull) && !s.repairer.isDiskFull(ctx) {
		err = unpulledKeysError{err}
	}
	return changedCount, err
}

// isDiskFull reports whether the local store refuses new content.
func (r *Repairer) isDiskFull(ctx context.Context) bool {
	local, err := r.getLocalStatus(ctx)
	return err == nil && local.DiskFull
}

// pullRange walks span. A full disk takes only the tombstones instead, unless the pass
// is certifying. That one must account for every record, and does so in pullWithoutSpace.
func (p *pass) pullRange(ctx context.Context, span record.VersionRange) error {
	isFull := p.repairer.isDiskFull(ctx)
	if !isFull || p.certifying {
		err := p.walk(ctx, span, unknownCount, !isFull)
		if err == nil {
			_, err = p.flush(ctx)
		}
		if failure := p.keyFailure.Load(); failure != nil && errors.Is(*failure, replica.ErrDiskFull) && !p.certifying && !p.deferrable {
			p.keyFailure.Store(nil) // The certifying pass that follows takes marks for those records.
		}
		if p.certifying || !errors.Is(err, replica.ErrDiskFull) {
			return err
		}
		p.pending = nil
	}
	if err := p.pullTombstones(ctx); err != nil || !p.deferrable {
		return err
	}
	p.repairer.tracker.update((*trackedState).endCatchUp)
	local, err := p.repairer.getLocalStatus(ctx)
	if err == nil && local.Digest != p.status.Digest {
		return errOnlyDeletesCopied
	}
	return err
}

// pullTombstones pulls the donor's tombstones, at a cost that does not depend on how
// many live records this member lacks.
func (s *session) pullTombstones(ctx context.Context) error {
	r := s.repairer
	if r.tracker.getState().peers[s.member].tombstonesPulledAt == s.status.Digest {
		return nil
	}
	scanTombstones := func(scan scanFunc) scanFunc {
		return func(ctx context.Context, request *replica.ScanRequest) (*replica.ScanReply, error) {
			request.OnlyTombstones = true
			return scan(ctx, request)
		}
	}
	pullPage := func(pageSize int, keys []record.KeyVersion) error {
		missing, err := r.selectMissing(keys)
		if err == nil {
			_, err = s.fetchKeys(ctx, record.GetKeys(missing), false)
		}
		return errors.Join(err, r.waitForCatchUp(ctx, pageSize/listedPerRecord, 0))
	}
	err := listDifferences(ctx, scanTombstones(s.scan), scanTombstones(r.local.Scan), record.AllVersions, pullPage)
	if errors.Is(err, replica.ErrDiskFull) && !r.isVoting() {
		return nil // The certifying pass takes marks for the rest.
	}
	if err == nil {
		r.tracker.update(func(state *trackedState) { state.peers[s.member].tombstonesPulledAt = s.status.Digest })
	}
	return err
}

// pullWithoutSpace is pullKeys for at most fetchRecordLimit keys on a full disk. It
// reads the donor's entries first, and fetches only what the store accepts.
func (s *session) pullWithoutSpace(ctx context.Context, keys []string) (changedCount int, err error) {
	reply, err := s.queryEntries(ctx, keys...)
	if err != nil {
		return 0, err
	}
	s.countIndexRead()
	var accepted []string
	var refused []record.KeyVersion
	for _, difference := range reply.Differences {
		key, entry := keys[difference.Index], &difference.Entry
		if entry.IsLive() && key[0] == record.ObjectKeySpace {
			refused = append(refused, record.KeyVersion{Key: key, Version: entry.GetHighestVersion()})
		} else {
			accepted = append(accepted, key)
		}
	}
	changedCount, err = s.fetchKeys(ctx, accepted, false)
	if err != nil || len(refused) == 0 {
		return changedCount, err
	}
	if err := s.repairer.waitForCatchUp(ctx, len(refused), 0); err != nil {
		return changedCount, err
	}
	if s.marksDamage {
		return changedCount, s.repairer.markMissing(ctx, refused)
	}
	repairedCount, err := s.repairFromReserve(ctx, refused)
	return changedCount + repairedCount, err
}

// markMissing lets a certificate cover writes that this member cannot store: a suspect
// mark keeps it from counting for their keys. A write that a majority holds without this
// member needs no mark, unless the disk is known to be old or empty.
func (r *Repairer) markMissing(ctx context.Context, writes []record.KeyVersion) error {
	local, err := r.getLocalStatus(ctx)
	if err != nil {
		return err
	}
	state := r.tracker.getState()
	if local.DataLost || len(r.selectPeers(&state, (*peerState).isVoter)) < r.cluster.Majority() {
		return r.markSuspect(writes)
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
	return r.markSuspect(suspects)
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

// repairFromReserve stores, as write-backs, those of writes for which this member does
// not count and which no majority holds. Their keys would otherwise become unreadable
// when a holder stops. It returns ErrDiskFull if any of writes remains.
func (s *session) repairFromReserve(ctx context.Context, writes []record.KeyVersion) (changedCount int, err error) {
	r := s.repairer
	var lost []record.KeyVersion
	var entry replica.LocalEntry
	for _, write := range writes {
		if err := r.local.Lookup(write.Key, &entry); err != nil {
			return 0, err
		}
		if !entry.IsCountable() {
			lost = append(lost, write)
		}
	}
	var keys []string
	if len(lost) > 0 {
		peers, err := r.queryPeerEntries(ctx, lost)
		if err != nil {
			return 0, err
		}
		for index, write := range lost {
			holders := peers.selectHolders(index, write.Version, (*replica.Entry).IsCountable)
			if !peers.IsMajority(holders | peers.Select(recovery.DiskUnreachable)) {
				keys = append(keys, write.Key)
			}
		}
	}
	changedCount, err = s.fetchKeys(ctx, keys, true)
	if err == nil && len(keys) < len(writes) {
		err = noSpaceError(slices.DeleteFunc(slices.Clone(writes), func(write record.KeyVersion) bool {
			return slices.Contains(keys, write.Key)
		}))
	}
	return changedCount, err
}
