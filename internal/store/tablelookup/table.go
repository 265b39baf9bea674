package tablelookup

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/block/blockkind"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/sstable/rowblk"

	"plenum/internal/store/filecache"
	"plenum/internal/store/filesystem"
)

// restartInterval separators share their prefixes, so that a data block costs about 24 bytes of memory.
const restartInterval = 16

var errUnsupportedTable = errors.New("the table has row blocks, range deletions or values in other files")

// table is one file of the database.
type table struct {
	number            uint64
	smallest, largest []byte
	// index is nil until the table is loaded, and stays so if that has failed.
	index atomic.Pointer[tableIndex]
	// Only Refresh uses these.
	isLoadFinished, isInLastLevel bool
}

// tableIndex is immutable. Its large parts have no pointers, so they cost a garbage collection nothing.
type tableIndex struct {
	// separators is a row block. It maps a key from the last one of each data block on to the handle of that block.
	separators []byte
	// filter is nil in the last level, where it would take five times the memory of the separators.
	filter       []byte
	checksumType block.ChecksumType
}

func (i *tableIndex) getSize() int64 {
	if i == nil {
		return 0
	}
	return int64(len(i.separators) + len(i.filter))
}

func newTable(info *pebble.SSTableInfo) *table {
	// A virtual table has no file of its own.
	return &table{number: uint64(info.FileNum), smallest: info.Smallest.UserKey, largest: info.Largest.UserKey, isLoadFinished: info.Virtual}
}

func (t *table) dropFilter() {
	t.isInLastLevel = true
	if index := t.index.Load(); index != nil && index.filter != nil {
		t.index.Store(&tableIndex{separators: index.separators, checksumType: index.checksumType})
	}
}

func (f *Finder) openTable(t *table) (*filecache.File, error) {
	return f.files.Open(t.number, func(number uint64) string {
		return f.options.FS.PathJoin(f.options.Directory, fmt.Sprintf("%06d.sst", number))
	})
}

// loadTable sets t.index. It leaves any damage for the database to find and report.
func (f *Finder) loadTable(t *table) {
	file, err := f.openTable(t)
	if err == nil {
		defer file.Release()
		var index *tableIndex
		index, err = f.readIndex(file, !t.isInLastLevel)
		t.index.Store(index)
	}
	t.isLoadFinished = !filesystem.IsTransient(err)
}

// readIndex returns nil with any error.
func (f *Finder) readIndex(file *filecache.File, readsFilter bool) (*tableIndex, error) {
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return nil, err
	}
	// The reader is never closed, since that would only close the shared file.
	reader, err := sstable.NewReader(context.Background(), readable, f.options.Pebble.MakeReaderOptions())
	if err != nil {
		return nil, err
	}
	layout, err := reader.Layout()
	if err != nil {
		return nil, err
	} else if !layout.Format.BlockColumnar() || reader.Attributes.Intersects(sstable.AttributeRangeDels|sstable.AttributeBlobValues) {
		return nil, errUnsupportedTable
	}
	index := &tableIndex{checksumType: reader.BlockReader().ChecksumType()}
	if index.separators, err = readSeparators(reader, layout.Index); err != nil {
		return nil, err
	}
	if readsFilter && len(layout.Filter) > 0 {
		if index.filter, err = readBlock(reader, layout.Filter[0].Handle, blockkind.Filter); err != nil {
			return nil, err
		}
	}
	return index, nil
}

func readBlock(reader *sstable.Reader, handle block.Handle, kind block.Kind) ([]byte, error) {
	buffer, err := reader.BlockReader().Read(context.Background(), block.NoReadEnv, nil, handle, kind, func(*block.Metadata, []byte) error { return nil })
	if err != nil {
		return nil, err
	}
	defer buffer.Release()
	return bytes.Clone(buffer.BlockData()), nil
}

// readSeparators returns the value of tableIndex.separators, given the handles of the lowest index blocks.
func readSeparators(reader *sstable.Reader, handles []block.Handle) ([]byte, error) {
	writer := rowblk.Writer{RestartInterval: restartInterval}
	value := make([]byte, 2*binary.MaxVarintLen64)
	for _, handle := range handles {
		data, err := readBlock(reader, handle, blockkind.SSTableIndex)
		if err != nil {
			return nil, err
		}
		var entries colblk.IndexIter
		if err := entries.Init(reader.Comparer, data, block.NoTransforms); err != nil {
			return nil, err
		}
		for valid := entries.First(); valid; valid = entries.Next() {
			dataHandle, err := entries.BlockHandleWithProperties()
			if err == nil {
				err = writer.Add(pebble.MakeInternalKey(entries.Separator(), 0, pebble.InternalKeyKindSet), value[:dataHandle.Handle.EncodeVarints(value)])
			}
			if err != nil {
				return nil, err
			}
		}
	}
	return slices.Clone(writer.Finish()), nil
}
