package keyindex

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"plenum/internal/record"
	"plenum/internal/store/bodies"
	"plenum/internal/store/lifecycle"
	"plenum/internal/store/schema"
)

// ListLostRecords returns the first limit records from key start on whose body files are lost. If a
// positive maxScanCount ends the search early, next is the first key that it has not examined.
func (x *Index) ListLostRecords(
	ctx context.Context, start string, limit int, maxScanCount int64,
) (lost []record.KeyVersion, next string, err error) {
	if !x.options.Bodies.HasLoss() {
		return nil, "", nil
	}
	// A short page ends a caller's paging, so no key may drop out between the two steps.
	view := x.TakeSnapshot()
	defer view.Release()
	keys, next, err := view.listLostKeys(ctx, start, limit, maxScanCount)
	if err != nil {
		return nil, "", err
	}
	entries, err := view.GetEntries(keys)
	for index := range entries {
		lost = append(lost, record.KeyVersion{Key: entries[index].Key, Version: entries[index].GetHighestVersion()})
	}
	return lost, next, err
}

// listLostKeys returns, in ascending order, the first limit keys from start on whose bodies
// are in lost files. The keys of a lost disk are dense among all keys, and those of a few
// files are not. So it scans the records for as long as a scan of all lost extents would take.
func (r Reader) listLostKeys(ctx context.Context, start string, limit int, maxScanCount int64) (keys []string, next string, err error) {
	budget, isComplete := r.index.options.Bodies.GetLostCount(), true
	hasTooManyExtents := maxScanCount > 0 && budget > maxScanCount
	if hasTooManyExtents {
		budget = maxScanCount
	}
	err = r.ScanBorrowedEntries(start, func(e *schema.Entry) error {
		if len(keys) >= limit || budget <= 0 {
			start, isComplete = strings.Clone(e.Key), len(keys) >= limit
			return ErrStopScan
		}
		budget--
		if e.Location.IsLost {
			keys = append(keys, strings.Clone(e.Key))
		}
		return ctx.Err()
	})
	if err != nil || isComplete {
		return keys, "", err
	} else if hasTooManyExtents {
		return keys, start, nil
	}
	lower, upper := []byte(start), []byte(nil)
	keepFirst := func() {
		slices.Sort(keys)
		if keys = slices.Compact(keys); len(keys) >= limit {
			keys, upper = keys[:limit], []byte(keys[limit-1])
		}
	}
	for _, id := range r.index.options.Bodies.ListLostFiles() {
		err := r.ScanExtents(id, func(_ bodies.Range, key []byte) error {
			if bytes.Compare(key, lower) >= 0 && (upper == nil || bytes.Compare(key, upper) < 0) {
				if keys = append(keys, string(key)); len(keys)/2 >= limit {
					keepFirst()
				}
			}
			return nil
		})
		if err := errors.Join(err, ctx.Err()); err != nil {
			return nil, "", err
		}
	}
	keepFirst()
	return keys, "", nil
}

// filterKeysPerWord gives a lostKeyFilter about 6% of false positives, at a byte for each key.
const filterKeysPerWord = 8

// lostKeyFilter is a Bloom filter of the keys whose records are lost. Those have no term in
// their slots, so a slot digest answers only for the other keys.
type lostKeyFilter struct {
	// generation is the result of GetLossGeneration for which the filter holds, once isComplete.
	generation uint64
	isComplete atomic.Bool
	words      []atomic.Uint64
}

func (f *lostKeyFilter) locate(keyHash uint64) (word *atomic.Uint64, mask uint64) {
	return &f.words[keyHash>>12%uint64(len(f.words))], 1<<(keyHash&63) | 1<<(keyHash>>6&63)
}

func (f *lostKeyFilter) add(keyHash uint64) {
	word, mask := f.locate(keyHash)
	word.Or(mask)
}

// mayBeLost reports false only if the record of the key with keyHash is not lost.
func (x *Index) mayBeLost(keyHash uint64) bool {
	if !x.options.Bodies.HasLoss() {
		return false
	}
	filter := x.lostKeys.Load()
	if filter == nil || filter.generation != x.options.Bodies.GetLossGeneration() {
		lifecycle.Notify(x.lostKeysDue)
		return true
	}
	word, mask := filter.locate(keyHash)
	return !filter.isComplete.Load() || word.Load()&mask == mask
}

// addLostKeys follows the index write of changes. A build whose scan misses that write has
// stored its filter before.
func (x *Index) addLostKeys(changes []schema.Change) {
	filter := x.lostKeys.Load()
	if filter == nil {
		return
	}
	if !x.options.Bodies.HasLoss() {
		x.lostKeys.CompareAndSwap(filter, nil)
		return
	}
	for index := range changes {
		if e := &changes[index].Next; x.isLost(&e.Location) {
			filter.add(xxh3.HashString(e.Key))
		}
	}
}

// runLostKeyBuilds replaces the filter when a query has found it outdated.
func (x *Index) runLostKeyBuilds() {
	running := x.lifecycle.Context()
	for lifecycle.WaitFor(running, x.lifecycle, x.lostKeysDue) == nil {
		started, generation := time.Now(), x.options.Bodies.GetLossGeneration()
		if filter := x.lostKeys.Load(); filter != nil && filter.generation == generation {
			continue
		}
		if err := x.buildLostKeys(generation); err != nil {
			x.lostKeys.Store(nil)
			x.lifecycle.LogFailure("listing the lost keys", err)
		}
		// Files that are found missing one by one must not keep it busy.
		_ = x.lifecycle.Sleep(running, max(time.Second, 3*time.Since(started)))
	}
}

func (x *Index) buildLostKeys(generation uint64) error {
	wordCount := 1 + x.options.Bodies.GetLostCount()/filterKeysPerWord
	filter := &lostKeyFilter{generation: generation, words: make([]atomic.Uint64, wordCount)}
	x.lostKeys.Store(filter)
	for _, id := range x.options.Bodies.ListLostFiles() {
		err := x.ScanExtents(id, func(_ bodies.Range, key []byte) error {
			filter.add(xxh3.Hash(key))
			return x.lifecycle.Context().Err()
		})
		if err != nil {
			return err
		}
	}
	filter.isComplete.Store(true)
	return nil
}
