package pull

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"plenum/internal/record"
	"plenum/internal/replica"
)

// ErrOnlyDeletesCopied is the result of a voting member's pass while its disk is full.
var ErrOnlyDeletesCopied = fmt.Errorf("%w, so this node copies only deletes until it has space", replica.ErrDiskFull)

// noSpaceError has the pulled records that the store has refused. It has stored or reported all others.
type noSpaceError []record.KeyVersion

func (e noSpaceError) Error() string {
	return fmt.Sprintf("%v: no space for %d records, such as that of %q", replica.ErrDiskFull, len(e), e[0].Key)
}

func (noSpaceError) Unwrap() error { return replica.ErrDiskFull }

func (e UnpulledKeysError) Unwrap() error { return e.error }

// handleRefusals is repairFromReserve. If the disk is not full, what remains does not keep a pass from copying smaller records.
func (s *Session) handleRefusals(ctx context.Context, refused []record.KeyVersion) (changedCount int, err error) {
	if len(refused) == 0 {
		return 0, nil
	}
	changedCount, err = s.repairFromReserve(ctx, refused)
	if errors.Is(err, replica.ErrDiskFull) && !s.puller.IsDiskFull(ctx) {
		err = UnpulledKeysError{err}
	}
	return changedCount, err
}

// IsDiskFull reports whether the local store refuses new content.
func (p *Puller) IsDiskFull(ctx context.Context) bool {
	local, err := p.getLocalStatus(ctx)
	return err == nil && local.DiskFull
}

// pullRange walks span. A full disk takes only the tombstones instead, unless the pass
// is certifying. That one must account for every record, and does so in pullWithoutSpace.
func (p *Pass) pullRange(ctx context.Context, span record.VersionRange) error {
	isFull := p.puller.IsDiskFull(ctx)
	if !isFull || p.Certifying {
		err := p.walk(ctx, span, unknownCount, !isFull)
		if err == nil {
			_, err = p.flush(ctx)
		}
		if failure := p.keyFailure.Load(); failure != nil && errors.Is(*failure, replica.ErrDiskFull) && !p.Certifying && !p.Deferrable {
			p.keyFailure.Store(nil) // The certifying pass that follows takes marks for those records.
		}
		if p.Certifying || !errors.Is(err, replica.ErrDiskFull) {
			return err
		}
		p.pending = nil
	}
	if err := p.pullTombstones(ctx); err != nil || !p.Deferrable {
		return err
	}
	p.puller.tracker.update((*trackedState).endCatchUp)
	local, err := p.puller.getLocalStatus(ctx)
	if err == nil && local.Digest != p.Status.Digest {
		return ErrOnlyDeletesCopied
	}
	return err
}

// pullTombstones pulls the donor's tombstones, at a cost that does not depend on how
// many live records this member lacks.
func (s *Session) pullTombstones(ctx context.Context) error {
	puller := s.puller
	if puller.tracker.getState().peers[s.Member].tombstonesPulledAt == s.Status.Digest {
		return nil
	}
	scanTombstones := func(scan scanFunc) scanFunc {
		return func(ctx context.Context, request *replica.ScanRequest) (*replica.ScanReply, error) {
			request.OnlyTombstones = true
			return scan(ctx, request)
		}
	}
	pullPage := func(pageSize int, keys []record.KeyVersion) error {
		missing, err := puller.selectMissing(keys)
		if err == nil {
			_, err = s.fetchKeys(ctx, record.GetKeys(missing), false)
		}
		return errors.Join(err, puller.WaitForCatchUp(ctx, pageSize/listedPerRecord, 0))
	}
	err := listDifferences(ctx, scanTombstones(s.scan), scanTombstones(puller.target.Scan), record.AllVersions, pullPage)
	if errors.Is(err, replica.ErrDiskFull) && !puller.isVoting() {
		return nil // The certifying pass takes marks for the rest.
	}
	if err == nil {
		puller.tracker.update(func(state *trackedState) { state.peers[s.Member].tombstonesPulledAt = s.Status.Digest })
	}
	return err
}

// pullWithoutSpace is PullKeys for at most fetchRecordLimit keys on a full disk. It
// reads the donor's entries first, and fetches only what the store accepts.
func (s *Session) pullWithoutSpace(ctx context.Context, keys []string) (changedCount int, err error) {
	reply, err := s.QueryEntries(ctx, keys...)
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
	if err := s.puller.WaitForCatchUp(ctx, len(refused), 0); err != nil {
		return changedCount, err
	}
	if s.MarksDamage {
		return changedCount, s.puller.target.MarkMissing(ctx, refused)
	}
	repairedCount, err := s.repairFromReserve(ctx, refused)
	return changedCount + repairedCount, err
}

// repairFromReserve stores, as write-backs, those of writes for which this member does
// not count and which no majority holds. Their keys would otherwise become unreadable
// when a holder stops. It returns ErrDiskFull if any of writes remains.
func (s *Session) repairFromReserve(ctx context.Context, writes []record.KeyVersion) (changedCount int, err error) {
	puller := s.puller
	var lost []record.KeyVersion
	var entry replica.LocalEntry
	for _, write := range writes {
		if err := puller.target.Lookup(write.Key, &entry); err != nil {
			return 0, err
		}
		if !entry.IsCountable() {
			lost = append(lost, write)
		}
	}
	keys, err := puller.target.SelectUnderReplicated(ctx, lost)
	if err != nil {
		return 0, err
	}
	changedCount, err = s.fetchKeys(ctx, keys, true)
	if err == nil && len(keys) < len(writes) {
		err = noSpaceError(slices.DeleteFunc(slices.Clone(writes), func(write record.KeyVersion) bool {
			return slices.Contains(keys, write.Key)
		}))
	}
	return changedCount, err
}
