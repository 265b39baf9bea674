package interleaving

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"plenum/internal/quorum"
	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store/datadir"
	"plenum/internal/testcluster"
)

const (
	// The reserve of the test cluster's disks is 4 GiB.
	fullDiskFreeBytes  = 3 << 30
	emptyDiskFreeBytes = 1 << 39
)

// setFreeBytes makes members report freeBytes until they lose power.
func (s *script) setFreeBytes(freeBytes uint64, members ...int) {
	for _, member := range members {
		s.Nodes[member].GetFS().TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: freeBytes, TotalBytes: 1 << 40})
	}
}

// rebootFull cuts the power of members, and starts them with full disks.
func (s *script) rebootFull(members ...int) {
	for _, member := range members {
		s.Nodes[member].LosePower()
	}
	s.setFreeBytes(fullDiskFreeBytes, members...)
	for _, member := range members {
		s.Nodes[member].Start()
	}
}

// writeBlobObject writes key with content as one blob.
func (s *script) writeBlobObject(via int, key string, content []byte) {
	blob, err := s.Nodes[via].GetCoordinator().UploadBlob(s.t.Context(), bytes.NewReader(content))
	require.NoError(s.t, err)
	object := record.Record{Key: key, Size: blob.Size, Blobs: []record.Blob{blob}}
	require.NoError(s.t, s.tryWriteItems(via, replica.Item{Entry: replica.Entry{Record: object}}))
	time.Sleep(startDelay)
}

func (s *script) requireContent(via int, key string, expected []byte) {
	coordinator, values := s.Nodes[via].GetCoordinator(), make([]quorum.Value, 1)
	_, err := coordinator.Read(s.t.Context(), quorum.ConsistencyQuorum, []string{key}, values)
	require.NoError(s.t, err)
	body, err := coordinator.OpenBody(s.t.Context(), &values[0], 0, values[0].Size)
	require.NoError(s.t, err)
	defer body.Close()
	content, err := io.ReadAll(body)
	require.NoError(s.t, err)
	require.True(s.t, bytes.Equal(expected, content), "content of %s via node %d", key, via)
}

// A PUT is refused by A and B, and stored only on C. After the power loss A and B
// cannot know that they never acknowledged it.
func TestFullClusterServesAfterPowerLossAndWithOneNodeDown(t *testing.T) {
	t.Parallel()
	for stopped := range 3 {
		runScript(t, 3, func(s *script) {
			s.write(nodeA, key, "acknowledged")
			s.setFreeBytes(fullDiskFreeBytes, nodeA, nodeB)
			require.ErrorIs(s.t, <-s.startWrite(nodeC, "o/refused", "refused"), quorum.ErrDiskFull)

			s.rebootFull(nodeA, nodeB, nodeC)
			s.StartRepair()
			s.WaitUntilVoting()
			time.Sleep(collectionTime)
			s.Nodes[stopped].Kill()
			via := (stopped + 1) % 3
			s.requireRead(via, key, "acknowledged")
			require.Contains(s.t, s.listKeys(via, 1000), key)
			s.write(via, key, absent)
			s.requireRead(via, key, absent)
		})
	}
}

// The nodes regain space at different times after a delete. Refused writes would take that
// of the first one, which could then never copy what the others acknowledge.
func TestRefusedWritesDoNotFillTheNodeThatHasSpace(t *testing.T) {
	t.Parallel()
	for via := range 3 {
		runScript(t, 3, func(s *script) {
			s.setFreeBytes(fullDiskFreeBytes, nodeA, nodeB)
			for index := range 10 {
				require.ErrorIs(s.t, <-s.startWrite(via, fmt.Sprint("o/refused", index), "refused"), quorum.ErrDiskFull)
			}
			require.EqualValues(s.t, 1, s.Nodes[nodeC].GetStatus().ObjectCount, "only the first write is sent")
			s.write(via, "o/refused0", absent)

			s.setFreeBytes(emptyDiskFreeBytes, nodeA)
			s.write(via, key, "first")
			statusRequests := s.Observe(testcluster.Requests("GetStatus").From(via))
			for range 10 {
				require.NoError(s.t, s.tryWriteItems(via, newItem(key, "later")))
			}
			require.Less(s.t, len(statusRequests.GetMessages()), 10, "only heartbeats are expected")
		})
	}
}

