package repair

import (
	"context"
	"errors"
	"slices"

	"plenum/internal/cluster"
	"plenum/internal/ctxtime"
	"plenum/internal/pull"
	"plenum/internal/record"
	"plenum/internal/recovery"
	"plenum/internal/replica"
)

// A stale disk with more than pullFirstThreshold records pulls before its drop
// pass, which then need not ask about the records that were overwritten.
const pullFirstThreshold = 10_000

// undecidedError ends a drop pass at a record that it may neither keep nor drop.
type undecidedError struct{ recovery.Advice }

func (e undecidedError) Error() string { return e.Blocker }

// clearStale makes a drop pass, and raises the disk epoch to the minimum that this
// member had in view, before that pass.
func (c *recoveryRun) clearStale(ctx context.Context, view *recovery.View) error {
	clear(c.Syncs[:])
	if donors, isUnneeded := view.PlanDropPass(); !isUnneeded {
		var err error = undecidedError{view.Advise()}
		if len(donors) > 0 {
			// A donor that fails is not the first choice in the next attempt.
			err = c.makeDropPass(ctx, view, c.puller.SortSlowLast(donors)[c.dropAttempts%len(donors)])
			c.dropAttempts++
		}
		if undecided, ok := errors.AsType[undecidedError](err); ok {
			c.setAdvice(undecided.Advice)
			return ctxtime.Sleep(ctx, c.options.StatusInterval)
		}
		if err != nil {
			return err
		}
	}
	epoch := view.States[view.Self].Status.MinEpochs[view.Self]
	c.options.Logger.Info("stale disk cleared", "epoch", epoch)
	return c.local.ClearStale(epoch)
}

func (c *recoveryRun) makeDropPass(ctx context.Context, view *recovery.View, member int) error {
	donor, err := c.openDonor(ctx, member, view.States[member])
	if err != nil {
		return err
	}
	if donor.IsStale() {
		return pull.ErrDonorChanged
	}
	// The advice must stay while this pass only finds the same undecided record again.
	if (c.dropAttempts == 0 || view.CanDropRecords()) && !isQuarantineAdvice(c.tracker.getState().advice) {
		c.setPhase(PhaseDropping)
	}
	// A pull must not replace a record that has yet to be quarantined.
	mayPull := !view.States[view.Self].Status.Joining
	if mayPull && view.States[view.Self].Status.Digest.Count > pullFirstThreshold {
		// The pull only saves queries, and on a full disk only the drop makes room for it.
		c.logFailure(ctx, "the pull before a drop pass failed", c.pullOnce(ctx, donor))
	}
	if err := c.dropSurplus(ctx, donor); err != nil {
		return err
	}
	// A suspect mark is in no digest. One that outlived its purge would save that record on the next stale disk.
	return forEachDamagePage(ctx, c.local.ListDamage, func(marked []record.KeyVersion) error { return c.dropRecords(ctx, marked) })
}

// dropSurplus applies recovery.View.ClassifyRecord to each local record that donor lacks.
func (r *Repairer) dropSurplus(ctx context.Context, donor *pull.Session) error {
	var candidates []record.KeyVersion
	flush := func() error {
		for batch := range slices.Chunk(candidates, surveyBatchSize) {
			if err := r.dropRecords(ctx, batch); err != nil {
				return err
			}
		}
		candidates = nil
		return nil
	}
	err := donor.ListSurplus(ctx, func(keys []record.KeyVersion) error {
		if candidates = append(candidates, keys...); len(candidates) < surveyBatchSize {
			return nil
		}
		return flush()
	})
	if err != nil {
		return err
	}
	return flush()
}

// dropRecords replaces the overwritten candidates and drops the deleted ones. Only a pull
// shows whether an overwrite is intact, and each round can find one more copy damaged.
func (r *Repairer) dropRecords(ctx context.Context, candidates []record.KeyVersion) error {
	for round := 0; len(candidates) > 0; round++ {
		// On a full disk, only the drop makes room for the overwrite.
		overwritten, err := r.classifyRecords(ctx, candidates, round < r.cluster.Size() && !r.puller.IsDiskFull(ctx))
		if err != nil {
			return err
		}
		candidates = nil
		for member, records := range overwritten {
			remaining, err := r.pullOverwrites(ctx, member, records)
			if err != nil {
				return err
			}
			candidates = append(candidates, remaining...)
		}
	}
	return nil
}

// pullOverwrites pulls the keys of records from member, and returns the records that are still current.
func (r *Repairer) pullOverwrites(ctx context.Context, member int, records []record.KeyVersion) (remaining []record.KeyVersion, err error) {
	if len(records) == 0 {
		return nil, nil
	}
	donor, err := r.puller.OpenSession(ctx, member)
	if err != nil {
		return nil, err
	}
	keys := record.GetKeys(records)
	if _, err := donor.PullKeys(ctx, keys); err != nil && !errors.Is(err, replica.ErrDiskFull) {
		return nil, err
	}
	err = r.local.LookupAll(keys, func(index int, entry *replica.LocalEntry) {
		if entry.Version == records[index].Version {
			remaining = append(remaining, records[index])
		}
	})
	return remaining, err
}

// findOverwrite is FindOverwrite for the key at index, and prefers the peers outside slow.
func (s *survey) findOverwrite(version record.Version, index int, slow cluster.Set) (member int, found bool) {
	fastEntries := s.entries[index]
	for member := range slow.All() {
		fastEntries[member] = &replica.Entry{}
	}
	if member, found = s.FindOverwrite(version, &fastEntries); found {
		return member, true
	}
	return s.FindOverwrite(version, &s.entries[index])
}

// classifyRecords drops the candidates with recovery.RecordDrop. If mayPull is set, it instead returns
// those with an overwrite, under the index of a peer that has it.
func (r *Repairer) classifyRecords(
	ctx context.Context, candidates []record.KeyVersion, mayPull bool,
) (overwritten [record.MaxMembers][]record.KeyVersion, err error) {
	if err := r.puller.WaitForCatchUp(ctx, len(candidates), 0); err != nil {
		return overwritten, err
	}
	peers, err := r.queryPeerEntries(ctx, candidates)
	if err != nil {
		return overwritten, err
	}
	var unheld, undecided []record.KeyVersion
	slow := r.puller.SelectSlowPeers()
	for index, candidate := range candidates {
		var local replica.LocalEntry
		if err := r.local.Lookup(candidate.Key, &local); err != nil {
			return overwritten, err
		}
		isMark := local.Suspect == candidate.Version
		if isMark {
			local.Entry = replica.Entry{Record: record.Record{Version: local.Suspect}}
		} else if local.Version != candidate.Version {
			continue
		}
		switch peers.ClassifyRecord(&local.Entry, &peers.entries[index]) {
		case recovery.RecordDrop:
			if member, found := peers.findOverwrite(candidate.Version, index, slow); found && mayPull && !isMark {
				overwritten[member] = append(overwritten[member], candidate)
			} else {
				unheld = append(unheld, candidate)
			}
		case recovery.RecordQuarantine:
			undecided = append(undecided, candidate)
		case recovery.RecordWait:
			return overwritten, undecidedError{peers.Advise()}
		}
	}
	if err := r.quarantineRecords(ctx, undecided); err != nil || len(unheld) == 0 {
		return overwritten, err
	}
	if err := r.local.Drop(unheld); err != nil {
		return overwritten, err
	}
	r.tracker.update(func(state *trackedState) { state.counters.RecordsDropped += int64(len(unheld)) })
	return overwritten, nil
}
