package filecache

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"plenum/test/prerequisite"
)

func TestCachedReaderReadsOnlyThePageCache(t *testing.T) {
	path, content := filepath.Join(t.TempDir(), "file"), bytes.Repeat([]byte("0123456789"), 10_000)
	require.NoError(t, os.WriteFile(path, content, 0o600))
	cache := New(vfs.Default, 1)
	defer cache.EvictAll()
	require.Nil(t, cache.GetIfOpen(1))
	file, err := cache.Open(1, func(uint64) string { return path })
	require.NoError(t, err)
	defer file.Release()
	reader, data := CachedReader{file}, make([]byte, 10_000)

	_, err = reader.ReadAt(data, int64(len(content))-1)
	require.ErrorIs(t, err, ErrNotCached, "the range ends after the file")
	if !file.isMemoryBacked {
		require.NoError(t, file.Sync())
		require.NoError(t, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		_, err = reader.ReadAt(data, 4095)
		require.ErrorIs(t, err, ErrNotCached)
		_, err = file.ReadAt(data, 4095)
		require.NoError(t, err)
	}
	if _, err := unix.Preadv2(int(file.Fd()), [][]byte{data}, 4095, unix.RWF_NOWAIT); err != nil && !file.isMemoryBacked {
		prerequisite.ReportMissing(t, "the file system of TMPDIR does not support RWF_NOWAIT: %v", err)
	}
	clear(data)
	_, err = reader.ReadAt(data, 4095)
	require.NoError(t, err)
	require.Equal(t, content[4095:][:len(data)], data)
}
