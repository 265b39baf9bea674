package register_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/cluster"
	"plenum/internal/record"
	"plenum/internal/register"
	"plenum/internal/replica"
)

// makeVote returns a vote for the version with that time, or an absent key for 0.
func makeVote(time uint64) *replica.Entry {
	return &replica.Entry{Record: record.Record{Version: record.Version{Time: time}}}
}

func makeTentative(time uint64) *replica.Entry {
	return &replica.Entry{Record: makeVote(time).Record, Tentative: true}
}

func makeDamaged(time uint64) *replica.Entry {
	return &replica.Entry{Record: makeVote(time).Record, Damaged: true}
}

func makeConfirmed(time uint64) *replica.Entry {
	return &replica.Entry{Record: record.Record{Version: record.Version{Time: time}, Tombstone: true}, Confirmed: true}
}

func makeSuspect(time, suspectTime uint64) *replica.Entry {
	return &replica.Entry{Record: makeVote(time).Record, Suspect: record.Version{Time: suspectTime}}
}

// countEntries tallies the entries that are not nil.
func countEntries(memberCount int, entries register.Entries) register.Tally {
	var voters cluster.Set
	for member, entry := range entries {
		if entry != nil {
			voters.Add(member)
		}
	}
	return entries.Count(voters, cluster.NewConfiguration(memberCount))
}

func TestCountSelectsWinnerAndCertainty(t *testing.T) {
	const undecided, needsWriteBack, committed = register.Undecided, register.NeedsWriteBack, register.Committed
	type entries = register.Entries
	for name, test := range map[string]struct {
		memberCount       int
		entries           entries
		expectedCertainty register.Certainty
		expectedTime      uint64
	}{
		"only member":           {1, entries{makeVote(1)}, committed, 1},
		"only member tentative": {1, entries{makeTentative(1)}, needsWriteBack, 1},
		"one of two":            {2, entries{makeVote(1)}, undecided, 1},
		"two of four":           {4, entries{makeVote(1), makeVote(1)}, undecided, 1},
		"tie of four":           {4, entries{makeVote(1), makeVote(2), makeVote(1), makeVote(2)}, needsWriteBack, 2},

		"majority":                    {3, entries{makeVote(1), nil, makeVote(1)}, committed, 1},
		"absent majority":             {3, entries{makeVote(0), makeVote(0)}, committed, 0},
		"divided majority":            {3, entries{makeVote(1), makeVote(2)}, needsWriteBack, 2},
		"majority beside a newer one": {3, entries{makeVote(2), makeVote(1), makeVote(1)}, committed, 1},
		"tentative copy":              {3, entries{makeVote(1), makeTentative(1)}, needsWriteBack, 1},
		"tentative newest":            {3, entries{makeVote(1), makeTentative(2)}, needsWriteBack, 2},
		"partly purged tombstone":     {3, entries{makeVote(0), makeConfirmed(2)}, committed, 2},
		"partly confirmed tombstone":  {5, entries{makeVote(1), makeConfirmed(1), makeVote(0)}, committed, 1},
		"write above a tombstone":     {3, entries{makeVote(2), makeConfirmed(1)}, needsWriteBack, 2},

		"damaged newest":                {3, entries{makeVote(1), makeDamaged(2)}, undecided, 2},
		"damaged older":                 {3, entries{makeVote(2), makeDamaged(1)}, needsWriteBack, 2},
		"damaged copy":                  {3, entries{makeDamaged(1), makeVote(1)}, needsWriteBack, 1},
		"all copies damaged":            {3, entries{makeDamaged(1), makeDamaged(1), makeDamaged(1)}, undecided, 1},
		"majority beside a damaged one": {3, entries{makeDamaged(3), makeVote(1), makeVote(2)}, needsWriteBack, 2},
		"suspect of a newer version":    {3, entries{makeVote(1), makeSuspect(1, 2)}, undecided, 1},
		"suspect of the winner":         {3, entries{makeVote(2), makeSuspect(1, 2)}, needsWriteBack, 2},
	} {
		t.Run(name, func(t *testing.T) {
			tally := countEntries(test.memberCount, test.entries)
			require.Equal(t, test.expectedCertainty, tally.Certainty)
			require.Equal(t, test.expectedTime, tally.Winner.Version.Time)
		})
	}
}

func TestCountDescribesTheOtherEntries(t *testing.T) {
	tally := countEntries(7, register.Entries{
		makeVote(2), makeTentative(2), makeDamaged(2), makeVote(1), makeVote(0), makeSuspect(1, 3),
	})
	require.Equal(t, register.Tally{
		Certainty: register.NeedsWriteBack, Winner: makeVote(2), Highest: record.Version{Time: 3},
		Holders: cluster.NewSet(0, 1), Outdated: cluster.NewSet(3, 4, 5), HasAbsentEntry: true,
	}, tally)

	require.Zero(t, countEntries(3, register.Entries{makeVote(0), makeConfirmed(1)}).Outdated)
	require.Equal(t, register.Tally{}, countEntries(3, register.Entries{}))
}

func TestDamagedVersionIsIrrevocableOnlyOnAMajority(t *testing.T) {
	require.True(t, countEntries(3, register.Entries{makeDamaged(2), makeDamaged(2), makeVote(1)}).IsIrrevocable)
	require.False(t, countEntries(3, register.Entries{makeDamaged(2), makeVote(1)}).IsIrrevocable)
}
