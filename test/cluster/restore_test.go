package cluster_test

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/admin"
	"plenum/internal/recovery"
	"plenum/test/harness"
)

const (
	restoredKeyCount = 20
	// checkpointTime exceeds the time after which the peers recognize an earlier copy of a disk.
	checkpointTime = 5 * time.Second
)

// restoreRun is a cluster with the bucket tiles, whose disks an operator replaces without telling it.
type restoreRun struct {
	*harness.Cluster
	t *testing.T
}

func newRestoreRun(t *testing.T, size int) *restoreRun {
	t.Parallel()
	cluster := harness.NewCluster(t, harness.Options{Size: size, Configure: func(node *harness.Node) {
		node.Config.S3.DrainDelay.Duration, node.Config.Repair.TombstoneGrace.Duration = 0, 2*time.Second
	}})
	require.NoError(t, cluster.Nodes[0].OpenBucket("tiles").Create(t.Context()))
	return &restoreRun{cluster, t}
}

func (r *restoreRun) runCommand(node *harness.Node, arguments ...string) string {
	output, err := node.NewCommand(arguments...).CombinedOutput()
	require.NoError(r.t, err, "%s", output)
	return string(output)
}

// writeKeys puts the keys with prefix through the last node, or deletes them if value is empty.
func (r *restoreRun) writeKeys(prefix, value string) {
	bucket := r.Nodes[len(r.Nodes)-1].OpenBucket("tiles")
	for index := range restoredKeyCount {
		if key := fmt.Sprint(prefix, index); value == "" {
			require.NoError(r.t, bucket.Delete(r.t.Context(), key))
		} else {
			require.NoError(r.t, bucket.Put(r.t.Context(), key, []byte(value)))
		}
	}
}

// requireStatus requires that a GET of each key with prefix through each of nodes has expected.
func (r *restoreRun) requireStatus(prefix string, expected int, nodes ...*harness.Node) {
	r.t.Helper()
	for _, node := range nodes {
		bucket := node.OpenBucket("tiles")
		for index := range restoredKeyCount {
			require.Equal(r.t, expected, bucket.Get(r.t.Context(), fmt.Sprint(prefix, index)).Status, "%s%d through node %d", prefix, index, node.Index)
		}
	}
}

func (r *restoreRun) waitUntilPurged() {
	r.WaitUntilConverged()
	r.WaitForStatus("all tombstones are purged", func(node, _ *admin.NodeStatus) bool { return node.TombstoneCount == 0 })
}

func (r *restoreRun) copyDirectory(source, target string) {
	output, err := exec.Command("cp", "-a", source, target).CombinedOutput()
	require.NoError(r.t, err, "%s", output)
}

// takeBackups stops nodes at once, copies their data directories, and starts them again.
func (r *restoreRun) takeBackups(nodes ...*harness.Node) (backups []string) {
	r.WaitUntilConverged()
	for _, node := range nodes {
		require.NoError(r.t, node.Stop(syscall.SIGTERM))
	}
	for index, node := range nodes {
		backups = append(backups, filepath.Join(r.t.TempDir(), "data"))
		r.copyDirectory(node.GetDataDirectory(), backups[index])
		node.Start()
	}
	r.WaitUntilVoting()
	return backups
}

// replaceDisk kills node, and gives it backup, or if that is empty, an empty disk.
func (r *restoreRun) replaceDisk(node *harness.Node, backup string) {
	node.Kill()
	require.NoError(r.t, os.RemoveAll(node.GetDataDirectory()))
	if backup != "" {
		r.copyDirectory(backup, node.GetDataDirectory())
	}
}

func powerOff(nodes ...*harness.Node) {
	for _, node := range nodes {
		node.Kill()
		node.RemoveWitness()
	}
}

func startNodes(nodes ...*harness.Node) {
	for _, node := range nodes {
		node.Start()
	}
}

