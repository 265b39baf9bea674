package pull

import (
	"context"
	"slices"

	"plenum/internal/record"
)

// ListSurplus calls visit with each record of the target that the donor lacks, and maybe with others.
func (s *Session) ListSurplus(ctx context.Context, visit func([]record.KeyVersion) error) error {
	return s.walkSurplus(ctx, record.AllVersions, unknownCount, visit)
}

func (s *Session) walkSurplus(ctx context.Context, span record.VersionRange, recordCount uint64, visit func([]record.KeyVersion) error) error {
	comparisons, err := s.compare(ctx, span, chooseSplit(recordCount))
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
			err = listDifferences(ctx, s.puller.target.Scan, s.scan, step.span, func(_ int, keys []record.KeyVersion) error { return visit(keys) })
		case actionSplit:
			err = s.walkSurplus(ctx, step.span, step.donor.Count, visit)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
