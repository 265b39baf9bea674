package store

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"plenum/internal/replica"
)

// openOnRealDisk returns a store whose files have a page cache.
func openOnRealDisk(t *testing.T) *harness {
	t.Parallel()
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
	_, err := h.ReadLocalBody(found, 0, found.Size, new([]byte))
	require.NoError(t, err)
	if h.ReadCachedBody(found, 1, 1, new([]byte)) == nil {
		require.Empty(t, os.Getenv("PLENUM_REQUIRE_TOOLS"), "a body in the page cache is not read with RWF_NOWAIT")
		t.Skip("the file system of TMPDIR does not support RWF_NOWAIT")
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
			if length == tileSize {
				require.False(t, h.NeedsPrefetch(found), "the tile cache has the body")
			}
		}
	}
}

func TestPrefetchReadsOnlyAnUncachedBodyIntoThePageCache(t *testing.T) {
	h := openOnRealDisk(t)
	h.apply(makeObject("small", 1, 500), makeObject("tile", 2, 100_000))
	require.False(t, h.NeedsPrefetch(h.lookup("small")), "the body is in the log")
	require.False(t, h.NeedsPrefetch(h.lookup("absent")))
	found := h.lookup("tile")
	require.True(t, h.NeedsPrefetch(found), "the file is not open")
	skipWithoutCachedReads(t, h, found)
	require.False(t, h.NeedsPrefetch(found))

	evictBodyFile(t, h, found)
	if !h.NeedsPrefetch(found) {
		t.Skip("TMPDIR is memory-backed, or the kernel has no cachestat")
	}
	h.PrefetchBody(found)
	require.False(t, h.NeedsPrefetch(found))
	require.Eventually(t, func() bool { return h.ReadCachedBody(found, 0, found.Size, new([]byte)) != nil }, time.Minute, 10*time.Millisecond)
}
