// Package entrydb keeps the entries of a backup in a Pebble database, so that the memory of a
// follower or a restore does not depend on their number. The target can always replace that database.
package entrydb

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"plenum/internal/backup/archive"
	"plenum/internal/record"
	"plenum/internal/wire"
)

// entrySpace is the first byte of the database key of an entry. The owner of the database may use all other values.
const entrySpace = "e"

const (
	memTableBytes, maxMemTableCount = 32 << 20, 3
	// Pebble charges the memtables to the block cache.
	cacheBytes = 64<<20 + maxMemTableCount*memTableBytes
)

// ErrStop ends a scan early and without an error.
var ErrStop = errors.New("stop")

// silentLogger drops Pebble's reports. Its errors also reach the calls that they affect.
type silentLogger struct{}

func (silentLogger) Infof(string, ...any)  {}
func (silentLogger) Errorf(string, ...any) {}
func (silentLogger) Fatalf(format string, arguments ...any) {
	panic(fmt.Sprintf("the backup's index has failed; check the space and the health of its disk: "+format, arguments...))
}

// Open opens or creates the database in directory. One that isTemporary does not survive a crash.
func Open(fs vfs.FS, directory string, isTemporary bool) (*pebble.DB, error) {
	options := &pebble.Options{
		FS: fs, Logger: silentLogger{}, CacheSize: cacheBytes, MemTableSize: memTableBytes, MemTableStopWritesThreshold: maxMemTableCount,
		DisableWAL: isTemporary, FormatMajorVersion: pebble.FormatColumnarBlocks, L0CompactionThreshold: 6, L0StopWritesThreshold: 24, LBaseMaxBytes: 256 << 20,
		CompactionConcurrencyRange: func() (lower, upper int) { return 1, 3 },
		// Without a listener, Pebble ends the process when it finds a wrong checksum.
		EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}},
	}
	options.Levels[0].FilterPolicy, options.Levels[0].BlockSize, options.TargetFileSizes[0] = bloom.FilterPolicy(10), 8<<10, 8<<20
	return pebble.Open(directory, options)
}

// Reader reads a database, a snapshot or an indexed batch.
type Reader struct{ Source pebble.Reader }

// Get decodes the value of key into message, and reports whether there is one.
func (r Reader) Get(key []byte, message wire.Message) (bool, error) {
	value, closer, err := r.Source.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer closer.Close()
	return true, wire.Decode(bytes.Clone(value), message)
}

// GetEach visits the value of each of keys that has one in space. It shares an iterator, and is fastest if keys ascend.
func (r Reader) GetEach(space string, keys []string, visit func(index int, value []byte) error) error {
	iterator, err := r.Source.NewIter(&pebble.IterOptions{LowerBound: []byte(space), UpperBound: []byte(record.GetPrefixEnd(space))})
	if err != nil {
		return err
	}
	buffer := []byte(space)
	for index := 0; index < len(keys) && err == nil; index++ {
		if buffer = append(buffer[:len(space)], keys[index]...); iterator.SeekPrefixGE(buffer) {
			err = visit(index, iterator.Value())
		} else {
			err = iterator.Error()
		}
	}
	return errors.Join(err, iterator.Close())
}

// GetEntries is GetEntry for each of keys.
func (r Reader) GetEntries(keys []string) ([]*archive.Entry, error) {
	entries := make([]*archive.Entry, len(keys))
	return entries, r.GetEach(entrySpace, keys, func(index int, value []byte) error {
		entries[index] = new(archive.Entry)
		return wire.Decode(bytes.Clone(value), entries[index])
	})
}

// Has reports whether key has a value.
func (r Reader) Has(key []byte) (bool, error) {
	_, closer, err := r.Source.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	return true, closer.Close()
}

// Scan visits the keys from lower to below upper, in order. Its arguments are valid only during a visit.
func (r Reader) Scan(lower, upper []byte, visit func(key, value []byte) error) error {
	iterator, err := r.Source.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return err
	}
	for iterator.First(); iterator.Valid() && err == nil; iterator.Next() {
		err = visit(iterator.Key(), iterator.Value())
	}
	if errors.Is(err, ErrStop) {
		err = nil
	}
	return errors.Join(err, iterator.Close())
}

// ScanPrefix is Scan for the keys that start with prefix.
func (r Reader) ScanPrefix(prefix string, visit func(key, value []byte) error) error {
	return r.Scan([]byte(prefix), []byte(record.GetPrefixEnd(prefix)), visit)
}

// GetEntry returns nil if the backup lacks key.
func (r Reader) GetEntry(key string) (*archive.Entry, error) {
	entry := new(archive.Entry)
	if isFound, err := r.Get([]byte(entrySpace+key), entry); !isFound || err != nil {
		return nil, err
	}
	return entry, nil
}

// ScanEntries visits the entries whose keys start with prefix, in key order.
func (r Reader) ScanEntries(prefix string, visit func(*archive.Entry) error) error {
	return r.ScanEncodedEntries(entrySpace+prefix, visit)
}

// ScanEncodedEntries visits the values of the database keys that start with prefix, each of which is an entry.
func (r Reader) ScanEncodedEntries(prefix string, visit func(*archive.Entry) error) error {
	return r.ScanPrefix(prefix, func(_, value []byte) error {
		entry := new(archive.Entry)
		if err := wire.Decode(bytes.Clone(value), entry); err != nil {
			return err
		}
		return visit(entry)
	})
}

// ApplyEntry adds entry, or its removal, to batch.
func ApplyEntry(batch *pebble.Batch, entry *archive.Entry) error {
	if entry.IsRemoval {
		return batch.Delete([]byte(entrySpace+entry.Key), nil)
	}
	return batch.Set([]byte(entrySpace+entry.Key), wire.Append(nil, entry), nil)
}
