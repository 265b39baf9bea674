package filesystem

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// checkedFile refuses what O_DIRECT would on any file system, and a write above maxBytes.
type checkedFile struct {
	vfs.File
	t        *testing.T
	maxBytes int64
}

func (f checkedFile) WriteAt(data []byte, offset int64) (int, error) {
	require.Zero(f.t, (int64(len(data))|offset)%DirectAlignment, "%d bytes at offset %d", len(data), offset)
	require.LessOrEqual(f.t, int64(len(data)), f.maxBytes)
	return f.File.WriteAt(data, offset)
}

func TestWriteDirectlyStoresTheConcatenationOfAnyParts(t *testing.T) {
	path, random := filepath.Join(t.TempDir(), "file"), rand.New(rand.NewPCG(3, 4))
	file, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer file.Close()
	t.Log("direct writes:", EnableDirectWrites(file, 1<<30))
	content := make([]byte, 24<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content) // It never fails.
	selectSize := func(unit int) int { return unit * random.IntN(1<<random.IntN(23)/unit+1) }
	for offset := 0; offset < len(content); {
		end := min(offset+DirectAlignment+selectSize(DirectAlignment), len(content))
		var parts [][]byte
		for remainder := content[offset:end]; len(remainder) > 0 || random.IntN(2) == 0; {
			size := min(selectSize(1), len(remainder))
			parts, remainder = append(parts, remainder[:size]), remainder[size:]
		}
		pieceBytes := int64(16*DirectAlignment + selectSize(DirectAlignment))
		require.NoError(t, WriteDirectly(checkedFile{file, t, pieceBytes}, int64(offset), parts, pieceBytes))
		offset = end
	}
	stored, err := os.ReadFile(path)
	require.NoError(t, err)
	require.True(t, bytes.Equal(content, stored), "the file differs")
}
