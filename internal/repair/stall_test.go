package repair_test

import (
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"plenum/internal/record"
	"plenum/internal/repair"
	"plenum/internal/testcluster"
)

// waitForStall returns the stall of job once member 0 reports it.
func (h *harness) waitForStall(job string) repair.Stall {
	h.t.Helper()
	for range 300 {
		stalls := h.getReport(0).Stalls
		if index := slices.IndexFunc(stalls, func(stall repair.Stall) bool { return stall.Job == job }); index >= 0 {
			return stalls[index]
		}
		time.Sleep(time.Second)
	}
	require.FailNow(h.t, "no stall of "+job, "member 0 reports %v", h.getReport(0).Stalls)
	return repair.Stall{}
}

func (h *harness) waitUntilNoStall() {
	h.WaitUntil("no job is stalled", func() bool { return len(h.getReport(0).Stalls) == 0 })
}

func TestHealthyClusterReportsNoStall(t *testing.T) {
	runCluster(t, testcluster.Options{Size: 3, ConfigureScheduler: limitRecordRate}, func(t *testing.T, h *harness) {
		h.Nodes[0].LosePower()
		items := h.newItems(0, 150_000, 1) // The recovery takes longer than a stall's timeout.
		h.write(h.getMembers(0), items...)
		h.Nodes[0].Start()
		for second := range 400 {
			if second >= 100 {
				h.write(h.getMembers(), h.newTombstones(items[second])...)
			}
			time.Sleep(time.Second)
			for member := range h.Nodes {
				require.Empty(t, h.getReport(member).Stalls, "member %d after %d s", member, second)
			}
		}
	})
}

func TestFailingPassesOverOnePeerAreReportedAsStall(t *testing.T) {
	runCluster(t, testcluster.Options{Size: 3}, func(t *testing.T, h *harness) {
		summaries := h.Drop(testcluster.Requests("Summarize").From(0).To(2))
		name := h.Nodes[0].GetView().Names[2]
		stall := h.waitForStall("anti-entropy with " + name)
		require.Contains(t, stall.Cause, "member "+name)
		require.Len(t, h.getReport(0).Stalls, 1)
		summaries.Release()
		h.waitUntilNoStall()
	})
}

func TestRecoveryThatRepeatsFailingPassIsReportedAsStall(t *testing.T) {
	runCluster(t, testcluster.Options{Size: 3}, func(t *testing.T, h *harness) {
		h.Nodes[0].LosePower()
		h.write(h.getMembers(0), h.newItems(0, 10, 1)...)
		fetches := h.Drop(testcluster.Requests("Fetch").From(0))
		h.Nodes[0].Start()
		require.Contains(t, h.waitForStall("recovery").Cause, "member ")
		fetches.Release()
		h.WaitUntilVoting()
		h.waitUntilNoStall()
	})
}

func TestDamageWithoutReachableCopyIsReportedAsStall(t *testing.T) {
	runCluster(t, testcluster.Options{Size: 3}, func(t *testing.T, h *harness) {
		tile := h.newTile("okey")
		h.write(h.getMembers(), tile)
		h.Partition(0)
		h.damage(0, tile)
		require.Contains(t, h.waitForStall("damage repair").Cause, "intact copy of 1 damaged")
		h.Heal()
		h.waitUntilNoStall()
		h.requireHeld(0, tile)
	})
}

func TestCollectionThatWaitsForMemberIsReportedAsStall(t *testing.T) {
	runCluster(t, testcluster.Options{Size: 3}, func(t *testing.T, h *harness) {
		h.Nodes[2].Kill()
		h.write(h.getMembers(2), h.newTombstones(h.newItems(0, 1, 1)...)...)
		require.Contains(t, h.waitForStall("tombstone collection").Cause, h.Nodes[0].GetView().Names[2])
		h.Nodes[2].Start()
		h.WaitUntilCollected()
		h.waitUntilNoStall()
	})
}

func TestUnresolvedTentativeRecordIsReportedAsStall(t *testing.T) {
	runCluster(t, testcluster.Options{Size: 3}, func(t *testing.T, h *harness) {
		tile := h.newTile("okey")
		h.write(h.getMembers(), tile)
		queries := h.Drop(testcluster.Requests("Query").From(0))
		require.NoError(t, h.Nodes[0].GetStore().SetTentative(t.Context(), []record.KeyVersion{tile.KeyVersion()}, true))
		require.Contains(t, h.waitForStall("tentative records").Cause, tile.Key)
		queries.Release()
		h.waitUntilNoStall()
		require.Zero(t, h.Nodes[0].GetStatus().TentativeCount)
	})
}

func TestHungReadOfScrubIsReportedAsStall(t *testing.T) {
	configure := func(options *repair.Options) { options.ScrubInterval = 10 * time.Second }
	runCluster(t, testcluster.Options{Size: 1, ConfigureRepair: configure}, func(t *testing.T, h *harness) {
		h.write(h.getMembers(), h.newTile("okey"))
		resume := h.hangDisk(func(operation errorfs.Op) bool {
			return operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".body")
		})
		defer resume()
		require.Contains(t, h.waitForStall("scrub").Cause, "has not returned")
		resume()
		h.waitUntilNoStall()
	})
}

func TestHungWriteOfStoreIsReportedAsStall(t *testing.T) {
	t.Parallel()
	for job, isSelected := range map[string]func(errorfs.Op) bool{
		"log commit": testcluster.IsLogSync,
		"index flush": func(operation errorfs.Op) bool {
			return operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, ".sst")
		},
		"segment compaction": func(operation errorfs.Op) bool {
			return operation.Kind == errorfs.OpRemove && strings.Contains(operation.Path, "/segments/")
		},
		"body writes in /data/bodies": func(operation errorfs.Op) bool {
			return operation.Kind == errorfs.OpFileSyncData && strings.HasSuffix(operation.Path, ".body")
		},
		"body reclaim in /data/bodies": func(operation errorfs.Op) bool {
			return operation.Kind == errorfs.OpRemove && strings.HasSuffix(operation.Path, ".body")
		},
	} {
		t.Run(job, func(t *testing.T) {
			runCluster(t, testcluster.Options{Size: 1}, func(t *testing.T, h *harness) {
				// The overwrites leave a dead body file, and a dead segment, whose deletion takes a
				// commit and a flush.
				for range 200 {
					h.write(h.getMembers(), h.newItem("okey", make([]byte, 1000)))
				}
				h.write(h.getMembers(), h.newItem("okey", make([]byte, 2<<20)))
				h.write(h.getMembers(), h.newTile("okey"))
				resume := h.hangDisk(isSelected)
				defer resume()
				var writes sync.WaitGroup
				writes.Go(func() { h.write(h.getMembers(), h.newTile("oother")) })
				require.Contains(t, h.waitForStall(job).Cause, testcluster.DataDirectory)
				resume()
				writes.Wait()
				h.waitUntilNoStall()
			})
		})
	}
}

// hangDisk blocks the selected file operations of member 0 until resume is called.
func (h *harness) hangDisk(isSelected func(errorfs.Op) bool) (resume func()) {
	resumed := make(chan struct{})
	h.Nodes[0].SetDiskHook(func(operation errorfs.Op) error {
		if isSelected(operation) {
			<-resumed
		}
		return nil
	})
	return sync.OnceFunc(func() { close(resumed) })
}
