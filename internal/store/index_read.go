package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"plenum/internal/record"
	"plenum/internal/store/schema"
	"plenum/internal/wire"
)

// errStopScan ends a scan early and without an error.
var errStopScan = errors.New("stop scan")

// indexReader reads the live index or a snapshot of it.
type indexReader struct {
	store  *Store
	source pebble.Reader
}

// snapshot is the index and its derived data at one instant. It lasts for one
// call, so it never keeps obsolete index files for long.
type snapshot struct {
	indexReader
	*contents
}

func (s *Store) takeSnapshot() snapshot {
	s.publishMutex.Lock()
	defer s.publishMutex.Unlock()
	return snapshot{indexReader{store: s, source: s.db.NewSnapshot()}, s.contents.Load()}
}

func (s snapshot) release() { _ = s.source.Close() }

func (r indexReader) decode(data []byte, message wire.Message) error {
	if err := wire.Decode(data, message); err != nil {
		return r.store.failCorrupt(fmt.Errorf("decode %T: %w", message, err))
	}
	if e, isEntry := message.(*schema.Entry); isEntry {
		r.store.updateLoss(e)
	}
	return nil
}

// get decodes a copy of the value of indexKey, if there is one.
func (r indexReader) get(indexKey []byte, message wire.Message) error {
	value, closer, err := r.source.Get(indexKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	} else if err != nil {
		return r.store.handleIndexError(err)
	}
	defer closer.Close()
	return r.decode(bytes.Clone(value), message)
}

// getEntry sets *e to the state of key.
func (r indexReader) getEntry(key string, e *schema.Entry) error {
	*e = schema.Entry{}
	e.Key = key
	return r.get(appendRecordKey(make([]byte, 0, 1+len(key)), recordSpace, key), e)
}

// getEntries returns the state of keys. It visits them in key order, and unlike
// a single lookup uses the last level's filters, since many may be absent.
func (r indexReader) getEntries(keys []string) ([]schema.Entry, error) {
	entries := make([]schema.Entry, len(keys))
	iterator, err := r.source.NewIter(&pebble.IterOptions{UseL6Filters: true})
	if err != nil {
		return nil, r.store.handleIndexError(err)
	}
	defer iterator.Close()
	var indexKey []byte
	for _, index := range sortIndexes(len(keys), func(a, b int) int { return strings.Compare(keys[a], keys[b]) }) {
		entries[index].Key = keys[index]
		indexKey = appendRecordKey(indexKey[:0], recordSpace, keys[index])
		if iterator.SeekPrefixGE(indexKey) {
			err = r.decode(bytes.Clone(iterator.Value()), &entries[index])
		}
		if err := errors.Join(r.store.handleIndexError(iterator.Error()), err); err != nil {
			return nil, err
		}
	}
	return entries, nil
}

// iterate runs use on an iterator over [lower, upper), and schedules a
// compaction if deletion markers made that slow.
func (r indexReader) iterate(lower, upper []byte, use func(*pebble.Iterator) error) error {
	if bytes.Compare(lower, upper) >= 0 {
		return nil
	}
	iterator, err := r.source.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return r.store.handleIndexError(err)
	}
	defer iterator.Close()
	if err := use(iterator); err != nil && !errors.Is(err, errStopScan) {
		return err
	}
	steps := iterator.Stats().ForwardStepCount
	if steps[pebble.InternalIterCall] > minSkippedKeys+4*steps[pebble.InterfaceCall] {
		if iterator.Valid() {
			upper = append(bytes.Clone(iterator.Key()), 0)
		}
		r.store.scheduleIndexCompaction(pebble.KeyRange{Start: lower, End: upper})
	}
	return r.store.handleIndexError(iterator.Error())
}

// scan visits the keys in [lower, upper), without their key space byte. Both
// slices are valid only during the visit.
func (r indexReader) scan(lower, upper []byte, visit func(key, value []byte) error) error {
	return r.iterate(lower, upper, func(iterator *pebble.Iterator) error {
		for valid := iterator.First(); valid; valid = iterator.Next() {
			value, err := iterator.ValueAndErr()
			if err != nil {
				return r.store.handleIndexError(err)
			}
			if err := visit(iterator.Key()[1:], value); err != nil {
				return err
			}
		}
		return nil
	})
}

func (r indexReader) scanSpace(space byte, visit func(key, value []byte) error) error {
	return r.scan([]byte{space}, []byte{space + 1}, visit)
}

// scanEntries visits the entries whose keys start with prefix.
func (r indexReader) scanEntries(prefix string, visit func(*schema.Entry) error) error {
	lower := appendRecordKey(nil, recordSpace, prefix)
	return r.scan(lower, getRecordPrefixEnd(prefix), func(key, value []byte) error {
		e := new(schema.Entry)
		e.Key = string(key)
		if err := r.decode(bytes.Clone(value), e); err != nil {
			return err
		}
		return visit(e)
	})
}

// scanVersions visits a range of versionSpace or tombstoneSpace.
func (r indexReader) scanVersions(space byte, versions record.VersionRange, visit func(record.Version, []byte) error) error {
	lower, upper := appendVersionKey(nil, space, versions.Start, ""), appendVersionKey(nil, space, versions.End, "")
	return r.scan(lower, upper, func(key, _ []byte) error { return visit(parseVersion(key), key[versionSize:]) })
}

// listVersions returns the first limit keys of a range, and the version at which
// it stopped. It exceeds limit rather than separate keys with equal versions.
func (r indexReader) listVersions(space byte, versions record.VersionRange, limit int) (keys []record.KeyVersion, end record.Version, err error) {
	end = versions.End
	err = r.scanVersions(space, versions, func(version record.Version, key []byte) error {
		if len(keys) >= max(limit, 1) && version != keys[len(keys)-1].Version {
			end = version
			return errStopScan
		}
		keys = append(keys, record.KeyVersion{Key: string(key), Version: version})
		return nil
	})
	return keys, end, err
}

// sumVersions computes the digest of a range from the version index.
func (r indexReader) sumVersions(versions record.VersionRange) (sum record.Digest, err error) {
	err = r.scanVersions(versionSpace, versions, func(version record.Version, key []byte) error {
		sum = sum.Add(hashRecord(key, version))
		return nil
	})
	return sum, err
}

// sortIndexes returns the numbers below count in stable order by compare.
func sortIndexes(count int, compare func(a, b int) int) []int {
	order := make([]int, count)
	for index := range order {
		order[index] = index
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Or(compare(a, b), a-b) })
	return order
}
