package cluster_test

import (
	"bufio"
	"bytes"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/admin"
	"plenum/internal/replica"
	"plenum/test/harness"
	"plenum/test/xfail"
)

// frozenCluster has three nodes. The first body disk of the last is an ext4 file system on which writes hang until thaw.
type frozenCluster struct {
	*harness.Cluster
	node    *harness.Node
	objects map[string][]byte
	thaw    func()
}

// newFrozenCluster returns once the node has caught up with writes that it first sent to the frozen disk.
func newFrozenCluster(t *testing.T) *frozenCluster {
	mountPath := mountImage(t, "mkfs.ext4 -q", "loop")
	c := &frozenCluster{objects: map[string][]byte{}}
	c.Cluster = harness.NewCluster(t, harness.Options{Size: 3, Configure: func(node *harness.Node) {
		if node.Index == 2 {
			node.Config.Storage.BodyDirectories = []string{mountPath, t.TempDir()}
		}
	}})
	c.node = c.Nodes[2]
	require.NoError(t, c.Nodes[0].OpenBucket("tiles").Create(t.Context()))
	c.putObjects(t, "before")
	c.WaitUntilConverged()
	// The shell thaws the file system even if this process is killed.
	freezer := exec.Command("sh", "-ec", `fsfreeze --freeze "$0"; echo; read -r _ || fsfreeze --unfreeze "$0"`, mountPath)
	input, err := freezer.StdinPipe()
	require.NoError(t, err)
	output, err := freezer.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, freezer.Start())
	c.thaw = sync.OnceFunc(func() {
		require.NoError(t, input.Close())
		require.NoError(t, freezer.Wait())
	})
	t.Cleanup(c.thaw)
	_, err = bufio.NewReader(output).ReadString('\n')
	require.NoError(t, err)
	c.putObjects(t, "frozen")
	c.WaitForStatus("the disk has stalled, and its node has caught up", func(node, first *admin.NodeStatus) bool {
		return node.Digest == first.Digest && (node.Name != c.node.Config.Name || node.BodyDisks[0].State == replica.DiskStalled)
	})
	return c
}

// putObjects writes tiles and scans through the first node.
func (c *frozenCluster) putObjects(t *testing.T, prefix string) {
	for index := range 24 {
		key, size := filepath.Join(prefix, fmt.Sprint(index)), 100_000
		if index%8 == 0 {
			size = 9 << 20
		}
		c.objects[key] = bytes.Repeat([]byte(key), size/len(key))
		require.NoError(t, c.Nodes[0].OpenBucket("tiles").Put(t.Context(), key, c.objects[key]))
	}
}

// stopNode sends signal to the node, and does not wait for its process, which ends only after the thaw.
func (c *frozenCluster) stopNode(t *testing.T, signal syscall.Signal) {
	c.node.Signal(signal)
	process := c.node.Detach()
	t.Cleanup(func() {
		c.thaw()
		require.Error(t, process.Wait())
	})
}

// startNodeWithoutTheDisk does not wait until the node votes.
func (c *frozenCluster) startNodeWithoutTheDisk(t *testing.T) {
	c.node.Config.Storage.BodyDirectories = c.node.Config.Storage.BodyDirectories[1:]
	require.NoError(t, c.node.Config.Write(c.node.GetConfigPath()))
	c.node.Start()
}

func TestNodeCatchesUpAndRestartsBesideAFrozenBodyDisk(t *testing.T) {
	t.Parallel()
	c := newFrozenCluster(t)
	c.putObjects(t, "stalled")
	c.WaitUntilConverged()

	c.stopNode(t, syscall.SIGTERM)
	c.WaitUntil("the node has closed its store", func() bool { return strings.Contains(c.node.ReadLog(), "close store: a file operation") })
	c.startNodeWithoutTheDisk(t)
	c.WaitUntilConverged()
	c.Nodes[0].Kill()
	for key, expected := range c.objects {
		require.True(t, bytes.Equal(expected, c.node.OpenBucket("tiles").Get(t.Context(), key).Body), key)
	}
}

func TestKilledNodeStartsBesideAFrozenBodyDisk(t *testing.T) {
	t.Parallel()
	c := newFrozenCluster(t)
	c.stopNode(t, syscall.SIGKILL)
	time.Sleep(time.Second) // All threads that can end do so.
	c.startNodeWithoutTheDisk(t)
	isRefused := func() bool { return strings.Contains(c.node.ReadLog(), "a stopped node keeps the lock") }
	// A probe would hang, because the killed process also keeps its ports.
	harness.WaitUntil(t, "the start has ended", func() bool { return isRefused() || strings.Count(c.node.ReadLog(), "msg=serving") > 1 })
	xfail.ExpectFailure(t, "Should be false", func(t require.TestingT) { require.False(t, isRefused()) })
}
