package node

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/admin"
)

// checkpointTime is twice what the peers need to store the checkpoint that follows a write.
const checkpointTime = 6 * time.Second

// The copy includes the witness, as a snapshot of a machine's memory does.
func TestPeersRefuseNodeRestoredWithItsWitness(t *testing.T) {
	nodes := newCluster(t, 3)
	startNodes(nodes)
	restored, machine := nodes[0], filepath.Dir(nodes[0].settings.Storage.DataDirectory)
	snapshot := filepath.Join(t.TempDir(), "snapshot")
	require.NoError(t, restored.stop())
	require.NoError(t, os.CopyFS(snapshot, os.DirFS(machine)))
	restored.start()
	waitUntilVoting(nodes)
	restored.putTile()
	time.Sleep(checkpointTime)
	incarnation := restored.waitForStatus(func(*admin.Status) bool { return true }).Nodes[0].Incarnation

	require.NoError(t, restored.stop())
	require.NoError(t, os.RemoveAll(machine))
	require.NoError(t, os.Rename(snapshot, machine))
	require.NoError(t, os.Chmod(restored.settings.Storage.WitnessDirectory, 0o700))
	restored.start()
	restored.waitForStatus(func(status *admin.Status) bool {
		return status.VotingCount == len(nodes) && status.Nodes[0].Incarnation > incarnation
	})
	require.Contains(t, nodes[1].readLog()+nodes[2].readLog(), "votes with an old copy of its disk")
	require.NoError(t, checkTile(restored.newRootClient()))
}
