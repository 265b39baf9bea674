package recovery

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/cluster"
	"plenum/internal/record"
	"plenum/internal/replica"
)

const testIncarnation = 4

var testHistory, otherHistory = replica.HistoryID{1}, replica.HistoryID{2}

// diskLetters has one letter for each DiskState, in the order of their values.
const diskLetters = "-VINRS"

// newView returns the view of member 0. disks has one of diskLetters for each member.
func newView(disks string) *View {
	v := &View{Configuration: cluster.NewConfiguration(len(disks)), MaxUnseenRollbacks: DefaultMaxUnseenRollbacks}
	for member, letter := range disks {
		v.Names, v.Known[member] = append(v.Names, fmt.Sprint("node", member)), testIncarnation
		if disk := DiskState(strings.IndexRune(diskLetters, letter)); disk != DiskUnreachable {
			header := replica.Header{Incarnation: testIncarnation, DiskEpoch: record.Epoch{Incarnation: 2}}
			status := &replica.StatusReply{Header: header, Digest: record.Digest{Count: 1}, ProtocolVersion: replica.ProtocolVersion}
			status.Activate(testHistory, replica.HistoryID{})
			v.States[member] = Member{Disk: disk, Status: status}
		}
	}
	return v
}

// vouch puts an assertion for the reachable members into force.
func (v *View) vouch() *View {
	for member := range v.SelectReachable().All() {
		v.Vouched.Members.Add(member)
		v.Vouched.Incarnations[member] = testIncarnation
	}
	return v
}

// acceptLoss is vouch with replica.Assertion.AcceptsLoss.
func (v *View) acceptLoss() *View {
	v.Vouched.AcceptsLoss = true
	return v.vouch()
}

// forEachCluster calls visit with the disks of every cluster of up to five members in
// which member 0 is recovering.
func forEachCluster(visit func(disks string)) {
	var extend func(disks string)
	extend = func(disks string) {
		visit(disks)
		for _, letter := range diskLetters {
			if len(disks) < 5 {
				extend(disks + string(letter))
			}
		}
	}
	for _, letter := range "INRS" {
		extend(string(letter))
	}
}

func TestClassifyDisk(t *testing.T) {
	low, high := record.Epoch{Incarnation: 2, Counter: 1}, record.Epoch{Incarnation: 2, Counter: 2}
	type status = replica.StatusReply
	voting, purged := replica.Header{Voting: true}, status{MinEpochs: record.Epochs{high}}
	sawLow, sawHigh := status{Ancestry: replica.Ancestry{Checkpoints: record.Epochs{low}}}, status{Ancestry: replica.Ancestry{Checkpoints: record.Epochs{high}}}
	for name, test := range map[string]struct {
		status   *status
		known    status
		expected DiskState
	}{
		"no reply":           {nil, status{}, DiskUnreachable},
		"failed store":       {&status{Failed: true}, status{}, DiskUnreachable},
		"voter":              {&status{Header: voting, Checkpoint: high}, sawLow, DiskVoting},
		"rebooted":           {&status{Checkpoint: high}, sawHigh, DiskIntact},
		"new":                {&status{DataLost: true}, status{}, DiskNew},
		"wiped":              {&status{DataLost: true}, sawLow, DiskRolledBack},
		"restored":           {&status{Checkpoint: low}, sawHigh, DiskRolledBack},
		"known to be old":    {&status{RolledBack: true, DataLost: true}, status{}, DiskRolledBack},
		"known to be stale":  {&status{Header: replica.Header{Stale: true}}, status{}, DiskStale},
		"older than a purge": {&status{Header: replica.Header{DiskEpoch: low}}, purged, DiskStale},
		"memory snapshot":    {&status{Header: voting, Checkpoint: low}, sawHigh, DiskStale},
	} {
		require.Equal(t, test.expected, ClassifyDisk(0, test.status, &test.known), name)
	}
}

func TestGossipPassesOnlyAmongVotersOrWithinAQuorum(t *testing.T) {
	for disks, expected := range map[string]cluster.Set{
		"NVVV-": cluster.NewSet(1, 2, 3),
		"NVVI-": 0,
		"NVNNS": cluster.NewSet(1, 2, 3, 4),
		"RVIR-": 0,
		"VVIR-": cluster.NewSet(1),
		"VVVN-": cluster.NewSet(1, 2, 3),
	} {
		require.Equal(t, expected, newView(disks).SelectGossipPeers(), disks)
	}
	require.Equal(t, cluster.NewSet(1, 2), newView("III--").vouch().SelectGossipPeers())
}

func TestJoiningDiskTakesNoGossipFromAResumeQuorum(t *testing.T) {
	v := newView("SIII-")
	v.MaxUnseenRollbacks = 0
	require.True(t, v.HasGossipQuorum())
	v.States[0].Status.Joining = true
	require.False(t, v.HasGossipQuorum())
}
