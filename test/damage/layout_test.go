package damage

import (
	"bytes"
	"encoding/binary"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/stretchr/testify/require"

	"plenum/internal/replica"
	"plenum/internal/store/commitlog"
	"plenum/internal/store/keyindex"
	"plenum/internal/store/schema"
)

// numberPattern matches a blob ID or a file number.
var numberPattern = regexp.MustCompile(`[0-9a-f]{32}|[0-9]+`)

// formatPath returns filePath as one element of a test name.
func formatPath(filePath string) string {
	if filePath == "/" {
		return "all"
	}
	return strings.ReplaceAll(strings.TrimPrefix(filePath, "/"), "/", ":")
}

// getFileKind returns a name that all files of one format and directory share.
func getFileKind(filePath string) string {
	return numberPattern.ReplaceAllString(formatPath(filePath), "N")
}

// findBoundaries returns the ascending offsets at which a structure of a file starts or ends,
// including 0 and the file's size.
func (h *history) findBoundaries(t *testing.T, filePath string) []int {
	data, name := h.files[filePath], path.Base(filePath)
	var offsets []int
	switch {
	case len(data) == 0:
		return []int{0}
	case keyindex.IsTable(name):
		offsets = findTableBlocks(t, data)
	case strings.HasPrefix(name, "MANIFEST-"):
		offsets = findManifestRecords(data)
	case path.Base(path.Dir(filePath)) == commitlog.DirectoryName:
		offsets = findFrames(data)
		require.NotEmpty(t, offsets, "%s has no frame", filePath)
		offsets = append(offsets, h.findExtents(data)...)
	default:
		offsets = h.findExtents(data)
	}
	if offsets == nil { // One checksum covers such a file, so it is split evenly.
		for part := range 8 {
			offsets = append(offsets, len(data)*part/8)
		}
	}
	offsets = slices.DeleteFunc(append(offsets, 0, len(data)), func(offset int) bool { return offset > len(data) })
	slices.Sort(offsets)
	return slices.Compact(offsets)
}

// findTableBlocks returns the start of each block and block trailer of a Pebble table.
func findTableBlocks(t *testing.T, data []byte) (offsets []int) {
	reader, err := sstable.NewMemReader(data, sstable.ReaderOptions{})
	require.NoError(t, err)
	defer reader.Close()
	layout, err := reader.Layout()
	require.NoError(t, err)
	handles := append([]block.Handle{layout.TopIndex, layout.Properties, layout.MetaIndex, layout.Footer}, layout.Index...)
	for _, dataBlock := range layout.Data {
		handles = append(handles, dataBlock.Handle)
	}
	for _, filter := range layout.Filter {
		handles = append(handles, filter.Handle)
	}
	for _, handle := range handles {
		offsets = append(offsets, int(handle.Offset), int(handle.Offset+handle.Length))
	}
	return offsets
}

// findManifestRecords returns the start of each checksum, length and payload of a Pebble manifest
// that is smaller than one block of 32 KiB.
func findManifestRecords(data []byte) (offsets []int) {
	const lengthOffset, headerSize = 4, 7
	for start := 0; start+headerSize <= len(data); {
		offsets = append(offsets, start, start+lengthOffset, start+headerSize)
		start += headerSize + int(binary.LittleEndian.Uint16(data[start+lengthOffset:]))
	}
	return offsets
}

// findFrames returns the start of each header, body section, decision section and continuation
// marker of a segment, by docs/disk-format.md.
func findFrames(data []byte) (offsets []int) {
	const magicPrefix, bodyBytesOffset, decisionBytesOffset = "\xf7PL", 12, 16
	for start := 0; bytes.HasPrefix(data[start:], []byte(magicPrefix)); {
		bodyStart := start + commitlog.FrameHeaderSize
		decisionStart := bodyStart + int(binary.LittleEndian.Uint32(data[start+bodyBytesOffset:]))
		offsets = append(offsets, start, bodyStart, decisionStart)
		start = decisionStart + int(binary.LittleEndian.Uint32(data[start+decisionBytesOffset:]))
	}
	return offsets
}

// findExtents returns the start, the last block, the checksums and the end of each body and blob chunk in data.
func (h *history) findExtents(data []byte) (offsets []int) {
	addExtent := func(content []byte) {
		start, size := bytes.Index(data, content), len(content)
		if start >= 0 && size > 0 {
			offsets = append(offsets, start, start+(size-1)/schema.BlockSize*schema.BlockSize, start+size,
				start+int(schema.GetStoredSize(int64(size))))
		}
	}
	for _, state := range h.model {
		for _, w := range state.writes {
			content := w.content
			for _, blob := range w.Blobs {
				for chunk := range slices.Chunk(content[:blob.Size], replica.BlobChunkSize) {
					addExtent(chunk)
				}
				content = content[blob.Size:]
			}
			addExtent(content)
		}
	}
	return offsets
}
