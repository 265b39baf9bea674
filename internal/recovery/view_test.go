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

// diskLetters has one letter for each DiskState, in the order of their values.
const diskLetters = "-VINRS"

// newView returns the view of member 0. disks has one of diskLetters for each member.
func newView(disks string) *View {
	v := &View{Configuration: cluster.NewConfiguration(len(disks))}
	for member, letter := range disks {
		v.Names, v.Known[member] = append(v.Names, fmt.Sprint("node", member)), testIncarnation
		if disk := DiskState(strings.IndexRune(diskLetters, letter)); disk != DiskUnreachable {
			header := replica.Header{Incarnation: testIncarnation, DiskEpoch: record.Epoch{Incarnation: 2}}
			status := &replica.StatusReply{Header: header, Digest: record.Digest{Count: 1}}
			v.States[member] = Member{Disk: disk, Status: status}
		}
	}
	return v
}

// vouch puts an assertion for the reachable members into force.
func (v *View) vouch() *View {
	for member := range v.SelectReachable().All() {
		v.Vouched[member] = testIncarnation
	}
	return v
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
	sawLow, sawHigh := status{Checkpoints: record.Epochs{low}}, status{Checkpoints: record.Epochs{high}}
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
