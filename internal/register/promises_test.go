package register_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/record"
	"plenum/internal/register"
	"plenum/internal/replica"
)

const key = "o/key"

func makeWrite(time uint64) record.KeyVersion {
	return record.KeyVersion{Key: key, Version: makeVersion(time, ownMember)}
}

// Each case sets a bound of time 20, and then tests the versions around it.
func TestPromisesBoundProposalsAndVotes(t *testing.T) {
	propose := func(key string, mode replica.QueryMode, times ...uint64) func(*register.Promises) {
		return func(promises *register.Promises) {
			for _, time := range times {
				promises.Propose(key, mode, makeVersion(time, ownMember))
			}
		}
	}
	raiseBounds := func(promises *register.Promises) {
		promises.RaiseAll(20)
		promises.RaiseAll(10)
	}
	for name, test := range map[string]struct {
		setBound         func(*register.Promises)
		allowsLowerVotes bool
	}{
		"proposal":            {propose(key, replica.ModePropose, 20), true},
		"lower proposal":      {propose(key, replica.ModePropose, 20, 10), true},
		"prepare":             {propose(key, replica.ModePrepare, 20), false},
		"lower prepare":       {propose(key, replica.ModePrepare, 20, 10), false},
		"prepare in the slot": {propose("o/other", replica.ModePrepare, 20), true},
		"mark":                {raiseBounds, false},
	} {
		t.Run(name, func(t *testing.T) {
			promises := register.NewPromises(1)
			test.setBound(promises)
			require.Equal(t, test.allowsLowerVotes, promises.Allows(makeWrite(19), 0))
			require.True(t, promises.Allows(makeWrite(20), 0))
			for _, time := range []uint64{19, 20, 21} {
				isBelowFloor, _ := promises.Propose(key, replica.ModePropose, makeWrite(time).Version)
				require.Equal(t, time < 20, isBelowFloor, "time %d", time)
			}
		})
	}
}

func TestPrepareBelowTheFloorIsPromised(t *testing.T) {
	promises := register.NewPromises(1)
	promises.Propose(key, replica.ModePropose, makeWrite(30).Version)
	isBelowFloor, _ := promises.Propose(key, replica.ModePrepare, makeWrite(20).Version)
	require.True(t, isBelowFloor)
	require.False(t, promises.Allows(makeWrite(19), 0))
	require.True(t, promises.Allows(makeWrite(20), 0))
}

func TestProposeReturnsTheLastGroupThatMayHaveVoted(t *testing.T) {
	promises := register.NewPromises(1)
	promises.Allows(makeWrite(10), 7)
	promises.Allows(makeWrite(10), 0)
	_, lastGroup := promises.Propose(key, replica.ModePrepare, makeWrite(20).Version)
	require.Equal(t, uint64(7), lastGroup)
}

func TestForbiddenVersionIsAVoteOnlyIfHeldAsOne(t *testing.T) {
	version := makeVote(2).Version
	for name, test := range map[string]struct {
		current  *replica.Entry
		expected bool
	}{
		"absent": {makeVote(0), false}, "older": {makeVote(1), false}, "newer": {makeVote(3), false},
		"tentative": {makeTentative(2), false}, "vote": {makeVote(2), true},
	} {
		require.Equal(t, test.expected, register.IsVote(test.current, version, false), name)
		require.True(t, register.IsVote(test.current, version, true), name)
	}
}

func TestPromiseOutlivesItsOwnershipOfTheSlot(t *testing.T) {
	promises := register.NewPromises(1)
	promises.Propose(key, replica.ModePrepare, makeWrite(20).Version)
	for _, time := range []uint64{10, 30, 40} {
		promises.Propose("o/contended", replica.ModePrepare, makeWrite(time).Version)
		require.False(t, promises.Allows(makeWrite(19), 0))
		require.True(t, promises.Allows(makeWrite(20), 0), "another key's promise of time %d applies", time)
	}
	promises.Propose(key, replica.ModePrepare, makeWrite(5).Version)
	require.False(t, promises.Allows(makeWrite(19), 0))
	require.False(t, promises.Allows(record.KeyVersion{Key: "o/contended", Version: makeWrite(39).Version}, 0))
}
