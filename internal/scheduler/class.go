package scheduler

import "cmp"

// Class is a kind of work that yields to tile reads.
type Class uint8

// The classes. Clients wait for the first three.
const (
	ClassScan       Class = iota // Uploads and downloads of content that is stored in blobs.
	ClassListing                 // Records are the keys read.
	ClassMassDelete              // Deletes of many keys at once, expiry and sweeps.
	ClassCollection              // Tombstone collection.
	ClassCompaction              // Moving and freeing stored data.
	ClassScrub                   // Verifying stored data.
	ClassCatchUp                 // Anti-entropy, recovery and damage repair, pulled or donated.
	ClassCount
)

// MinMassDeleteKeys is the key count from which a delete belongs to ClassMassDelete.
const MinMassDeleteKeys = 32

func (c Class) String() string {
	return [ClassCount]string{"scan", "listing", "mass_delete", "collection", "compaction", "scrub", "catch_up"}[c]
}

// Cost is the size of one step of work.
type Cost struct {
	Records int
	Bytes   int64
}

// Rate is an amount of work per second. A zero field is no limit.
type Rate struct {
	Records, Bytes int64
}

// getSeconds returns how long cost takes at r.
func (r Rate) getSeconds(cost Cost) (seconds float64) {
	if r.Records > 0 {
		seconds = float64(cost.Records) / float64(r.Records)
	}
	if r.Bytes > 0 {
		seconds = max(seconds, float64(cost.Bytes)/float64(r.Bytes))
	}
	return seconds
}

// Limits bound the rate of a class. It may always use Floor, and never exceeds Ceiling.
type Limits struct{ Floor, Ceiling Rate }

// defaultLimits keep the floor of collection above that of deletes, so that tombstones do not accumulate at any speed.
// The first four floors are for the work that one node coordinates, so a cluster may do that for each member.
// The scrub's ceiling reads 60 TB in two weeks.
var defaultLimits = [ClassCount]Limits{
	ClassScan:       {Floor: Rate{Bytes: 8 << 20}},
	ClassListing:    {Floor: Rate{Records: 10_000}},
	ClassMassDelete: {Floor: Rate{Records: 1500}},
	ClassCollection: {Floor: Rate{Records: 3000}},
	ClassCompaction: {Floor: Rate{Records: 25_000, Bytes: 32 << 20}},
	ClassScrub:      {Floor: Rate{Bytes: 25_000_000}, Ceiling: Rate{Bytes: 50_000_000}},
	ClassCatchUp:    {Floor: Rate{Records: 25_000, Bytes: 32 << 20}, Ceiling: Rate{Records: 500_000, Bytes: 4 << 30}},
}

// withDefaults fills the zero fields of l.
func (l Limits) withDefaults(defaults Limits) Limits {
	l.Floor.Records, l.Ceiling.Records = fillBounds(l.Floor.Records, l.Ceiling.Records, defaults.Floor.Records, defaults.Ceiling.Records)
	l.Floor.Bytes, l.Ceiling.Bytes = fillBounds(l.Floor.Bytes, l.Ceiling.Bytes, defaults.Floor.Bytes, defaults.Ceiling.Bytes)
	return l
}

// fillBounds replaces a zero floor or ceiling by the value nearest to its default that keeps floor <= ceiling.
func fillBounds(floor, ceiling, defaultFloor, defaultCeiling int64) (_, _ int64) {
	if ceiling == 0 && defaultCeiling > 0 {
		ceiling = max(defaultCeiling, floor)
	}
	return cmp.Or(floor, min(defaultFloor, cmp.Or(ceiling, defaultFloor))), ceiling
}
