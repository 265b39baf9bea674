package keyindex

import (
	"bufio"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// tableBufferBytes replaces Pebble's own 4 KiB, with which system calls are a fifth of a compaction's CPU time.
const tableBufferBytes = 64 << 10

// bufferedTable is a table that Pebble is writing. Pebble only appends to it.
type bufferedTable struct {
	vfs.File
	buffer *bufio.Writer
}

func newBufferedTable(file vfs.File) bufferedTable {
	return bufferedTable{file, bufio.NewWriterSize(file, tableBufferBytes)}
}

func (f bufferedTable) Write(data []byte) (int, error) { return f.buffer.Write(data) }

func (f bufferedTable) Sync() error { return errors.Join(f.buffer.Flush(), f.File.Sync()) }

func (f bufferedTable) SyncData() error { return errors.Join(f.buffer.Flush(), f.File.SyncData()) }

func (f bufferedTable) SyncTo(length int64) (fullSync bool, err error) {
	if err := f.buffer.Flush(); err != nil {
		return false, err
	}
	return f.File.SyncTo(length)
}

func (f bufferedTable) Close() error { return errors.Join(f.buffer.Flush(), f.File.Close()) }
