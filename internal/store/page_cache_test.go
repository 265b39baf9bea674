package store

import (
	"bytes"
	"os"
	"strconv"
	"testing"
	"testing/synctest"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"plenum/internal/replica"
	"plenum/internal/store/extent"
	"plenum/internal/store/schema"
	"plenum/test/prerequisite"
)

// getCachedBytes returns how much of the first size bytes of a file is in the page cache.
func getCachedBytes(t *testing.T, path string, size int) (total int) {
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	mapping, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ, unix.MAP_SHARED)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(mapping)) }()
	pages := make([]byte, size/os.Getpagesize()+1)
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapping[0])), uintptr(size), uintptr(unsafe.Pointer(&pages[0])))
	require.Zero(t, errno)
	for _, flags := range pages {
		total += int(flags&1) * os.Getpagesize()
	}
	return total
}

func TestWrittenContentLeavesThePageCacheAndReadContentStays(t *testing.T) {
	t.Parallel()
	var fileSystem unix.Statfs_t
	require.NoError(t, unix.Statfs(t.TempDir(), &fileSystem))
	if fileSystem.Type == unix.TMPFS_MAGIC {
		prerequisite.ReportMissing(t, "tmpfs keeps every page")
	}
	const tileSize, tileCount, blobSize, attemptCount = 1 << 20, 32, 20 << 20, 3
	// The kernel may reclaim a page at any time. An eviction by the store would recur in each attempt.
	var retainedBytes int
	for attempt := 0; attempt < attemptCount && retainedBytes < tileSize; attempt++ {
		h := openInTempDirectory(t)
		writeTiles := func(prefix string) {
			for index := range tileCount {
				h.apply(makeObject(prefix+strconv.Itoa(index), 1, tileSize))
			}
		}
		writeTiles("a")
		path := h.getBodyPath(h.lookup("a0").Location)
		require.Less(t, getCachedBytes(t, path, tileCount*tileSize), tileCount*tileSize/2)
		_, err := h.read("a0")
		require.NoError(t, err)
		writeTiles("b")
		retainedBytes = getCachedBytes(t, path, tileSize)

		blob := h.writeBlob(1, blobSize)
		require.Less(t, getCachedBytes(t, h.findBlobPath(blob.ID), blobSize), blobSize/4)
	}
	require.Equal(t, tileSize, retainedBytes)
}

func TestCopiesAndTheScrubLeaveThePageCacheAlone(t *testing.T) {
	h := openOnRealDisk(t)
	items := []replica.Item{makeObject("small", 1, 20_000), makeObject("large", 2, 5_000_001)}
	for _, item := range items {
		h.apply(item)
	}
	found := h.lookup("small")
	path, size := h.getBodyPath(found.Location), 5_020_001
	evictBodyFile(t, h, found)
	if getCachedBytes(t, path, size) > 0 {
		prerequisite.ReportMissing(t, "TMPDIR is memory-backed")
	}
	reply, err := h.Fetch(t.Context(), &replica.FetchRequest{Keys: []string{"small", "large"}})
	require.NoError(t, err)
	for index, item := range items {
		require.Equal(t, item.Body, reply.Items[index].Body)
	}
	for progress := (replica.ScrubProgress{}); !progress.PassComplete; {
		progress, err = h.ScrubNext(t.Context(), 1<<20)
		require.NoError(t, err)
	}
	require.Zero(t, getCachedBytes(t, path, size))
}

func TestFewReadsOfAFastDiskAndAllOfASlowOneFillThePageCache(t *testing.T) {
	const readCount, size = 512, 100_000
	h := openOnRealDisk(t)
	h.apply(makeObject("tile", 1, size))
	found := h.lookup("tile")
	path := h.getBodyPath(found.Location)
	if evictBodyFile(t, h, found); getCachedBytes(t, path, size) > 0 {
		prerequisite.ReportMissing(t, "TMPDIR is memory-backed")
	}
	countCachedReads := func(timePerMiB time.Duration) (count int) {
		for range readCount {
			h.readQueues.byDisk.Clear()
			synctest.Test(t, func(t *testing.T) {
				queue := h.readQueues.getBodyQueue(&found.Location)
				require.NoError(t, queue.Run(t.Context(), 1<<20, false, func() { time.Sleep(timePerMiB) }))
			})
			evictBodyFile(t, h, found)
			_, err := h.read("tile")
			require.NoError(t, err)
			if getCachedBytes(t, path, size) > 0 {
				count++
			}
		}
		return count
	}
	// Each bound fails by chance with a probability below 1e-14.
	count := countCachedReads(time.Millisecond)
	require.Positive(t, count)
	require.Less(t, count, readCount/4)
	require.Equal(t, readCount, countCachedReads(20*time.Millisecond))
}

func TestUncachedReadVerifiesEachRangeAndReportsDamage(t *testing.T) {
	const size, damagedOffset = 5_000_001, 3_000_000
	h := openOnRealDisk(t)
	item := makeObject("tile", 1, size)
	h.apply(item)
	found := h.lookup(item.Key)
	readRange := func(offset, length int64) ([]byte, error) {
		return h.readBodyUncached((*schema.Entry)(found), offset, length, new([]byte))
	}
	for _, part := range [][2]int64{{0, size}, {1, 1}, {4095, 1 << 20}, {size - 1, 1}, {size - 70_000, 70_000}} {
		data, err := readRange(part[0], part[1])
		require.NoError(t, err)
		require.True(t, bytes.Equal(item.Body[part[0]:][:part[1]], data), "offset and length %v", part)
	}
	_, err := readRange(1, size)
	require.ErrorIs(t, err, extent.ErrRange)

	file, err := os.OpenFile(h.getBodyPath(found.Location), os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()
	_, err = file.WriteAt([]byte{^item.Body[damagedOffset]}, found.Location.Offset+damagedOffset)
	require.NoError(t, err)
	_, err = readRange(0, size)
	require.ErrorIs(t, err, replica.ErrDamaged)
}