// The body that takes a shared file system into its reserve must be kept. If it were freed
// again, the node would refuse every write, and never report a full disk.
func TestNodeThatRefusesWritesReportsAFullDisk(t *testing.T) {
	t.Parallel()
	runScriptWithStore(t, 1, useLargeStore, func(s *script) {
		const objectBytes = 1 << 20
		item := newItem(key, "large")
		item.Body, item.Size = make([]byte, objectBytes), objectBytes
		s.Nodes[nodeA].FillDisk(datadir.MaxDefaultReserve + objectBytes/2)
		require.False(s.t, s.Nodes[nodeA].GetStatus().DiskFull)
		require.NoError(s.t, s.tryWriteItems(nodeA, item))
		time.Sleep(settleTime)
		require.True(s.t, s.Nodes[nodeA].GetStatus().DiskFull)
		require.ErrorIs(s.t, s.tryWriteItems(nodeA, item), quorum.ErrDiskFull)
	})
}

func TestSmallObjectsAreAcceptedAfterFullBodyDisksRefuseLargeOnes(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := &script{t: t, Cluster: testcluster.New(t, testcluster.Options{Size: 3, ManualRepair: true, BodyDiskCount: 1})}
		for _, node := range s.Nodes {
			node.BodyDisks[0].Fill(0)
		}
		small := newItem("o/small", "small")
		small.Body, small.Size = small.Body[:bodySize/2], bodySize/2
		for range 2 {
			require.ErrorIs(t, s.tryWriteItems(nodeA, newItem(key, "large")), quorum.ErrDiskFull)
			require.NoError(t, s.tryWriteItems(nodeA, small))
		}
	})
}

func TestFullNodeReceivesTombstonesAndNoContent(t *testing.T) {
	t.Parallel()
	for _, reboots := range []bool{false, true} {
		runScriptWithStore(t, 3, useLargeStore, func(s *script) {
			const objectCount = 3000
			full := s.Nodes[nodeA]
			s.writeKeys(nodeB, "o/old", objectCount, 1, "old")
			s.setFreeBytes(fullDiskFreeBytes, nodeA)
			s.writeKeys(nodeB, "o/missed", objectCount, 1, "missed")
			s.writeBlobObject(nodeB, "o/blob", make([]byte, 1000))
			full.Kill()
			s.writeKeys(nodeB, "o/old", objectCount, 1, absent)
			s.writeKeys(nodeB, "o/new", objectCount, 1, "new")
			if reboots {
				full.LosePower()
			}
			s.setFreeBytes(fullDiskFreeBytes, nodeA)
			full.Start()

			full.StartRepair() // No peer collects the tombstones, which would send them too.
			time.Sleep(5 * time.Minute)
			status, report := full.GetStatus(), full.GetRepairer().GetReport()
			require.Zero(s.t, status.ObjectCount)
			require.True(s.t, status.Voting)
			require.Zero(s.t, status.DamagedCount, "a majority holds what the node lacks")
			require.Zero(s.t, report.Counters.BytesPulled)
			require.Contains(s.t, fmt.Sprint(report.Stalls), "disk is full")

			s.setFreeBytes(emptyDiskFreeBytes, nodeA)
			s.StartRepair()
			s.WaitUntilCollected()
			require.EqualValues(s.t, 2*objectCount+1, full.GetStatus().ObjectCount)
		})
	}
}

// A acknowledges a write together with B, and returns full and without it.
func TestFullNodeWithOldDiskDoesNotCountForWhatItLost(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		s.write(nodeA, key, "old")
		disk := s.Nodes[nodeA].CopyDisk()
		s.writeOnly(nodeA, key, "new", nodeA, nodeB)
		s.Nodes[nodeA].RestoreDisk(disk)
		s.rebootFull(nodeA)
		s.recoverNode(nodeA)

		s.Nodes[nodeB].Kill()
		_, err := s.tryRead(nodeC, key)
		require.ErrorIs(s.t, err, quorum.ErrNoQuorum)
		s.Nodes[nodeB].Start()
		s.setFreeBytes(emptyDiskFreeBytes, nodeA)
		s.requireFinalValue(key, "new")
		require.Zero(s.t, s.Nodes[nodeA].GetStatus().DamagedCount)
	})
}

