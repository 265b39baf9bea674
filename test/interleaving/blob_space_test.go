package interleaving

import (
	"bytes"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/quorum"
	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store"
	"plenum/internal/testcluster"
)

const bodyReserveBytes = 8 << 20

// runWithBodyDisks runs steps on nodes with two body disks each, and with background repair.
func runWithBodyDisks(t *testing.T, size int, steps func(s *script)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		steps(&script{t: t, Cluster: testcluster.New(t, testcluster.Options{
			Size: size, BodyDiskCount: 2, ConfigureStore: func(options *store.Options) {
				useLargeStore(options)
				options.ReserveBytes, options.MaxLogBodyBytes = bodyReserveBytes, 16<<10
			},
		})})
	})
}

// limitBodyDisks leaves availableBytes above the reserve of each body disk of members.
func (s *script) limitBodyDisks(availableBytes int64, members ...int) {
	for _, member := range members {
		for _, disk := range s.Nodes[member].BodyDisks {
			disk.Fill(bodyReserveBytes + availableBytes)
		}
	}
}

func TestNodeVotesAfterARebootAlthoughABlobDoesNotFit(t *testing.T) {
	for name, test := range map[string]struct {
		key            string
		availableBytes int64
		missedCount    int
	}{
		"part on full disks":          {"p/part", -1 << 20, 0},
		"object on nearly full disks": {key, 2 << 20, 0},
		"object in a bulk copy":       {key, 2 << 20, 1500},
	} {
		t.Run(name, func(t *testing.T) {
			runWithBodyDisks(t, 3, func(s *script) {
				node, content := s.Nodes[nodeC], make([]byte, 5<<20)
				s.limitBodyDisks(test.availableBytes, nodeC)
				node.LosePower()
				s.writeBlobObject(nodeA, test.key, content)
				if test.missedCount > 0 {
					s.fillWithObjects(1, test.missedCount)
				}
				node.Start()
				time.Sleep(settleTime)
				require.True(s.t, node.IsVoting())
				require.EqualValues(s.t, test.missedCount, node.GetStatus().ObjectCount)
				require.Zero(s.t, node.GetStore().GetMetrics().BlobBytesWritten)
				s.requireContent(nodeC, test.key, content)

				s.limitBodyDisks(1<<30, nodeC)
				s.WaitUntilConverged()
			})
		})
	}
}

// A and B cannot know that they never acknowledged the object, and so need it to answer without C.
func TestMarkedBlobThatFitsOnNoBodyDiskIsCopiedToTheDataDirectory(t *testing.T) {
	runWithBodyDisks(t, 3, func(s *script) {
		content, local := make([]byte, 5<<20), s.Nodes[nodeC].GetStore()
		s.limitBodyDisks(2<<20, nodeA, nodeB)
		blob := record.Blob{ID: record.BlobID{1}, Size: int64(len(content))}
		for offset := int64(0); offset < blob.Size; offset += replica.BlobChunkSize {
			end := offset + replica.BlobChunkSize
			_, err := local.WriteBlob(s.t.Context(), &replica.WriteBlobRequest{ID: blob.ID, Offset: offset, Last: end == blob.Size, Data: content[offset:end]})
			require.NoError(s.t, err)
		}
		object := record.Record{Key: key, Size: blob.Size, Blobs: []record.Blob{blob}}
		require.ErrorIs(s.t, s.tryWriteItems(nodeC, replica.Item{Entry: replica.Entry{Record: object}}), quorum.ErrDiskFull)
		time.Sleep(startDelay)
		for _, node := range s.Nodes {
			node.LosePower()
		}
		for _, node := range s.Nodes {
			node.Start()
		}
		time.Sleep(settleTime)
		s.Nodes[nodeC].Kill()
		s.requireContent(nodeA, key, content)
	})
}

func TestUploadThatFitsOnNoBodyDiskIsRefusedForLackOfSpace(t *testing.T) {
	runWithBodyDisks(t, 3, func(s *script) {
		s.limitBodyDisks(2<<20, nodeA, nodeB, nodeC)
		_, err := s.Nodes[nodeA].GetCoordinator().UploadBlob(s.t.Context(), bytes.NewReader(make([]byte, 5<<20)))
		require.ErrorIs(s.t, err, quorum.ErrDiskFull)
		time.Sleep(startDelay)
		for _, disk := range s.Nodes[nodeA].BodyDisks {
			require.Less(s.t, disk.GetUsedBytes(), int64(1<<20))
		}
	})
}

func TestFullDiskFreesBlobsThatWereDeletedBeforeARestart(t *testing.T) {
	runWithBodyDisks(t, 1, func(s *script) {
		content := make([]byte, 2<<20)
		s.writeBlobObject(nodeA, key, content)
		for index := range 4 {
			s.writeBlobObject(nodeA, fmt.Sprint(key, index), content)
			s.write(nodeA, fmt.Sprint(key, index), absent)
		}
		s.limitBodyDisks(-1<<20, nodeA)
		s.Nodes[nodeA].Restart()
		time.Sleep(20 * time.Second)
		s.writeBlobObject(nodeA, "o/new", content)
		s.requireContent(nodeA, key, content)
	})
}
