package target

import (
	"bytes"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDirectoryCreatesEachFileOnceAndListsInOrder(t *testing.T) {
	ctx, directory := t.Context(), filepath.Join(t.TempDir(), "target")
	store, err := Open(directory, Options{IsWriter: true})
	require.NoError(t, err)
	defer store.Close()
	for _, name := range []string{"log/2", "log/1", "packs/b/1", "packs/a/2", "marker"} {
		require.NoError(t, store.Create(ctx, name, []byte(name)))
	}
	require.ErrorIs(t, store.Create(ctx, "log/1", []byte("other")), fs.ErrExist)
	data, err := store.Read(ctx, "log/1")
	require.NoError(t, err)
	require.Equal(t, "log/1", string(data))
	output := make([]byte, 10)
	count, err := store.ReadAt(ctx, "log/1", output, 3)
	require.NoError(t, err)
	require.Equal(t, "/1", string(output[:count]))

	require.NoError(t, os.Mkdir(filepath.Join(directory, "lost+found"), 0))
	listNames := func(directory, after string) (names []string) {
		require.NoError(t, store.List(ctx, directory, after, func(name string, size int64) error {
			require.EqualValues(t, len(name), size)
			names = append(names, name)
			return nil
		}))
		return names
	}
	require.Equal(t, []string{"log/1", "log/2", "marker", "packs/a/2", "packs/b/1"}, listNames("", ""))
	require.Equal(t, []string{"log/2"}, listNames("log/", "log/1"))
	require.Empty(t, listNames("absent/", ""))
	for range 2 {
		require.NoError(t, store.Delete(ctx, "log/1"))
	}
	_, err = store.ReadAt(ctx, "log/1", output, 0)
	require.ErrorIs(t, err, fs.ErrNotExist)
}

func TestWriterRemovesOnlyAbandonedTemporaryFiles(t *testing.T) {
	directory := t.TempDir()
	abandoned, recent := filepath.Join(directory, temporaryDirectory, "abandoned"), filepath.Join(directory, temporaryDirectory, "recent")
	require.NoError(t, os.Mkdir(filepath.Dir(recent), 0o700))
	require.NoError(t, os.WriteFile(abandoned, nil, 0o600))
	require.NoError(t, os.WriteFile(recent, nil, 0o600))
	require.NoError(t, os.Chtimes(abandoned, time.Time{}, time.Now().Add(-2*abandonedAge)))
	store, err := Open(directory, Options{IsWriter: true})
	require.NoError(t, err)
	defer store.Close()
	require.NoFileExists(t, abandoned)
	require.FileExists(t, recent)
}

func TestLargeFileKeepsItsSizeAndIsReadAtAnyOffset(t *testing.T) {
	store, err := Open(t.TempDir(), Options{IsWriter: true})
	require.NoError(t, err)
	defer store.Close()
	for _, size := range []int{minDirectBytes - 1, minDirectBytes, minDirectBytes + 1, 5<<20 + 4095} {
		name, content := strconv.Itoa(size), make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(content)
		require.NoError(t, store.Create(t.Context(), name, content))
		for _, offset := range []int{0, 1, 4096, size - 1, size} {
			for _, length := range []int{minDirectBytes, size - offset, size - offset + 1} {
				output := make([]byte, length)
				count, err := store.ReadAt(t.Context(), name, output, int64(offset))
				require.NoError(t, err)
				require.True(t, bytes.Equal(content[offset:min(offset+length, size)], output[:count]), "%d bytes at %d of %d", length, offset, size)
			}
		}
	}
}
