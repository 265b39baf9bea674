package filecache

import (
	"bytes"
	"crypto/rand"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"plenum/internal/recycle"
)

func TestDirectReadsReturnEveryRangeAlsoWithAFullArena(t *testing.T) {
	path, content := filepath.Join(t.TempDir(), "file"), make([]byte, 3*maxCopiedBytes+5)
	_, _ = rand.Read(content) // It never fails.
	require.NoError(t, os.WriteFile(path, content, 0o600))
	file, err := vfs.Default.Open(path)
	require.NoError(t, err)
	defer file.Close()
	memory := make([]byte, len(content)+3*directAlignment)
	memory = memory[getPadding(memory):]
	checkRanges := func() {
		for _, mode := range []ReadMode{DirectRead, InPlaceRead} {
			for _, offset := range []int{0, 4000, directAlignment} {
				for _, length := range []int{0, 1, 20_000, 2*maxCopiedBytes + 1, len(content) - offset} {
					for _, data := range [][]byte{memory[:length], memory[:length:length], memory[1:][:length]} {
						clear(memory)
						_, err := mode.GetReader(file).ReadAt(data, int64(offset))
						require.NoError(t, err)
						require.True(t, bytes.Equal(content[offset:][:length], data), "%d bytes at offset %d", length, offset)
						end := length + 1
						if mode == InPlaceRead && cap(data) > length {
							end = alignLength(length) + 1
						}
						require.Equal(t, make([]byte, directAlignment), memory[end:][:directAlignment])
					}
				}
			}
			_, err := mode.GetReader(file).ReadAt(memory[:len(content)+1], 0)
			require.ErrorIs(t, err, io.EOF)
		}
	}
	checkRanges()
	require.Zero(t, recycle.GetUsedArenaBytes())
	defer recycle.PutBuffer(recycle.GetHugeBuffer(recycle.ArenaBytes))
	checkRanges()
}
