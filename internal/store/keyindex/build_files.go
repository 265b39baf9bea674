package keyindex

import (
	"cmp"
	"errors"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"plenum/internal/store/datadir"
	"plenum/internal/store/filesystem"
)

// tableCompressionRatio is the least that compression is expected to gain for a table.
const tableCompressionRatio = 2

// buildFiles is the directory with the temporary files of a Builder. It is safe for concurrent use.
type buildFiles struct {
	directory *datadir.Directory
	// create makes the directory at its first call.
	create    func() error
	fileCount atomic.Int64
}

func newBuildFiles(d *datadir.Directory) *buildFiles {
	return &buildFiles{directory: d, create: sync.OnceValue(func() error { return d.MakeDirectory(d.GetPath(buildName)) })}
}

// writeFile returns the path of a new file with data.
func (f *buildFiles) writeFile(data []byte, mustSync bool) (path string, err error) {
	d := f.directory
	path = d.GetPath(buildName, strconv.FormatInt(f.fileCount.Add(1), 10))
	write := func() error {
		file, err := d.FS.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		if _, err = file.WriteAt(data, 0); err == nil && mustSync {
			err = file.Sync()
		}
		return errors.Join(err, file.Close())
	}
	if err = f.create(); err == nil {
		err = d.WriteWithSpare(func() error { return d.RetryTransient(write) })
	}
	return path, d.HandleWriteError(err)
}

// takeFile returns the content of the file at path, and deletes it.
func (f *buildFiles) takeFile(path string) ([]byte, error) {
	data, err := filesystem.ReadFile(f.directory.FS, path)
	return data, cmp.Or(err, f.directory.FS.Remove(path))
}

// tableWriter writes ascending keys to tables for the last level. No table has two key spaces, so the tables
// of several writers do not overlap.
type tableWriter struct {
	index   *Index
	files   *buildFiles
	pairs   pairBuffer
	space   byte
	workers bufferWorkers

	mutex sync.Mutex
	paths []string
}

func (w *tableWriter) add(key, value []byte) (err error) {
	maxBytes := tableCompressionRatio * w.index.options.scaleToDisk(lowerFileBytes, minTablesPerDisk)
	if len(w.pairs) > 0 && (key[0] != w.space || int64(len(w.pairs)) >= maxBytes) {
		w.pairs, err = w.workers.exchange(w.pairs, w.writeTable)
	}
	w.pairs, w.space = w.pairs.appendPair(key, value), key[0]
	return err
}

// flush returns when paths has all keys.
func (w *tableWriter) flush() (err error) {
	if len(w.pairs) > 0 {
		err = w.writeTable(w.pairs)
	}
	w.pairs = nil
	return cmp.Or(err, w.workers.wait())
}

func (w *tableWriter) writeTable(pairs pairBuffer) error {
	var table objstorage.MemObj
	writer := w.index.newTableWriter(&table)
	var err error
	for len(pairs) > 0 && err == nil {
		var key, value []byte
		key, value, pairs = pairs.cutPair()
		err = writer.Set(key, value)
	}
	if err := errors.Join(err, writer.Close()); err != nil {
		return err
	}
	path, err := w.files.writeFile(table.Data(), true)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.paths = append(w.paths, path)
	return err
}

// newTableWriter returns the writer of a table that Pebble can ingest into its last level.
func (x *Index) newTableWriter(table *objstorage.MemObj) *sstable.Writer {
	return sstable.NewWriter(table, x.pebbleOptions.MakeWriterOptions(len(x.pebbleOptions.Levels)-1, x.db.TableFormat()))
}
