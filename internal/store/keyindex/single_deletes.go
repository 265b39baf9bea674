package keyindex

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
)

// 0.2.0 wrote single deletes to versionSpace and tombstoneSpace. Pebble panics if a read fails while a compaction drops one, so
// an upgraded index replaces those key spaces with copies before its first compaction (journal/bug-index-panic-after-upgrade.md).

// copiedTableName is the file in the index's directory from which Pebble ingests each copy.
const copiedTableName = "COPIED-TABLE"

// removeSingleDeletes must precede the first compaction. It does nothing after its result has been flushed once.
func (x *Index) removeSingleDeletes() error {
	_, closer, err := x.db.Get([]byte{noSingleDeletesSpace})
	switch {
	case err == nil:
		return closer.Close()
	case !errors.Is(err, pebble.ErrNotFound):
		return x.handleReadError(err)
	case x.directory.IsReadOnly():
		return nil
	case x.GetOverview().Position.Commit > 0:
		x.options.Logger.Info("copying the version index of an earlier release")
		for keys := (pebble.KeyRange{Start: []byte{tombstoneSpace}, End: []byte{versionSpace + 1}}); !bytes.Equal(keys.Start, keys.End); {
			if keys.Start, err = x.replaceFirstTable(keys); err != nil {
				return fmt.Errorf("copy the version index: %w", err)
			}
		}
	}
	u := x.beginUpdate()
	u.write(1, []byte{noSingleDeletesSpace}, nil)
	return x.writeBatch(u.batch, &u.Overview)
}

// replaceFirstTable atomically replaces as much of keys as fills one table with its live keys, and returns the end of that part.
func (x *Index) replaceFirstTable(keys pebble.KeyRange) (end []byte, err error) {
	var table objstorage.MemObj
	writer := x.newTableWriter(&table)
	keyCount, maxBytes := 0, uint64(x.options.scaleToDisk(lowerFileBytes, minTablesPerDisk))
	err = x.iterate(keys.Start, keys.End, func(iterator *pebble.Iterator) error {
		for valid := iterator.First(); valid; valid = iterator.Next() {
			if writer.Raw().EstimatedSize() >= maxBytes {
				keys.End = bytes.Clone(iterator.Key())
				break
			}
			value, err := iterator.ValueAndErr()
			if err != nil {
				return x.handleReadError(err)
			} else if err := writer.Set(iterator.Key(), value); err != nil {
				return err
			}
			keyCount++
		}
		return nil
	})
	if err := errors.Join(err, writer.Close()); err != nil {
		return nil, err
	}
	if name := x.directory.FS.PathJoin(DirectoryName, copiedTableName); keyCount == 0 {
		err = x.db.Excise(x.lifecycle.Context(), keys)
	} else if err = x.directory.WriteFile(name, table.Data()); err == nil {
		_, err = x.db.IngestAndExcise(x.lifecycle.Context(), []string{x.directory.GetPath(name)}, nil, nil, keys)
	}
	return keys.End, cmp.Or(x.lifecycle.Err(), err)
}
