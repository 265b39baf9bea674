package pull

import (
	"context"
	"math"

	"plenum/internal/record"
	"plenum/internal/replica"
)

const (
	// fanOut is the most ranges into which one request splits a range.
	fanOut = 16
	// A differing range is listed instead of split if it has at most leafSize
	// records, or at most denseLeafSize and denseDifference differences.
	leafSize        = 128
	denseLeafSize   = 1024
	denseDifference = 8
	// Isolating one difference by splitting takes about as long as listing keysPerDifference keys.
	keysPerDifference = 1024
)

// comparison describes one version range on the donor and on this member.
type comparison struct {
	span         record.VersionRange
	donor, local record.Digest
}

// action is what a walk does with a range.
type action uint8

const (
	actionSkip  action = iota // Nothing in it is of interest.
	actionSplit               // Compare its parts.
	actionList                // Compare its keys.
	actionCopy                // Fetch it without comparing.
)

// step is an action on one or more adjacent ranges.
type step struct {
	action action
	comparison
}

// compare splits span on the donor into at most split ranges, and summarizes the
// same ranges locally. The donor's digests describe one instant.
func (s *Session) compare(ctx context.Context, span record.VersionRange, split int) ([]comparison, error) {
	remote, err := CallDonor(ctx, s, replica.Replica.Summarize, &replica.SummarizeRequest{Ranges: []record.VersionRange{span}, Split: split})
	if err != nil {
		return nil, err
	}
	s.countIndexRead()
	request := &replica.SummarizeRequest{}
	for _, summary := range remote.Summaries {
		request.Ranges = append(request.Ranges, summary.Range)
	}
	local, err := s.puller.target.Summarize(ctx, request)
	if err != nil {
		return nil, err
	}
	comparisons := make([]comparison, len(remote.Summaries))
	for index, summary := range remote.Summaries {
		comparisons[index] = comparison{span: summary.Range, donor: summary.Digest, local: local.Summaries[index].Digest}
	}
	return comparisons, nil
}

// chooseSplit returns the split for a range of about recordCount records.
func chooseSplit(recordCount uint64) int { return int(min(max(recordCount/(leafSize/2), 2), fanOut)) }

// chooseAction returns actionList or actionSplit for a range that differs. If
// live writes have made it as large as its parent was, splitting might not end.
func (c *comparison) chooseAction(parentCount uint64) action {
	difference := max(c.donor.Count, c.local.Count) - min(c.donor.Count, c.local.Count)
	if c.donor.Count <= leafSize || c.donor.Count >= parentCount || c.donor.Count <= denseLeafSize && difference >= denseDifference {
		return actionList
	}
	return actionSplit
}

// hasDenseSurplus reports whether the donor has so many more records that listing all keys is
// faster than splitting, provided that those records are scattered.
func (c *comparison) hasDenseSurplus() bool {
	return c.donor.Count > c.local.Count && (c.donor.Count-c.local.Count)*keysPerDifference >= c.donor.Count
}

// hasScatteredSurplus reports whether most parts of a full split have a dense surplus, as
// when the donor has missed deletes or overwrites of random old objects. A part that this member nearly lacks is no such sign.
func hasScatteredSurplus(parts []comparison) bool {
	denseCount := 0
	for index := range parts {
		if part := &parts[index]; part.hasDenseSurplus() && part.local.Count > part.donor.Count/bulkOverlap {
			denseCount++
		}
	}
	return denseCount > fanOut/2
}

// planSteps assigns an action to each range, and merges adjacent ranges with
// the same action unless that is actionSplit.
func planSteps(comparisons []comparison, choose func(*comparison) action) []step {
	var steps []step
	for _, next := range comparisons {
		action := choose(&next)
		if last := len(steps) - 1; last >= 0 && steps[last].action == action && action != actionSplit {
			merged := &steps[last]
			merged.span.End, merged.donor, merged.local = next.span.End, merged.donor.Add(next.donor), merged.local.Add(next.local)
			continue
		}
		steps = append(steps, step{action, next})
	}
	return steps
}

// unknownCount is the record count of a range that has not been summarized.
const unknownCount = math.MaxUint64
