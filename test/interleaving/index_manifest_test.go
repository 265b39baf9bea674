package interleaving

import (
	"encoding/binary"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/store"
	"plenum/internal/store/filesystem"
	"plenum/internal/store/keyindex"
)

func TestDamagedIndexManifestRestoresNoDeletedObject(t *testing.T) {
	t.Parallel()
	var directory string
	configureStore := func(o *store.Options) {
		// No index compaction may delete the tables that the first record of the MANIFEST lists.
		o.MemTableBytes = 16 << 20
		directory = path.Join(o.Directory, keyindex.DirectoryName)
	}
	runScriptWithStore(t, 3, configureStore, func(s *script) {
		node := s.Nodes[nodeA]
		for range 30 {
			s.writeKeys(nodeA, "o/overwritten", 32, 1, "value")
		}
		s.writeKeys(nodeA, "o/deleted", 20, 1, "deleted")
		s.StartRepair()
		time.Sleep(settleTime)
		require.NoError(s.t, node.GetStore().Flush(s.t.Context()))
		node.Restart()
		s.StartRepair()
		s.writeKeys(nodeA, "o/deleted", 20, 1, absent)
		s.WaitUntilCollected()
		require.NoError(s.t, node.GetStore().Flush(s.t.Context())) // Pebble starts a new MANIFEST.

		node.Kill()
		names, err := node.GetFS().List(directory)
		require.NoError(s.t, err)
		names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "MANIFEST-") })
		manifestPath := path.Join(directory, slices.Max(names))
		data, err := filesystem.ReadFile(node.GetFS(), manifestPath)
		require.NoError(s.t, err)
		const lengthOffset, headerSize = 4, 7
		data[headerSize+binary.LittleEndian.Uint16(data[lengthOffset:])] ^= 1 // The checksum of the second record.
		require.NoError(s.t, filesystem.WriteFile(node.GetFS(), manifestPath, data))
		node.Start()
		s.StartRepair()
		s.WaitUntilVoting()

		s.writeKeys(nodeB, "o/new", 2000, 1, "new")
		time.Sleep(settleTime)
		for member := range s.Nodes {
			s.requireRead(member, "o/deleted/0000001", absent)
			require.Len(s.t, s.listKeys(member, 1000), 2032)
		}
		s.WaitUntilConverged()
	})
}
