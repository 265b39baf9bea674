package filesystem

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"plenum/internal/recycle"
)

// requireAlignedPieces returns how many bytes of parts are written in place.
func requireAlignedPieces(t *testing.T, parts [][]byte, pieceBytes int) (inPlaceBytes int) {
	require.NoError(t, alignParts(slices.Clone(parts), pieceBytes, func(vector [][]byte) error {
		size := 0
		for _, blocks := range vector {
			if size += len(blocks); recycle.RequestArena.Contains(blocks) {
				inPlaceBytes += len(blocks)
			}
			require.Zero(t, (uintptr(len(blocks))|uintptr(unsafe.Pointer(&blocks[0])))%DirectAlignment)
		}
		require.LessOrEqual(t, size, pieceBytes)
		return nil
	}))
	return inPlaceBytes
}

func TestOnlyTheLastBlockOfAReceivedBodyIsCopied(t *testing.T) {
	const size = 5<<20 + 100
	body := recycle.RequestArena.GetBuffer(size)
	defer recycle.PutBuffer(body)
	parts := [][]byte{make([]byte, DirectAlignment), *body, make([]byte, DirectAlignment-100)}
	require.Equal(t, size-100, requireAlignedPieces(t, parts, 1<<20))
}

func TestWriteDirectlyStoresTheConcatenationOfAnyParts(t *testing.T) {
	path, random := filepath.Join(t.TempDir(), "file"), rand.New(rand.NewPCG(3, 4))
	file, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer file.Close()
	t.Log("direct writes:", EnableDirectWrites(file, 1<<30))
	content := make([]byte, 48<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content) // It never fails.
	selectSize := func(unit int) int { return unit * random.IntN(1<<random.IntN(23)/unit+1) }
	for offset := 0; offset < len(content); {
		end := min(offset+DirectAlignment+selectSize(DirectAlignment), len(content))
		var parts [][]byte
		for remainder := content[offset:end]; len(remainder) > 0 || random.IntN(2) == 0; {
			size := min(selectSize([]int{1, DirectAlignment}[random.IntN(2)]), len(remainder))
			part := remainder[:size]
			if random.IntN(2) == 0 {
				received := recycle.RequestArena.GetBuffer(size)
				defer recycle.PutBuffer(received)
				part = append((*received)[:0], part...)
			}
			parts, remainder = append(parts, part), remainder[size:]
		}
		pieceBytes := int64(16*DirectAlignment + selectSize(DirectAlignment))
		requireAlignedPieces(t, parts, int(pieceBytes))
		require.NoError(t, WriteDirectly(file, int64(offset), parts, pieceBytes))
		offset = end
	}
	stored, err := os.ReadFile(path)
	require.NoError(t, err)
	require.True(t, bytes.Equal(content, stored), "the file differs")
}
