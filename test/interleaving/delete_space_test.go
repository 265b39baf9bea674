package interleaving

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/quorum"
	"plenum/internal/replica"
	"plenum/internal/store"
	"plenum/internal/store/datadir"
	"plenum/internal/testcluster"
)

const (
	smallDiskBytes = 16 << 20
	keysPerWrite   = 100
)

// runOnSmallDisk runs steps on one node with background repair and a data disk of smallDiskBytes.
func runOnSmallDisk(t *testing.T, steps func(s *script, node *testcluster.Node)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := &script{t: t, Cluster: testcluster.New(t, testcluster.Options{
			Size: 1, DiskBytes: smallDiskBytes, ConfigureStore: func(options *store.Options) {
				useLargeStore(options)
				options.MaxLogBodyBytes = 16 << 10
			},
		})}
		steps(s, s.Nodes[nodeA])
	})
}

// fillWithObjects returns the sorted keys of the objects that were stored before the disk became full.
func (s *script) fillWithObjects(size, maxCount int) (keys []string) {
	for len(keys) < maxCount {
		items := make([]replica.Item, keysPerWrite)
		for index := range items {
			items[index].Key = fmt.Sprintf("o/%x", sha256.Sum256(fmt.Append(nil, len(keys)+index)))
			items[index].Body, items[index].Size = make([]byte, size), int64(size)
		}
		if err := s.tryWriteItems(nodeA, items...); err != nil {
			require.ErrorIs(s.t, err, quorum.ErrDiskFull)
			break
		}
		for _, item := range items {
			keys = append(keys, item.Key)
		}
	}
	return slices.Sorted(slices.Values(keys))
}

// deleteWithRetries retries a delete only after SlowDown, as S3 clients do.
func (s *script) deleteWithRetries(keys []string) {
	for deadline := time.Now().Add(settleTime); ; {
		var tombstones []replica.Item
		for _, key := range keys {
			tombstones = append(tombstones, newItem(key, absent))
		}
		err := s.tryWriteItems(nodeA, tombstones...)
		if err == nil {
			return
		}
		require.ErrorIs(s.t, err, quorum.ErrOverloaded)
		require.Less(s.t, time.Now(), deadline, "deletes make no progress")
	}
}

func (s *script) countSpareFiles() int {
	names, err := s.Nodes[nodeA].GetFS().List(testcluster.DataDirectory + "/" + datadir.SparesName)
	require.NoError(s.t, err)
	return len(names)
}

func TestDeletingAllSmallObjectsFreesAFullDisk(t *testing.T) {
	for name, test := range map[string]struct {
		objectBytes              int
		hasForeignFile, hasKills bool
	}{
		"bodies in the log":   {objectBytes: 1000},
		"bodies in the index": {objectBytes: 250},
		"foreign file":        {objectBytes: 1000, hasForeignFile: true},
		"kills":               {objectBytes: 1000, hasKills: true},
	} {
		t.Run(name, func(t *testing.T) {
			runOnSmallDisk(t, func(s *script, node *testcluster.Node) {
				keys := s.fillWithObjects(test.objectBytes, 1<<20)
				if test.hasForeignFile {
					time.Sleep(settleTime)
					node.FillDisk(0)
				}
				for index, batch := range slices.Collect(slices.Chunk(keys, keysPerWrite)) {
					s.deleteWithRetries(batch)
					if test.hasKills && index%10 == 9 {
						node.Restart()
						s.WaitUntilVoting()
					}
				}
				time.Sleep(settleTime)
				require.Zero(s.t, node.GetStatus().ObjectCount)
				require.Less(s.t, node.GetUsedBytes(), int64(smallDiskBytes*3/4))
				s.write(nodeA, key, "new")
			})
		})
	}
}

func TestIdleNodeKeepsItsSpareFilesFromAProgramThatFillsTheDisk(t *testing.T) {
	runOnSmallDisk(t, func(s *script, node *testcluster.Node) {
		keys := s.fillWithObjects(20_000, keysPerWrite)
		time.Sleep(settleTime)
		initialCount := s.countSpareFiles()
		for range 1800 {
			node.FillDisk(0)
			_, err := node.GetStore().ScrubNext(s.t.Context(), 1)
			require.NoError(s.t, err)
			time.Sleep(time.Second)
		}
		require.GreaterOrEqual(s.t, s.countSpareFiles(), initialCount-1)
		node.Restart()
		s.WaitUntilVoting()
		s.deleteWithRetries(keys)
	})
}

func TestLevel0StaysBoundedWhileSpareFilesAreMissing(t *testing.T) {
	runOnSmallDisk(t, func(s *script, node *testcluster.Node) {
		keys := s.fillWithObjects(10, keysPerWrite)
		node.FillDisk(0)
		for index := range 25 {
			s.deleteWithRetries(keys[index : index+1])
			require.NoError(s.t, node.GetStore().Flush(s.t.Context()))
			time.Sleep(10 * time.Second)
			require.LessOrEqual(s.t, node.GetStore().GetMetrics().IndexReadAmplification, 9)
		}
	})
}

func TestStartWithoutAnySpaceNamesARemedyThatWorks(t *testing.T) {
	runOnSmallDisk(t, func(s *script, node *testcluster.Node) {
		keys := s.fillWithObjects(1000, keysPerWrite)
		node.Kill()
		node.FillDisk(-smallDiskBytes) // The other program also gets the space of the spare files.
		require.ErrorContains(s.t, node.TryStart(), "free 1 GiB on that file system")
		node.FreeDisk()
		node.Start()
		s.WaitUntilVoting()
		s.deleteWithRetries(keys)
	})
}
