package repair

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"plenum/internal/ctxtime"
	"plenum/internal/record"
	"plenum/internal/recovery"
)

// Quarantine keeps records outside the store. Package quarantine implements it.
type Quarantine interface {
	// Save makes the first savedCount of records durable, which is at least one. waitForTurn paces its reads.
	Save(
		ctx context.Context, records []record.KeyVersion, waitForTurn func(ctx context.Context, byteCount int64) error,
	) (savedCount int, err error)
	// HasBatches reports whether an operator has yet to remove saved records. It accesses the disk.
	HasBatches() bool
	GetDirectory() string
}

const quarantineBlockerPrefix = "It has records that may be last copies, and cannot save them"

func isQuarantineAdvice(advice recovery.Advice) bool {
	return strings.HasPrefix(advice.Blocker, quarantineBlockerPrefix)
}

// quarantineRecords drops records, each only once the quarantine has it. If that fails, the error is an undecidedError.
func (r *Repairer) quarantineRecords(ctx context.Context, records []record.KeyVersion) error {
	for len(records) > 0 {
		savedCount, err := r.saveToQuarantine(ctx, records)
		if err != nil {
			return err
		}
		if err := r.local.Drop(records[:savedCount]); err != nil {
			return err
		}
		r.tracker.update(func(state *trackedState) { state.counters.RecordsDropped += int64(savedCount) })
		records = records[savedCount:]
	}
	return nil
}

// saveToQuarantine is Quarantine.Save at the rate of a catch-up.
func (r *Repairer) saveToQuarantine(ctx context.Context, records []record.KeyVersion) (savedCount int, err error) {
	quarantine := r.options.Quarantine
	if quarantine == nil {
		return 0, errors.New("records need a quarantine, and Options.Quarantine is nil")
	}
	savedCount, err = quarantine.Save(ctx, records, func(ctx context.Context, byteCount int64) error {
		r.tracker.update(func(state *trackedState) { state.quarantineProgress++ })
		return r.puller.WaitForCatchUp(ctx, 0, byteCount)
	})
	if err != nil {
		return 0, undecidedError{recovery.Advice{
			Blocker: fmt.Sprintf("%s in %s: %v.", quarantineBlockerPrefix, quarantine.GetDirectory(), err),
			NextAction: "Remove that cause; the node retries by itself. For more space, move the subdirectories of the quarantine " +
				"to another disk, or set storage.quarantine_directory and restart the node.",
		}}
	}
	r.options.Logger.Warn("saved records in the quarantine", "count", savedCount, "directory", quarantine.GetDirectory())
	r.tracker.update(func(state *trackedState) {
		state.counters.RecordsQuarantined += int64(savedCount)
		state.quarantineDirectory = quarantine.GetDirectory()
		if isQuarantineAdvice(state.advice) {
			state.recoveryPhase, state.advice = PhaseDropping, recovery.Advice{}
		}
	})
	return savedCount, nil
}

// watchQuarantine keeps Report.QuarantineDirectory current. It reads the disk only at the start, and while that is set.
func (r *Repairer) watchQuarantine(ctx context.Context) {
	quarantine := r.options.Quarantine
	for isFirst := true; quarantine != nil; isFirst = false {
		if before := r.tracker.getState(); isFirst || before.quarantineDirectory != "" {
			directory := ""
			if quarantine.HasBatches() {
				directory = quarantine.GetDirectory()
			}
			r.tracker.update(func(state *trackedState) {
				if state.counters.RecordsQuarantined == before.counters.RecordsQuarantined {
					state.quarantineDirectory = directory
				}
			})
		}
		if ctxtime.Sleep(ctx, r.options.PassInterval) != nil {
			return
		}
	}
}
