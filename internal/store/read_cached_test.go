package store

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store/schema"
	"plenum/test/prerequisite"
)

// openOnRealDisk returns a store whose files have a page cache.
func openOnRealDisk(t *testing.T) *harness {
	t.Parallel()
	return openInTempDirectory(t)
}

// openInTempDirectory is openOnRealDisk without t.Parallel, which a test may call only once.
func openInTempDirectory(t *testing.T) *harness {
	s, err := Open(Options{Directory: t.TempDir(), MemberCount: 1, MaxLogBodyBytes: 1 << 10, BodyFileBytes: 1 << 30}.WithSmallSizes())
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, s.Close()) })
	h := &harness{Store: s, t: t}
	h.vote()
	return h
}

func evictBodyFile(t *testing.T, h *harness, found *replica.LocalEntry) {
	file, err := os.Open(h.getBodyPath(found.Location))
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
}

// skipWithoutCachedReads reads the body of found into the page cache.
func skipWithoutCachedReads(t *testing.T, h *harness, found *replica.LocalEntry) {
	_, err := h.readBody((*schema.Entry)(found), 0, found.Size, new([]byte))
	require.NoError(t, err)
	if h.ReadCachedBody(found, 1, 1, new([]byte)) == nil {
		prerequisite.ReportMissing(t, "the file system of TMPDIR does not support RWF_NOWAIT")
	}
}

func TestPopularRangesAreCachedOnlyForTheirOwnWrite(t *testing.T) {
	const readCount = 20
	h := openOnRealDisk(t)
	for time := range uint64(3) {
		tile := makeObject("tile", 1+time, tileSize)
		h.apply(tile)
		found := h.lookup(tile.Key)
		for _, part := range [][2]int64{{0, tileSize}, {0, 100}, {100, 100}} {
			skipWithoutCachedReads(t, h, found)
			offset, length, buffer := part[0], part[1], new([]byte)
			for range readCount {
				require.Equal(t, tile.Body[offset:offset+length], h.ReadCachedBody(found, offset, length, buffer))
				clear(*buffer)
			}
			h.files.Forget(found.Location.File) // Only the tile cache can answer for a file that is not open.
			require.Equal(t, tile.Body[offset:offset+length], h.ReadCachedBody(found, offset, length, buffer))
		}
	}
}

func TestEstimateSaysWhetherARangeIsInMemory(t *testing.T) {
	h := openOnRealDisk(t)
	h.apply(makeObject("tile", 2, 100_000))
	found := h.lookup("tile")
	estimate := func(write record.KeyVersion, length int64) replica.ReadEstimate {
		reads := []replica.ReadBodyRequest{{KeyVersion: write, Length: length}}
		reply, err := h.EstimateReads(t.Context(), &replica.EstimateRequest{Reads: reads})
		require.NoError(t, err)
		return reply.Estimates[0]
	}
	other := makeObject("tile", 3, 100_000)
	require.Zero(t, estimate(other.KeyVersion(), 1))
	require.Zero(t, estimate(found.KeyVersion(), found.Size+1))
	require.Equal(t, replica.ReadEstimate{HasBody: true, IsOutdated: true}, estimate(found.KeyVersion(), found.Size))
	skipWithoutCachedReads(t, h, found)
	require.Equal(t, replica.ReadEstimate{HasBody: true, IsCached: true}, estimate(found.KeyVersion(), found.Size))

	evictBodyFile(t, h, found)
	isCached := estimate(found.KeyVersion(), found.Size).IsCached
	require.Equal(t, h.ReadCachedBody(found, 0, found.Size, new([]byte)) != nil, isCached)
}

func TestBlobsOfTheDataDirectoryShareTheQueueOfItsBodyFiles(t *testing.T) {
	h := openOnRealDisk(t)
	h.apply(makeObject("tile", 1, tileSize))
	require.Same(t, h.readQueues.getBodyQueue(&h.lookup("tile").Location), h.readQueues.getQueue(0))
}
