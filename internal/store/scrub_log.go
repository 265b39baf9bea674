package store

import (
	"cmp"
	"context"
	"slices"

	"plenum/internal/record"
	"plenum/internal/store/commitlog"
	"plenum/internal/store/filesystem"
)

// A pass of the scrub ends with the log's frames. It takes the newest segment first, so that new ones cannot prolong it.

// beginLogScrub ends the part of the pass that reads the records.
func (step *scrubStep) beginLogScrub() {
	step.Version = record.MaxVersion
	step.SetLogPosition(step.store.index.GetOverview().Position.Segment, 0)
}

// verifyFrames checks one segment until the step's limit.
func (step *scrubStep) verifyFrames(ctx context.Context) error {
	s := step.store
	number, offset := step.GetLogPosition()
	segments := slices.DeleteFunc(s.log.Segments.List(), func(g commitlog.Segment) bool {
		return g.Number > number || !g.IsListed()
	})
	if len(segments) == 0 {
		step.SetLogPosition(0, 0)
		return nil
	}
	g := segments[len(segments)-1]
	if g.Number < number {
		offset = 0
	}
	end, err := s.log.CheckFrames(g, offset, offset+step.limit-step.PassBytes)
	switch {
	case filesystem.IsTransient(err):
		return err
	case filesystem.IsDamage(err):
		s.options.Logger.Warn("the log is damaged", "error", err)
		if err := s.withMaintenanceSlot(ctx, func() error { return s.replaceDecisions(ctx, g.Number) }); err != nil {
			return err
		}
		end = g.Size
	case err != nil:
		end, step.readError = g.Size, cmp.Or(step.readError, err)
	}
	step.PassBytes += max(0, end-offset)
	if step.SetLogPosition(g.Number, end); end >= g.Size {
		step.SetLogPosition(g.Number-1, 0)
	}
	return ctx.Err()
}

// replaceDecisions makes the store independent of the frames of a segment. The caller holds maintenanceSlot.
func (s *Store) replaceDecisions(ctx context.Context, number uint64) error {
	if g := s.log.Segments.Get(number); !g.IsListed() {
		return nil // It has been compacted.
	}
	if err := s.sealSegment(ctx); err != nil {
		return err
	}
	s.requestRewrite(number)
	if err := s.Flush(ctx); err != nil {
		return err
	}
	return s.saveManifest()
}
