package fault

import (
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/admin"
	"plenum/test/harness"
)

func TestStatusCountsTheFilesOfOtherPrograms(t *testing.T) {
	t.Parallel()
	const diskBytes = 1 << 30
	for name, test := range map[string]struct {
		freeBytes int64
		code      string
		tolerance int
	}{
		"low":  {diskBytes * 9 / 100, "disk_low", 1},
		"full": {1 << 20, "disk_full", 0},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3, func(node *harness.Node) { mountSmallDisk(t, node.GetDataDirectory(), diskBytes) })
			node := c.Nodes[1]
			fillDisk(t, node.GetDataDirectory(), test.freeBytes)
			c.WaitForStatus("the node has measured its free space", func(status, _ *admin.NodeStatus) bool {
				return status.Name != node.Config.Name || status.FreeBytes < diskBytes/2
			})
			status, err := c.Nodes[0].TryGetStatus()
			require.NoError(t, err)
			verdict := status.Verdict
			require.True(t, slices.ContainsFunc(verdict.Conditions, func(condition admin.Condition) bool {
				return condition.Code == test.code && condition.Node == node.Config.Name
			}), "%+v", verdict)
			require.Equal(t, test.tolerance, verdict.FailureTolerance, verdict.Tolerance)
		})
	}
}

// fillDisk adds a file to directory that leaves freeBytes of its file system.
func fillDisk(t *testing.T, directory string, freeBytes int64) {
	var usage syscall.Statfs_t
	require.NoError(t, syscall.Statfs(directory, &usage))
	file, err := os.Create(filepath.Join(directory, "other"))
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, syscall.Fallocate(int(file.Fd()), 0, 0, int64(usage.Bavail)*usage.Bsize-freeBytes))
}
