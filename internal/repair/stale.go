package repair

import (
	"context"
	"errors"
	"slices"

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
			err = c.makeDropPass(ctx, view, donors[c.dropAttempts%len(donors)])
			c.dropAttempts++
		}
		if undecided, ok := errors.AsType[undecidedError](err); ok {
			c.setAdvice(undecided.Advice)
			return sleep(ctx, c.options.StatusInterval)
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
	if donor.isStale() {
		return errDonorChanged
	}
	// The advice must stay while this pass only finds the same undecided record again.
	if c.dropAttempts == 0 || view.CanDropRecords() {
		c.setPhase(PhaseDropping)
	}
	// Until the operator vouches, a pull must not replace the records that an export of a discarded history needs.
	mayPull := view.CanDropRecords() || !view.SelectAbandoned().Contains(view.Self)
	if mayPull && view.States[view.Self].Status.Digest.Count > pullFirstThreshold {
		// The pull only saves queries, and on a full disk only the drop makes room for it.
		c.logFailure(ctx, "the pull before a drop pass failed", c.pullOnce(ctx, donor))
	}
	drop := &dropPass{session: donor}
	if err := drop.walk(ctx, record.AllVersions, unknownCount); err != nil {
		return err
	}
	if err := drop.flush(ctx); err != nil {
		return err
	}
	// A suspect mark is in no digest. One that outlived its purge would save that record on the next stale disk.
	return forEachDamagePage(ctx, c.local.ListDamage, func(marked []record.KeyVersion) error { return c.dropRecords(ctx, marked) })
}

// dropPass applies recovery.View.JudgeRecord to each local record that the donor lacks.
type dropPass struct {
	*session
	// candidates are local records that the donor may lack.
	candidates []record.KeyVersion
}

func (d *dropPass) walk(ctx context.Context, span record.VersionRange, recordCount uint64) error {
	comparisons, err := d.compare(ctx, span, chooseSplit(recordCount))
	if err != nil {
		return err
	}
	steps := planSteps(comparisons, func(c *comparison) action {
		if c.donor == c.local || c.local.Count == 0 {
			return actionSkip
		}
		return c.chooseAction(recordCount)
	})
	for _, step := range slices.Backward(steps) {
		switch step.action {
		case actionList:
			err = listDifferences(ctx, d.repairer.local.Scan, d.scan, step.span, func(_ int, keys []record.KeyVersion) error {
				if d.candidates = append(d.candidates, keys...); len(d.candidates) < surveyBatchSize {
					return nil
				}
				return d.flush(ctx)
			})
		case actionSplit:
			err = d.walk(ctx, step.span, step.donor.Count)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// flush decides about the candidates.
func (d *dropPass) flush(ctx context.Context) error {
	for batch := range slices.Chunk(d.candidates, surveyBatchSize) {
		if err := d.repairer.dropRecords(ctx, batch); err != nil {
			return err
		}
	}
	d.candidates = nil
	return nil
}

func (r *Repairer) dropRecords(ctx context.Context, candidates []record.KeyVersion) error {
	if err := r.waitForCatchUp(ctx, len(candidates), 0); err != nil {
		return err
	}
	peers, err := r.queryPeerEntries(ctx, candidates)
	if err != nil {
		return err
	}
	var unheld []record.KeyVersion
	for index, candidate := range candidates {
		var local replica.LocalEntry
		if err := r.local.Lookup(candidate.Key, &local); err != nil {
			return err
		}
		if local.Suspect == candidate.Version {
			local.Entry = replica.Entry{Record: record.Record{Version: local.Suspect}}
		} else if local.Version != candidate.Version {
			continue
		}
		switch peers.JudgeRecord(&local.Entry, &peers.entries[index]) {
		case recovery.VerdictDrop:
			unheld = append(unheld, candidate)
		case recovery.VerdictWait:
			return undecidedError{peers.Advise()}
		}
	}
	if len(unheld) == 0 {
		return nil
	}
	if err := r.local.Drop(unheld); err != nil {
		return err
	}
	r.tracker.update(func(state *trackedState) { state.counters.RecordsDropped += int64(len(unheld)) })
	return nil
}
