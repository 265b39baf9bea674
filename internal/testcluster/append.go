package testcluster

import (
	"bytes"
	"errors"
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// appendingFile turns the WriteAt calls that move forward in a file of a MemFS into
// Write calls. WriteAt grows such a file byte by byte, which under the race detector
// takes longer than the timeouts of the code under test.
type appendingFile struct {
	vfs.File

	mutex sync.Mutex
	// position is the offset of the caller's next Read or Write, and cursor that of File's.
	position, cursor int64
}

func (f *appendingFile) Read(buffer []byte) (int, error) {
	count, err := f.ReadAt(buffer, f.position)
	f.position += int64(count)
	if count > 0 && errors.Is(err, io.EOF) {
		err = nil
	}
	return count, err
}

func (f *appendingFile) Write(data []byte) (int, error) {
	count, err := f.WriteAt(data, f.position)
	f.position += int64(count)
	return count, err
}

func (f *appendingFile) WriteAt(data []byte, offset int64) (int, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if offset > f.cursor {
		skippedBytes, _ := io.CopyN(io.Discard, f.File, offset-f.cursor) // It stops at the end of the file.
		f.cursor += skippedBytes
	}
	if offset != f.cursor {
		return f.File.WriteAt(data, offset)
	}
	count, err := f.File.Write(bytes.Clone(data)) // Write may change its argument.
	f.cursor += int64(count)
	return count, err
}
