package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/record"
	"plenum/internal/replica"
)

var forkStart, afterForkStart = record.Epoch{Incarnation: 2, Counter: 5}, record.Epoch{Incarnation: 2, Counter: 6}

// newStatus returns a status in the history id that knows checkpoint of member 1, and forks.
func newStatus(id replica.HistoryID, checkpoint record.Epoch, forks ...replica.Fork) *replica.StatusReply {
	status := &replica.StatusReply{ProtocolVersion: replica.ProtocolVersion}
	if !id.IsZero() {
		status.Activate(id, replica.HistoryID{})
	}
	status.Checkpoints[1] = checkpoint
	for _, fork := range forks {
		status.Forks = status.Forks.With(fork)
	}
	return status
}

func newLegacyStatus(checkpoint record.Epoch, change func(*replica.LegacyGossip)) *replica.StatusReply {
	status := newStatus(replica.HistoryID{}, checkpoint)
	status.Checkpoint, status.Legacy = checkpoint, &replica.LegacyGossip{}
	change(status.Legacy)
	return status
}

func TestFindConflict(t *testing.T) {
	pending, final := replica.Fork{ID: 7, Member: 1, Start: forkStart}, replica.Fork{ID: 7, Member: 1, Start: forkStart, IsFinal: true}
	forked, empty := newStatus(testHistory, record.Epoch{Incarnation: 4}, final), newStatus(replica.HistoryID{}, record.Epoch{})
	withProposal := func(status *replica.StatusReply) *replica.StatusReply {
		status.History.Pending[2] = replica.PendingHistory{Round: 1, ID: testHistory}
		return status
	}
	keep := func(*replica.LegacyGossip) {}
	legacyForked := newLegacyStatus(record.Epoch{Incarnation: 4}, func(legacy *replica.LegacyGossip) {
		legacy.Forks.Add(1, replica.LegacyFork{Checkpoint: forkStart, Incarnation: 4})
		legacy.UpgradeIDs[1] = 3
	})
	for name, test := range map[string]struct {
		first, second *replica.StatusReply
		expected      Conflict
	}{
		"empty disk":                {forked, empty, ""},
		"other history":             {forked, newStatus(otherHistory, forkStart), ConflictHistory},
		"from before the upgrade":   {forked, newLegacyStatus(forkStart, keep), ConflictHistory},
		"earlier release":           {forked, &replica.StatusReply{}, ConflictRelease},
		"other disk before":         {forked, &replica.StatusReply{ProtocolVersion: replica.ProtocolVersion, ContradictsWitness: true}, ConflictWitness},
		"from before the fork":      {forked, newStatus(testHistory, forkStart), ""},
		"other continuation":        {forked, newStatus(testHistory, afterForkStart), ConflictFork},
		"has the fork as pending":   {forked, newStatus(testHistory, record.Epoch{Incarnation: 6}, pending), ""},
		"fork never became final":   {newStatus(testHistory, forkStart, pending), newStatus(testHistory, afterForkStart), ""},
		"has the history pending":   {forked, withProposal(newStatus(otherHistory, forkStart, replica.Fork{ID: 9, IsFinal: true})), ""},
		"has forked since proposal": {forked, withProposal(newStatus(otherHistory, forkStart, replica.Fork{ID: 9, Round: 1, IsFinal: true})), ConflictHistory},

		"upgrade: old copy":       {legacyForked, newLegacyStatus(forkStart, keep), ""},
		"upgrade: discarded disk": {legacyForked, newLegacyStatus(afterForkStart, keep), ConflictFork},
		"upgrade: saw a discarded state": {
			legacyForked, newLegacyStatus(forkStart, func(legacy *replica.LegacyGossip) { legacy.Progress[1] = afterForkStart }), ConflictFork,
		},
		"upgrade: migrated twice": {
			legacyForked, newLegacyStatus(forkStart, func(legacy *replica.LegacyGossip) { legacy.UpgradeIDs[1] = 5 }), ConflictUpgrade,
		},
	} {
		require.Equal(t, test.expected, FindConflict(0, test.first, 1, test.second), name)
		require.Equal(t, test.expected, FindConflict(1, test.second, 0, test.first), name)
	}
}

// Each letter is a peer: an empty disk (.), or one from history a or b, in upper case if it votes.
func TestMutualConflictsExcludeTheWeakerSide(t *testing.T) {
	for peers, expected := range map[string]string{"aa.": "...", "ab.": "xx.", "abb.": "x...", "Abbb": ".xxx", "ABBb": "x..."} {
		var statuses [record.MaxMembers]*replica.StatusReply
		for member, letter := range peers {
			statuses[member] = newStatus(map[rune]replica.HistoryID{'a': testHistory, 'A': testHistory, 'b': otherHistory, 'B': otherHistory}[letter], record.Epoch{})
			statuses[member].Voting = letter == 'A' || letter == 'B'
		}
		excluded := FindMutualConflicts(&statuses, true)
		for member := range peers {
			require.Equal(t, expected[member] == 'x', excluded[member] != "", "peer %d of %s", member, peers)
		}
		require.Zero(t, FindMutualConflicts(&statuses, false), peers)
	}
}

// Members 0 and 1 each store their own proposal, send it to the other one, and activate it if that has stored it. This tries every order of those steps.
func TestAtMostOneOfTwoProposalsIsActivated(t *testing.T) {
	const stepCount = 3
	ids := [2]replica.HistoryID{{3}, {4}}
	var explore func(states [2]State, steps [2]int)
	explore = func(states [2]State, steps [2]int) {
		require.Empty(t, FindAncestryConflict(states[0].Gossip.Ancestry, states[1].Gossip.Ancestry), "after steps %v", steps)
		for member := range states {
			next, nextSteps := states, steps
			own, other := &next[member], &next[1-member]
			switch nextSteps[member]++; steps[member] {
			case 0:
				own.Gossip.History.Pending[member] = replica.PendingHistory{Round: own.Gossip.History.GetRound() + 1, ID: ids[member]}
			case 1:
				if other.MergeGossip(1-member, &own.Gossip, true) != nil || !other.Gossip.IsPending(ids[member]) {
					nextSteps[member] = stepCount
				}
			case 2:
				_ = own.ActivateHistory(member, ids[member], true) // The later proposal prevents it.
			default:
				continue
			}
			explore(next, nextSteps)
		}
	}
	state := State{Gossip: *newStatus(testHistory, forkStart).GetGossip()}
	explore([2]State{state, state}, [2]int{})
}

func TestJoinRefusesTheDiskOnWhichTheHistoryBegan(t *testing.T) {
	state := State{Incarnation: 8, RolledBack: true, IndexRebuilt: true}
	require.NoError(t, state.JoinHistory(1, otherHistory))
	require.True(t, state.IsStale(record.Epoch{}))
	state.ResetHistory(1, testHistory, nil)
	require.False(t, state.HasLostData(1, record.Epoch{}))
	require.ErrorContains(t, state.JoinHistory(1, testHistory), "began on this disk")
	require.Error(t, state.JoinHistory(1, replica.HistoryID{}))
	state.Gossip.Checkpoints[0] = forkStart
	require.NoError(t, state.JoinHistory(1, testHistory))
}
