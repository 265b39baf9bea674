package filecache

import (
	"bytes"
	"crypto/rand"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"plenum/internal/recycle"
	"plenum/test/prerequisite"
)

func TestConcurrentReadsEqualPreadWithAndWithoutAIO(t *testing.T) {
	const readerCount, length, tailBytes = 2 * maxAsyncReads, 2 * directAlignment, 100
	path, content := filepath.Join(t.TempDir(), "file"), make([]byte, readerCount*length+tailBytes)
	_, _ = rand.Read(content) // It never fails.
	require.NoError(t, os.WriteFile(path, content, 0o600))
	descriptor, err := unix.Open(path, unix.O_RDONLY|unix.O_DIRECT, 0)
	if err != nil {
		prerequisite.ReportMissing(t, "the file system of TMPDIR does not support O_DIRECT: %v", err)
	}
	defer unix.Close(descriptor)
	blocks, buffer := recycle.GetAlignedBuffer(readerCount * length)
	defer recycle.PutBuffer(buffer)
	_, misalignedError := unix.Pread(descriptor, blocks[:length], 1)

	for _, queue := range []*aioQueue{getAIOQueue(), {}} {
		freeCount := len(queue.freeIndexes)
		_, isSubmitted := queue.tryRead(descriptor, blocks[:length], 0)
		require.Equal(t, freeCount > 0, isSubmitted)
		var readers sync.WaitGroup
		for index := range readerCount {
			readers.Go(func() {
				data := blocks[index*length:][:length]
				for _, offset := range []int{index * length, readerCount * length, 0} {
					if count, err := queue.readBlocks(descriptor, data, int64(offset)); assert.NoError(t, err) {
						assert.True(t, bytes.Equal(content[offset:min(offset+length, len(content))], data[:count]), "offset %d", offset)
					}
					_, err := queue.readBlocks(-1, data, 0)
					assert.ErrorIs(t, err, unix.EBADF)
					_, err = queue.readBlocks(descriptor, data, 1)
					assert.Equal(t, misalignedError, err)
				}
			})
		}
		readers.Wait()
		require.Len(t, queue.freeIndexes, freeCount)
	}
}
