package cluster_test

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/admin"
	"plenum/test/harness"
)

// A purge raises the minimum epoch of every member, so the peers refuse the epoch of an empty or older disk.
func TestReadyNodeAcceptsWritesAfterAWipeOrRestore(t *testing.T) {
	t.Parallel()
	cluster := harness.NewCluster(t, harness.Options{Size: 3, Configure: func(node *harness.Node) {
		node.Config.Repair.TombstoneGrace.Duration, node.Config.S3.DrainDelay.Duration = 100*time.Millisecond, 0
	}})
	ctx, node, backupDirectory := t.Context(), cluster.Nodes[2], t.TempDir()
	bucket := node.OpenBucket("tiles")
	require.NoError(t, bucket.Create(ctx))
	require.NoError(t, bucket.Put(ctx, "deleted", []byte("content")))
	require.NoError(t, node.Stop(syscall.SIGTERM))
	require.NoError(t, os.CopyFS(backupDirectory, os.DirFS(node.GetDataDirectory())))
	node.Start()
	cluster.WaitUntilVoting()
	cluster.WaitForStatus("all nodes have the object", func(status, _ *admin.NodeStatus) bool {
		return status.ObjectCount == 1
	})
	require.NoError(t, bucket.Delete(ctx, "deleted"))
	cluster.WaitForStatus("the tombstone is purged", func(status, _ *admin.NodeStatus) bool {
		return status.ObjectCount == 0 && status.TombstoneCount == 0
	})

	for name, source := range map[string]string{"wiped": t.TempDir(), "restored": backupDirectory} {
		node.Kill()
		cluster.HTTPClient.CloseIdleConnections()
		require.NoError(t, os.RemoveAll(node.GetDataDirectory()))
		require.NoError(t, os.CopyFS(node.GetDataDirectory(), os.DirFS(source)))
		node.Start()
		require.Eventually(t, func() bool { return node.Probe("/-/ready") }, time.Minute, 100*time.Microsecond)
		cluster.WaitUntil("the node votes", func() bool {
			require.NoError(t, bucket.Put(ctx, name, []byte("content")), "PUT through the %s node", name)
			return node.Probe("/-/voting")
		})
	}
}