// waitForCommand waits until the status of node asks for a command that starts with prefix.
func (r *restoreRun) waitForCommand(node *harness.Node, prefix string) (status *admin.Status) {
	r.t.Helper()
	r.WaitUntil("the status asks for "+prefix, func() bool {
		var err error
		status, err = node.TryGetStatus()
		return err == nil && status.NextCommand != nil && strings.HasPrefix(status.NextCommand.Command, prefix)
	})
	return status
}

// acceptLoss requires that the cluster reports a loss and refuses to answer until that is accepted.
func (r *restoreRun) acceptLoss() {
	r.t.Helper()
	for _, node := range r.Nodes {
		require.Regexp(r.t, "^Possible data loss", r.waitForCommand(node, recovery.AcceptLossCommand).Headline)
		require.Equal(r.t, http.StatusServiceUnavailable, node.OpenBucket("tiles").Get(r.t.Context(), "old-0").Status)
	}
	r.runCommand(r.Nodes[0], "vouch", "--accept-loss")
	r.WaitUntilConverged()
}

// resetHistory stops all nodes, and returns the cluster to the disk of source.
func (r *restoreRun) resetHistory(source *harness.Node) {
	for _, node := range r.Nodes {
		node.Kill()
	}
	id := regexp.MustCompile(`history join (\w+)`).FindStringSubmatch(r.runCommand(source, "history", "reset"))[1]
	for _, node := range r.Nodes {
		if node != source {
			r.runCommand(node, "history", "join", id)
		}
	}
	startNodes(r.Nodes...)
	r.WaitUntilConverged()
}

// The discarded backup has higher incarnations than the cluster after its restore, and a purge that the cluster lacks.
func TestBackupOfADiscardedHistoryOverrulesNoCluster(t *testing.T) {
	t.Parallel()
	for _, method := range []string{"reset", "accepted loss", "empty disks"} {
		t.Run(method, func(t *testing.T) {
			r := newRestoreRun(t, 7)
			restored := r.Nodes[0]
			r.writeKeys("old-", "old")
			firstBackup := r.takeBackups(restored)[0]
			for _, node := range slices.Repeat(r.Nodes, 4) {
				powerOff(node)
				node.Start()
				r.WaitUntilVoting()
			}
			r.writeKeys("temporary-", "")
			r.waitUntilPurged()
			discardedBackup := r.takeBackups(restored)[0]

			for _, node := range r.Nodes {
				r.replaceDisk(node, "")
			}
			if method != "empty disks" {
				r.replaceDisk(restored, firstBackup)
			}
			if method == "reset" {
				r.resetHistory(restored)
			} else {
				startNodes(r.Nodes...)
				r.acceptLoss()
			}
			if method == "empty disks" {
				require.NoError(t, restored.OpenBucket("tiles").Create(t.Context()))
			} else {
				r.WaitForStatus("no record is tentative", func(node, _ *admin.NodeStatus) bool { return node.TentativeCount == 0 })
				r.requireStatus("old-", http.StatusOK, r.Nodes[1])
			}
			r.writeKeys("new-", "new")
			r.writeKeys("old-", "")
			r.waitUntilPurged()

			r.replaceDisk(restored, discardedBackup)
			restored.Start()
			next := r.waitForCommand(r.Nodes[1], recovery.JoinCommandPrefix).NextCommand
			require.Equal(t, []string{restored.Config.Name}, next.Nodes)
			r.requireStatus("new-", http.StatusOK, r.Nodes[1:]...)
			r.requireStatus("old-", http.StatusNotFound, r.Nodes[1:]...)
			restored.Kill()
			r.runCommand(restored, strings.Fields(next.Command)[1:]...)
			restored.Start()
			r.WaitUntilConverged()
			r.requireStatus("new-", http.StatusOK, r.Nodes...)
			r.requireStatus("old-", http.StatusNotFound, r.Nodes...)
		})
	}
}

