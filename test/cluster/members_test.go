package cluster_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"plenum/internal/admin"
	"plenum/internal/config"
	"plenum/internal/repair"
	"plenum/test/harness"
)

func runMemberCommand(t *testing.T, node *harness.Node, arguments ...string) string {
	t.Helper()
	output, err := node.NewCommand(arguments...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

// waitForMembers waits until the status of node has exactly members, which vote and have equal records without tombstones.
func waitForMembers(c *harness.Cluster, node *harness.Node, members ...*harness.Node) {
	c.WaitUntil("the members have changed and converged", func() bool {
		status, err := node.TryGetStatus()
		return err == nil && len(status.MemberChanges) == 0 && len(status.Nodes) == len(members) &&
			!slices.ContainsFunc(status.Nodes, func(other admin.NodeStatus) bool {
				return other.State != admin.StateVoting || other.Digest != status.Nodes[0].Digest || other.TombstoneCount > 0 ||
					!slices.ContainsFunc(members, func(member *harness.Node) bool { return member.Config.Name == other.Name })
			})
	})
}

func startMemberCluster(t *testing.T, size int) *harness.Cluster {
	t.Parallel()
	c := harness.NewCluster(t, harness.Options{Size: size, Configure: func(node *harness.Node) {
		require.NoError(t, node.Config.Repair.TombstoneGrace.UnmarshalText([]byte("2s")))
	}})
	require.NoError(t, c.Nodes[0].OpenBucket("tiles").Create(t.Context()))
	require.NoError(t, c.Nodes[0].OpenBucket("tiles").Put(t.Context(), "kept", []byte("kept")))
	return c
}

func TestRemovedDeadMemberIsRefused(t *testing.T) {
	c := startMemberCluster(t, 3)
	operator, dead, bucket := c.Nodes[0], c.Nodes[1], c.Nodes[0].OpenBucket("tiles")
	require.NoError(t, bucket.Put(t.Context(), "deleted", []byte("deleted")))
	c.WaitUntilConverged()
	dead.Kill()
	require.NoError(t, bucket.Delete(t.Context(), "deleted"))
	c.WaitUntil("the status shows the dead node", func() bool {
		return slices.ContainsFunc(operator.GetStatus()[0].Repair.Peers, func(peer repair.PeerReport) bool { return !peer.Reachable })
	})
	output, err := operator.NewCommand("member", "remove", "node-2").CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "would leave no working majority")

	require.Contains(t, runMemberCommand(t, operator, "member", "remove", "node-1"), "node-1 has been removed")
	waitForMembers(c, operator, operator, c.Nodes[2])
	digest := operator.GetStatus()[0].Digest
	dead.Start()
	c.WaitUntil("the removed node knows that", func() bool {
		status, err := dead.TryGetStatus()
		return err == nil && status.IsRemoved && !dead.Probe("/-/voting")
	})
	require.False(t, dead.Probe("/-/ready"))
	require.Contains(t, runMemberCommand(t, dead, "status"), "node-1 has been removed")
	require.Error(t, dead.OpenBucket("tiles").Put(t.Context(), "late", []byte("late")))
	require.Equal(t, 503, dead.OpenBucket("tiles").Get(t.Context(), "deleted").Status)
	require.Equal(t, 404, bucket.Get(t.Context(), "deleted").Status)
	require.Equal(t, digest, operator.GetStatus()[0].Digest)
}

// The gateway and the backup follower start with the only first member, which is gone in the end.
func TestOnlyMemberIsReplacedUnderLoad(t *testing.T) {
	c := startMemberCluster(t, 1)
	first, gateway, directory := c.Nodes[0], c.StartGateway(harness.GatewayOptions{}), t.TempDir()
	runMemberCommand(t, first, "backup", "init", "--dir", directory, "--to", filepath.Join(directory, "target"))
	runBackup := func() {
		output, err := harness.NewCommand("backup", "run", "--once", "--config", filepath.Join(directory, config.BackupFileName)).CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	gateway.WaitUntilCurrent(1)
	ctx, stopLoad := context.WithCancel(t.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer stopLoad()
	load.Go(func() {
		for bucket, count := gateway.OpenBucket("tiles"), 0; ctx.Err() == nil; count++ {
			body := []byte(strconv.Itoa(count))
			if !assert.NoError(t, bucket.Put(t.Context(), "counter", body)) || !assert.Equal(t, body, bucket.Get(t.Context(), "counter").Body) {
				return
			}
		}
	})

	added := c.AddNode(first)
	require.Contains(t, runMemberCommand(t, first, "status"), "plenum member remove node-1")
	added.Start()
	gateway.WriteNodesFile(harness.GetEndpoints(c.Nodes))
	c.WaitUntil("the addition is complete", func() bool {
		status, err := first.TryGetStatus()
		return err == nil && len(status.MemberChanges) == 0
	})
	runBackup()
	runMemberCommand(t, first, "member", "remove", "node-0")
	first.Kill()
	runBackup()
	stopLoad()
	waitForMembers(c, added, added)
	require.Equal(t, "kept", string(added.OpenBucket("tiles").Get(t.Context(), "kept").Body))
}

func TestMemberMovesWithoutRestartOfItsPeers(t *testing.T) {
	c := startMemberCluster(t, 3)
	moved, port := c.Nodes[2], harness.ReservePorts(t)
	moved.Kill()
	moved.Config.Peer.Listen = fmt.Sprint("127.0.0.1:", port+config.PeerPortOffset)
	require.NoError(t, moved.Config.Write(moved.GetConfigPath()))
	moved.Start()
	runMemberCommand(t, c.Nodes[0], "member", "set-address", fmt.Sprint("node-2=127.0.0.1:", port))
	for _, node := range c.Nodes {
		waitForMembers(c, node, c.Nodes...)
	}

	// An empty disk learns the address from a peer.
	c.Nodes[1].Kill()
	require.NoError(t, os.RemoveAll(c.Nodes[1].GetDataDirectory()))
	c.Nodes[1].RemoveWitness()
	c.Nodes[1].Start()
	waitForMembers(c, c.Nodes[1], c.Nodes...)
}

func TestOnlyFirstMemberFormsNoClusterAfterAnAddition(t *testing.T) {
	c := startMemberCluster(t, 1)
	first, backup := c.Nodes[0], filepath.Join(t.TempDir(), "data")
	first.Kill()
	require.NoError(t, os.CopyFS(backup, os.DirFS(first.GetDataDirectory())))
	first.Start()
	c.WaitUntilConverged()
	others := []*harness.Node{c.AddNode(first), c.AddNode(first)}
	startNodes(others...)
	waitForMembers(c, first, c.Nodes...)
	require.NoError(t, first.OpenBucket("tiles").Put(t.Context(), "later", []byte("later")))
	replaceDisk := func(source string) {
		for _, node := range c.Nodes {
			node.Kill()
		}
		first.RemoveWitness()
		require.NoError(t, os.RemoveAll(first.GetDataDirectory()))
		require.NoError(t, os.CopyFS(first.GetDataDirectory(), os.DirFS(source)))
	}

	for _, source := range []string{t.TempDir(), backup} {
		replaceDisk(source)
		first.Start()
		time.Sleep(2 * time.Second) // A cluster of one forms in less.
		require.Equal(t, 503, first.OpenBucket("tiles").Get(t.Context(), "later").Status)
		startNodes(others...)
		waitForMembers(c, first, c.Nodes...)
		require.Equal(t, "later", string(first.OpenBucket("tiles").Get(t.Context(), "later").Body))
	}

	replaceDisk(backup)
	runMemberCommand(t, first, "history", "reset")
	first.Start()
	waitForMembers(c, first, first)
	require.Equal(t, "kept", string(first.OpenBucket("tiles").Get(t.Context(), "kept").Body))
}
