package pull

import (
	"context"
	"math"
	"slices"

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
	scanLimit       = 4096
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

// scanFunc reads one page of a member's version index.
type scanFunc func(context.Context, *replica.ScanRequest) (*replica.ScanReply, error)

func (s *Session) scan(ctx context.Context, request *replica.ScanRequest) (*replica.ScanReply, error) {
	reply, err := CallDonor(ctx, s, replica.Replica.Scan, request)
	if err == nil {
		s.countIndexRead()
	}
	return reply, err
}

func (s *Session) countIndexRead() {
	s.puller.tracker.update(func(state *trackedState) { state.indexReadCount++ })
}

// listDifferences pages through span on source in ascending order. It calls
// visit with the size of each page and with its keys, less those that one page
// of filter shows. So visit gets every key that filter lacks, and maybe others.
func listDifferences(
	ctx context.Context, source, filter scanFunc, span record.VersionRange, visit func(pageSize int, keys []record.KeyVersion) error,
) error {
	for span.Start != span.End {
		page, err := source(ctx, &replica.ScanRequest{Range: span, Limit: scanLimit})
		if err != nil {
			return err
		}
		if len(page.Keys) > 0 {
			covered := record.VersionRange{Start: page.Keys[0].Version, End: page.Keys[len(page.Keys)-1].Version.Next()}
			held, err := filter(ctx, &replica.ScanRequest{Range: covered, Limit: scanLimit})
			if err != nil {
				return err
			}
			keys := slices.DeleteFunc(slices.Clone(page.Keys), func(key record.KeyVersion) bool {
				index, found := slices.BinarySearchFunc(held.Keys, key.Version, func(other record.KeyVersion, version record.Version) int {
					return other.Version.Compare(version)
				})
				return found && held.Keys[index].Key == key.Key
			})
			if err := visit(len(page.Keys), keys); err != nil {
				return err
			}
		}
		span.Start = page.End
	}
	return nil
}

// unknownCount is the record count of a range that has not been summarized.
const unknownCount = math.MaxUint64