func TestMinorityOfWitnessesReportsTheLossOfAllDisks(t *testing.T) {
	t.Parallel()
	for _, isEmptied := range []bool{false, true} {
		t.Run(fmt.Sprint("emptied=", isEmptied), func(t *testing.T) {
			r := newRestoreRun(t, 7)
			backups := r.takeBackups(r.Nodes...)
			r.writeKeys("new-", "new")
			time.Sleep(checkpointTime)
			if isEmptied {
				clear(backups)
			}
			for _, node := range r.Nodes {
				node.Kill()
			}
			for index, node := range r.Nodes {
				r.replaceDisk(node, backups[index])
			}
			powerOff(r.Nodes[:4]...)
			startNodes(r.Nodes...)
			r.acceptLoss()
		})
	}
}

// The current disk starts last, so each old one first meets only other old ones.
func TestOneCurrentDiskKeepsDeletedObjectsDeleted(t *testing.T) {
	r := newRestoreRun(t, 7)
	restored := r.Nodes[:6]
	r.writeKeys("old-", "old")
	backups := r.takeBackups(restored...)
	r.writeKeys("old-", "")
	r.waitUntilPurged()
	for _, node := range r.Nodes {
		node.Kill()
	}
	for index, node := range restored {
		r.replaceDisk(node, backups[index])
	}
	for _, node := range r.Nodes {
		node.Start()
		time.Sleep(500 * time.Millisecond)
	}
	r.acceptLoss()
	r.requireStatus("old-", http.StatusNotFound, r.Nodes...)
	paths, err := filepath.Glob(filepath.Join(restored[0].GetDataDirectory(), "quarantine", "*", "tiles", "old-*"))
	require.NoError(t, err)
	require.Len(t, paths, restoredKeyCount)
}

// One old disk has the tombstones of a first delete, and the other the objects that were written after it and deleted again.
func TestOldTombstonesReviveNoObjectBesideACurrentDisk(t *testing.T) {
	r := newRestoreRun(t, 3)
	r.writeKeys("old-", "first")
	r.writeKeys("old-", "")
	olderBackup := r.takeBackups(r.Nodes[2])[0]
	r.writeKeys("old-", "second")
	newerBackup := r.takeBackups(r.Nodes[1])[0]
	r.writeKeys("old-", "")
	r.waitUntilPurged()
	powerOff(r.Nodes...)
	r.replaceDisk(r.Nodes[2], olderBackup)
	r.replaceDisk(r.Nodes[1], newerBackup)
	startNodes(r.Nodes...)
	r.acceptLoss()
	r.requireStatus("old-", http.StatusNotFound, r.Nodes...)
}

func TestCurrentDiskThatReturnsAfterAVouchForOldOnesServesNoDeletedObject(t *testing.T) {
	r := newRestoreRun(t, 3)
	current, restored := r.Nodes[0], r.Nodes[1:]
	r.writeKeys("old-", "old")
	backups := r.takeBackups(restored...)
	r.writeKeys("old-", "")
	r.waitUntilPurged()
	powerOff(r.Nodes...)
	for index, node := range restored {
		r.replaceDisk(node, backups[index])
	}
	startNodes(restored...)
	r.waitForCommand(restored[0], recovery.VouchCommand)
	r.runCommand(restored[0], "vouch")
	r.WaitUntilVoting()

	current.Start()
	r.WaitUntil("no node votes", func() bool {
		return !slices.ContainsFunc(r.Nodes, func(node *harness.Node) bool { return node.Probe("/-/voting") })
	})
	for _, node := range r.Nodes {
		r.WaitUntil("the status reports a loss", func() bool {
			status, err := node.TryGetStatus()
			return err == nil && strings.HasPrefix(status.Headline, "Possible data loss")
		})
		require.Equal(t, http.StatusServiceUnavailable, node.OpenBucket("tiles").Get(t.Context(), "old-0").Status)
	}
	r.resetHistory(current)
	r.requireStatus("old-", http.StatusNotFound, r.Nodes...)
}
