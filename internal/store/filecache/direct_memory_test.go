package filecache

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestDirectReadsBeyondTheIdlePagesMapNoMemory(t *testing.T) {
	path, content := filepath.Join(t.TempDir(), "file"), make([]byte, 3*hugePageSize)
	_, _ = rand.Read(content) // It never fails.
	require.NoError(t, os.WriteFile(path, content, 0o600))
	file, err := vfs.Default.Open(path)
	require.NoError(t, err)
	defer file.Close()
	for range maxIdlePages {
		page, err := getHugePage()
		require.NoError(t, err)
		defer page.release()
	}
	for _, length := range []int{1, 20_000, 2*hugePageSize + 1} {
		data := make([]byte, length)
		_, err := DirectReader{file}.ReadAt(data, 4000)
		require.NoError(t, err)
		require.Equal(t, content[4000:][:length], data)
	}
	require.Zero(t, len(idlePages.stack))
}
