package tablelookup

import (
	"bytes"
	"context"
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/block/blockkind"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/sstable/rowblk"

	"plenum/internal/store/filecache"
)

// searchResult is the result of the search of one table.
type searchResult uint8

const (
	keyAbsent searchResult = iota
	// keyFound includes a deletion marker.
	keyFound
	searchFailed
)

// cursor has the state and the buffers of one lookup. It is the objstorage.ReadHandle of its block reads.
type cursor struct {
	objstorage.NoopReadHandle
	finder  *Finder
	key     []byte
	mayWait bool
	file    io.ReaderAt

	buffers    block.BufferPool
	separators rowblk.Iter
	// rows keeps its block for the next lookup, which in a sorted batch often needs the same one.
	rows       colblk.DataBlockIter
	rowsTable  *table
	rowsHandle block.Handle
}

var cursorPool = sync.Pool{New: func() any {
	c := new(cursor)
	c.buffers.Init(2) // A block as it is stored, and decompressed.
	return c
}}

// ReadAt implements objstorage.ReadHandle.
func (c *cursor) ReadAt(_ context.Context, data []byte, offset int64) error {
	_, err := c.file.ReadAt(data, offset)
	return err
}

// searchTable calls visit if the newest entry of c.key in t has a value.
func (c *cursor) searchTable(t *table, visit func(value []byte)) searchResult {
	options, index := c.finder.options.Pebble, t.index.Load()
	if index == nil {
		return searchFailed
	} else if index.filter != nil && !options.Levels[0].FilterPolicy.MayContain(pebble.TableFilter, index.filter, c.key) {
		return keyAbsent
	}
	comparer := options.Comparer
	if c.separators.Init(comparer.Compare, comparer.ComparePointSuffixes, comparer.Split, index.separators, block.NoTransforms) != nil {
		return searchFailed
	}
	// This is the first block that may have the key, so it has the newest entry, whose value is never in a value block.
	separator := c.separators.SeekGE(c.key, 0)
	if separator == nil {
		return keyAbsent
	}
	handle, _ := block.DecodeHandle(separator.InPlaceValue())
	if (t != c.rowsTable || handle != c.rowsHandle) && c.loadRows(t, index, handle) != nil {
		return searchFailed
	}
	row := c.rows.SeekGE(c.key, 0)
	if row == nil || !bytes.Equal(row.K.UserKey, c.key) {
		return keyAbsent
	}
	switch row.Kind() {
	case pebble.InternalKeyKindSet, pebble.InternalKeyKindSetWithDelete:
		visit(row.InPlaceValue())
		return keyFound
	case pebble.InternalKeyKindDelete:
		return keyFound
	default:
		return searchFailed
	}
}

// loadRows replaces the block in c.rows.
func (c *cursor) loadRows(t *table, index *tableIndex, handle block.Handle) error {
	c.rowsTable = nil
	_ = c.rows.Close() // It only releases the previous buffer.
	buffer, err := c.readDataBlock(t, index, handle)
	if err != nil {
		return err
	}
	options := c.finder.options.Pebble
	c.rows.InitOnce(options.KeySchemas[options.KeySchema], options.Comparer, nil)
	if err := c.rows.InitHandle(options.Comparer, buffer, block.NoTransforms); err != nil {
		return err
	}
	c.rowsTable, c.rowsHandle = t, handle
	return nil
}

// readDataBlock returns a verified block in c.buffers.
func (c *cursor) readDataBlock(t *table, index *tableIndex, handle block.Handle) (_ block.BufferHandle, err error) {
	options := c.finder.options.Pebble
	readerOptions := block.ReaderOptions{LoggerAndTracer: options.LoggerAndTracer}
	var file *filecache.File
	if c.mayWait {
		if file, err = c.finder.openTable(t); err != nil {
			return block.BufferHandle{}, err
		}
		c.file, readerOptions.LoadBlockSema = file, options.LoadBlockSema
	} else if file = c.finder.files.GetIfOpen(t.number); file != nil {
		c.file = filecache.CachedReader{File: file}
	} else {
		return block.BufferHandle{}, filecache.ErrNotCached
	}
	defer file.Release()
	var reader block.Reader
	reader.Init(nil, readerOptions, index.checksumType)
	return reader.Read(context.Background(), block.ReadEnv{BufferPool: &c.buffers}, c, handle, blockkind.SSTableData,
		func(metadata *block.Metadata, data []byte) error {
			return colblk.InitDataBlockMetadata(options.KeySchemas[options.KeySchema], metadata, data)
		})
}