// An emptied disk takes a mark for each record, however many peers hold it.
func TestEmptiedFullNodeRepairsItsMarksOnceItHasSpace(t *testing.T) {
	t.Parallel()
	runScriptWithStore(t, 3, useLargeStore, func(s *script) {
		const objectCount = 2000
		s.writeKeys(nodeB, "o/lost", objectCount, 1, "lost")
		s.writeBlobObject(nodeB, "o/blob", make([]byte, 1000))
		s.Nodes[nodeA].WipeDisk()
		s.rebootFull(nodeA)
		s.StartRepair()
		s.WaitUntilVoting()
		time.Sleep(10 * time.Minute)
		require.EqualValues(s.t, objectCount+1, s.Nodes[nodeA].GetStatus().DamagedCount)
		require.Zero(s.t, s.Nodes[nodeA].GetRepairer().GetReport().Counters.BytesPulled)

		s.setFreeBytes(emptyDiskFreeBytes, nodeA)
		s.WaitUntilConverged()
		require.Zero(s.t, s.Nodes[nodeA].GetStatus().DamagedCount)
	})
}

func TestFullClusterWritesBackForReadsAndListings(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		content := bytes.Repeat([]byte("blob"), replica.BlobChunkSize/2)
		s.setFreeBytes(fullDiskFreeBytes, nodeA)
		s.write(nodeB, key, "read")
		s.write(nodeB, "o/listed", "listed")
		s.writeBlobObject(nodeB, "o/blob", content)
		s.setFreeBytes(fullDiskFreeBytes, nodeB, nodeC)
		s.Nodes[nodeC].Kill()

		s.requireRead(nodeA, key, "read")
		s.requireContent(nodeA, "o/blob", content)
		require.Equal(s.t, []string{"o/blob", key, "o/listed"}, s.listKeys(nodeB, 1000))
		require.ErrorIs(s.t, <-s.startWrite(nodeB, "o/new", "new"), quorum.ErrDiskFull)
	})
}

// Another program takes every free byte before each step, also those that the nodes
// have released of their spare space.
func TestClusterDeletesAndRebootsAtZeroFreeBytes(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		const roundCount, keysPerRound = 3, 40
		var keys []string
		for index := range roundCount * keysPerRound {
			keys = append(keys, fmt.Sprintf("o/%03d", index))
			s.write(index%3, keys[index], "stored")
		}
		fillDisks := func() {
			for _, node := range s.Nodes {
				node.FillDisk(0)
			}
		}
		for range roundCount {
			fillDisks()
			var tombstones []replica.Item
			for _, key := range keys[:keysPerRound] {
				tombstones = append(tombstones, newItem(key, absent))
			}
			require.NoError(s.t, s.tryWriteItems(nodeA, tombstones...))
			keys = keys[keysPerRound:]

			for _, node := range s.Nodes {
				node.LosePower()
			}
			fillDisks()
			for _, node := range s.Nodes {
				node.Start()
			}
			s.StartRepair()
			s.WaitUntilVoting()
			require.Equal(s.t, keys, s.listKeys(nodeB, 1000))
			require.ErrorIs(s.t, <-s.startWrite(nodeB, key, "new"), quorum.ErrDiskFull)
		}
		s.WaitUntil("the deleted bodies are gone", func() bool {
			return !slices.ContainsFunc(s.Nodes, func(node *testcluster.Node) bool {
				return node.GetStatus().UsedBytes > roundCount*keysPerRound*bodySize/2
			})
		})
		for _, node := range s.Nodes {
			node.FreeDisk()
		}
		time.Sleep(collectionTime)
		s.write(nodeB, key, "new")
		s.requireFinalValue(key, "new")
	})
}
