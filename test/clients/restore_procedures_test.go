package clients_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/store/bodies"
	"plenum/test/harness"
)

// newDeploymentWithBodyDisk returns three nodes with the directory layout that runProcedure expects.
func newDeploymentWithBodyDisk(t *testing.T) *deployment {
	return &deployment{Cluster: harness.NewCluster(t, harness.Options{Size: 3, Configure: func(node *harness.Node) {
		path := filepath.Join(node.Directory, "srv", "disk-0")
		require.NoError(t, os.MkdirAll(path, 0o700))
		node.Config.Storage.BodyDirectories = []string{path}
		node.Config.Repair.ScrubBytesPerSecond.Bytes = 1000 // The scrub reads about 1 MiB at each start.
	}})}
}

// requireIntactDirectories stops node, and requires that its own disks hold objectCount objects.
func requireIntactDirectories(t *testing.T, node *harness.Node, objectCount int) {
	require.NoError(t, node.Stop(syscall.SIGTERM))
	output, err := node.NewCommand("verify").CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), fmt.Sprintf("Objects:     %d\n", objectCount))
}

func TestBackupFromBeforeAnEmptiedDataDiskIsRestored(t *testing.T) {
	t.Parallel()
	d := newDeploymentWithBodyDisk(t)
	node, backupDirectory := d.Nodes[0], t.TempDir()
	require.NoError(t, d.createBucket(t, "tiles").Put(t.Context(), "tile", generateContent(1, 300_000)))
	d.WaitUntilConverged()
	d.runProcedure(t, node, backupDirectory, readSnippets(t, "operations.md", "Back up a node")[0])
	replacement := readSnippets(t, "operations.md", "The data disk has failed")[0]
	replacement.code = regexp.MustCompile(`# Mount .*`).ReplaceAllString(replacement.code, "rm -rf /var/lib/plenum/data")
	d.runProcedure(t, node, backupDirectory, replacement)
	d.WaitUntilConverged()

	// With the data directory alone, the start names a remedy that works.
	d.runProcedure(t, node, backupDirectory, snippet{code: "systemctl stop plenum\nrm -rf /var/lib/plenum/data\ncp -a /mnt/backup/data /var/lib/plenum/\n"})
	output, err := node.NewCommand("serve").CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "empty this directory and create the file "+bodies.NewDiskName)
	d.runProcedure(t, node, backupDirectory, snippet{code: "rm -rf /srv/plenum/*/*\ntouch /srv/plenum/disk-0/NEW-DISK\nsystemctl start plenum\n"})
	d.WaitUntilConverged()
	requireIntactDirectories(t, node, 1)

	d.runProcedure(t, node, backupDirectory, readSnippets(t, "operations.md", "One node must return to its backup")[0])
	d.WaitUntilConverged()
	requireIntactDirectories(t, node, 1)
}

func TestAdviceOfVerifyRepairsACorruptTile(t *testing.T) {
	t.Parallel()
	d := newDeploymentWithBodyDisk(t)
	node, content := d.Nodes[0], generateContent(1, 300_000)
	bucket := d.createBucket(t, "tiles")
	require.NoError(t, bucket.Put(t.Context(), "scrubbed first", generateContent(2, 16<<20)))
	require.NoError(t, bucket.Put(t.Context(), "tile", content))
	d.WaitUntilConverged()
	requireIntactDirectories(t, node, 2)
	paths, err := filepath.Glob(filepath.Join(node.Config.Storage.BodyDirectories[0], "*.body"))
	require.NoError(t, err)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, bytes.Replace(data, content[200_000:200_016], make([]byte, 16), 1), 0o600))
	}
	output, err := node.NewCommand("verify", "--read-only").CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), `"otiles/tile"`)
	require.Contains(t, string(output), "they are not saved for the node")

	node.Start()
	d.WaitUntilConverged()
	isRepaired := func() bool { return node.GetStatus()[node.Index].Repair.Counters.RecordsRepaired > 0 }
	require.False(t, isRepaired(), "the start or the scrub has found the damage")

	require.NoError(t, node.Stop(syscall.SIGTERM))
	output, err = node.NewCommand("verify").CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "start the node, which repairs them")
	node.Start()
	d.WaitUntilVoting()
	harness.WaitUntil(t, "the node has repaired the tile", isRepaired)
	requireIntactDirectories(t, node, 2)
}

func TestRestoresKeepTheAuditLog(t *testing.T) {
	t.Parallel()
	d := newDeploymentWithBodyDisk(t)
	bucket, backupDirectory := d.createBucket(t, "tiles"), t.TempDir()
	require.NoError(t, bucket.Put(t.Context(), "tile", generateContent(1, 300_000)))
	require.NoError(t, d.Nodes[0].OpenBucket("tiles").Delete(t.Context(), "before the backup"))
	d.WaitUntilConverged()
	d.runProcedure(t, d.Nodes[0], backupDirectory, readSnippets(t, "operations.md", "Back up a node")[0])
	d.WaitUntilConverged()
	for _, node := range d.Nodes {
		require.NoError(t, node.OpenBucket("tiles").Delete(t.Context(), "after the backup"))
	}
	for _, node := range d.Nodes {
		require.NoError(t, node.Stop(syscall.SIGTERM))
	}

	d.returnToBackup(t, backupDirectory)
	for _, node := range d.Nodes {
		log, err := os.ReadFile(filepath.Join(node.GetDataDirectory(), "audit", "objects.log"))
		require.NoError(t, err)
		require.Contains(t, string(log), "after the backup", "node %d", node.Index)
	}
	d.WaitUntilConverged()

	// A new host has no data directory, and gets the audit log of the backup.
	d.Nodes[0].Kill()
	require.NoError(t, os.RemoveAll(d.Nodes[0].GetDataDirectory()))
	d.runProcedure(t, d.Nodes[0], backupDirectory, readProcedure(t, "One node must return to its backup")[0])
	log, err := os.ReadFile(filepath.Join(d.Nodes[0].GetDataDirectory(), "audit", "objects.log"))
	require.NoError(t, err)
	require.Contains(t, string(log), "before the backup")
	info, err := os.Stat(d.Nodes[0].GetDataDirectory())
	require.NoError(t, err)
	backupInfo, err := os.Stat(filepath.Join(backupDirectory, "data"))
	require.NoError(t, err)
	require.Equal(t, backupInfo.Mode(), info.Mode())
}
