package pull

import (
	"context"
	"fmt"
	"slices"

	"plenum/internal/record"
	"plenum/internal/replica"
)

const (
	// Comparing digests is faster than listing one change for each recordsPerListedChange of the donor's records.
	recordsPerListedChange = 8
	// A bulk copy is faster than fetching more than maxMissingChanges by key.
	maxMissingChanges = pendingLimit
)

// PullChanges replaces a certifying pass, if this member holds all that the donor had at covered. Its cost does not depend on
// the number of records. After an error, such as that the donor's log does not continue from there, the caller needs that pass.
func (s *Session) PullChanges(ctx context.Context, covered replica.LogPosition) error {
	var missing []record.KeyVersion
	for listedCount, isAtLogEnd := uint64(0), false; !isAtLogEnd; {
		page, err := s.scan(ctx, &replica.ScanRequest{ChangedSince: covered, Limit: scanLimit})
		if err != nil {
			return err
		}
		pageMissing, err := s.puller.selectMissing(page.Keys)
		if err != nil {
			return err
		}
		missing, listedCount = append(missing, pageMissing...), listedCount+uint64(len(page.Keys))
		if covered, isAtLogEnd = page.LogEnd, page.IsAtLogEnd; covered.IsZero() {
			return fmt.Errorf("member %s does not list its changes", s.puller.cluster.GetName(s.Member))
		} else if len(missing) > maxMissingChanges || !isAtLogEnd && listedCount > s.Status.Digest.Count/recordsPerListedChange {
			return fmt.Errorf("member %s has made over %d changes, of which %d are missing", s.puller.cluster.GetName(s.Member), listedCount, len(missing))
		}
	}
	// The donor may have purged or dropped a record since its change. The fetch then returns nothing, as a pass would find nothing.
	_, err := s.PullKeys(ctx, slices.Compact(slices.Sorted(slices.Values(record.GetKeys(missing)))))
	return err
}

// HasSkippedDamage reports whether the donor may have had a record that it could not supply during the session.
func (s *Session) HasSkippedDamage() bool { return s.Status.DamagedCount > 0 || s.hasSeenDamage.Load() }
