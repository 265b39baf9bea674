package admin

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"plenum/internal/peer"
	"plenum/internal/record"
	"plenum/internal/repair"
	"plenum/internal/replica"
	"plenum/internal/testcluster"
)

// In the worst case, a write is on a bare majority that includes every node with a fault.
func TestVerdictAllowsNoFailureThatCouldTakeTheLastCopy(t *testing.T) {
	faults := map[string]func([]NodeStatus){
		"unreachable": setUnreachable,
		"lost bodies": setBodiesLost,
		"damaged":     func(n []NodeStatus) { n[0].DamagedCount = 1 },
		"rebooted":    func(n []NodeStatus) { n[0].State = StateRecovering },
		"emptied":     func(n []NodeStatus) { n[0].State, n[0].DiskIncomplete = StateRecovering, true },
	}
	for firstName, setFirst := range faults {
		for otherName, setOther := range faults {
			for faultCount := 1; faultCount <= 6; faultCount++ {
				status := newStatus(func(n []NodeStatus) {
					setFirst(n[1:2])
					for index := 2; index <= faultCount; index++ {
						setOther(n[index : index+1])
					}
				})
				name := fmt.Sprintf("1 %s and %d %s", firstName, faultCount-1, otherName)
				require.Equal(t, max(status.Majority-faultCount-1, 0), max(status.FailureTolerance, 0), name)
				require.Equal(t, status.FailureTolerance > 0, strings.Contains(status.Tolerance, "can fail"), name)
				require.Contains(t, status.Safety, "Do not erase", name)
			}
		}
	}
}

func TestDamageDoesNotHideAnEmptiedDisk(t *testing.T) {
	status := newStatus(func(n []NodeStatus) { n[1].State, n[1].DiskIncomplete, n[2].DamagedCount = StateRecovering, true, 1 })
	require.Regexp(t, "^Fewer copies: .* only 2 of 7 disks", status.Safety)
}

func TestStalledDiskLowersTheFailureTolerance(t *testing.T) {
	for _, test := range []struct {
		jobs []string
		// tolerance is expected with seven voters, and headline with four.
		tolerance int
		headline  string
	}{
		{[]string{"log commit"}, 2, "Unavailable"},
		{[]string{"body writes in /a", "body writes in /b"}, 2, "Unavailable"},
		{[]string{"body writes in /a"}, 2, "Degraded"},
		{[]string{"index lookups"}, 2, "Degraded"},
		{[]string{"body reads"}, 2, "Degraded"},
		{[]string{"segment compaction"}, 3, "Degraded"},
	} {
		setStalls := func(n []NodeStatus) {
			setBodyDisks(&n[1], BodyDisk{State: replica.DiskFull})
			for _, job := range test.jobs {
				n[1].Repair.Stalls = append(n[1].Repair.Stalls, repair.Stall{Job: job, Seconds: 10})
			}
		}
		status := newStatus(setStalls)
		require.Equal(t, test.tolerance, status.FailureTolerance, test.jobs)
		require.Contains(t, status.Tolerance, fmt.Sprint(test.tolerance, " more nodes can fail without stopping requests"), test.jobs)
		status = newStatus(func(n []NodeStatus) { setStalls(n); setUnreachable(n[4:]) })
		require.Regexp(t, "^"+test.headline, status.Headline, test.jobs)
		require.Equal(t, test.headline == "Unavailable", status.hasCondition("no_majority"), test.jobs)
		require.Regexp(t, "^None", status.Tolerance, test.jobs)
	}
}

func TestNodeIsNotReadyWhileItsMajorityNeedsAHungDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.New(t, testcluster.Options{Size: 3})
		observer, hung := cluster.Nodes[0], cluster.Nodes[1]
		m := newMonitor(Options{
			Traffic: NewTraffic(),
			Cluster: observer.GetView(), Coordinator: observer.GetCoordinator(), Repairer: observer.GetRepairer(),
			GetPeerStats: func() []peer.Stats { return make([]peer.Stats, len(cluster.Nodes)) },
		})
		requireState := func(isReady bool, tolerance int) {
			t.Helper()
			time.Sleep(15 * time.Second)
			status := m.poll()
			require.Equal(t, []any{isReady, isReady, tolerance}, []any{status.Ready, (&Server{monitor: m}).IsReady(), status.FailureTolerance})
		}
		requireState(true, 1)
		hang, resume := context.WithCancel(t.Context())
		defer resume()
		hung.SetDiskHook(func(operation errorfs.Op) error {
			if testcluster.IsLogSync(operation) {
				<-hang.Done()
			}
			return nil
		})
		var item replica.Item
		item.Key, item.Version, item.Committed = "o", record.Version{Time: uint64(time.Now().UnixMicro()), Writer: 1}, true
		go func() {
			_, _ = hung.GetStore().Apply(t.Context(), &replica.ApplyRequest{Origin: hung.GetView().CaptureOrigin(), Items: []replica.Item{item}})
		}()
		requireState(true, 0)
		cluster.Nodes[2].Kill()
		requireState(false, -1)
		resume()
		requireState(true, 0)
	})
}

func TestRestartedNodeIsBehindBeforeItReachesAllPeers(t *testing.T) {
	status := newStatus(func(n []NodeStatus) { setRestarted(&n[0], 1); n[0].Digest = "old"; setUnreachable(n[4:]) })
	require.Contains(t, formatConditions(status), "catching_up:n0")
}
