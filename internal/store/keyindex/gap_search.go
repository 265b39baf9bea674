package keyindex

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store/schema"
)

// HideTombstones implements replica.LocalLister. Its work follows the changes since its last call, also across a restart.
func (x *Index) HideTombstones(ctx context.Context, findUncommitted replica.TombstoneVerifier) (err error) {
	search := x.gaps.beginSearch()
	defer x.gaps.finishSearch(&search)
	for x.overview.Load().Totals.Tombstones >= int64(x.gaps.minLength) {
		if search.hints, err = x.followHints(ctx, search.hints, findUncommitted); err != nil {
			return err
		} else if !search.hasLostHints {
			break
		}
		tombstones, end, err := x.ListTombstones(search.versions, maxGapLength)
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		for _, tombstone := range tombstones {
			search.addHint(hint{tombstone.Key, tombstone.Key})
		}
		search.versions.Start, search.hasLostHints = end, end != search.versions.End
	}
	search = searchSet{}
	return nil
}

// followHints makes gaps of the runs of tombstones that overlap hints. With an error it returns the remaining hints.
func (x *Index) followHints(ctx context.Context, hints []hint, findUncommitted replica.TombstoneVerifier) ([]hint, error) {
	slices.SortFunc(hints, func(a, b hint) int { return strings.Compare(a.first, b.first) })
	position, run := "", &x.searchedRun
	for index, h := range hints {
		for position <= h.last {
			if position, _ = x.gaps.skip(max(position, h.first)); position > h.last {
				break
			}
			*run = tombstoneRun{tombstones: run.tombstones[:0]}
			if err := cmp.Or(x.hideRun(hint{position, h.last}, run, findUncommitted), ctx.Err()); err != nil {
				return append(hints[index:], hint{position, position}), err
			}
			if position = run.next; run.isTruncated {
				h.last = max(h.last, position)
			}
		}
	}
	return nil, nil
}

// tombstoneRun is a sequence of consecutive entries that are tombstones and votes.
type tombstoneRun struct {
	// The range [start, end) has no other entry.
	start, end string
	tombstones []replica.Entry
	// next is the key at which the search continues. isTruncated means that the run does too.
	next        string
	isTruncated bool
}

// split returns the gaps between the keys of uncommitted, which are in key order. A short gap beside
// one that ends at lower or starts at upper is kept, so that members agree whatever their order of work.
func (r *tombstoneRun) split(uncommitted []string, minLength int, lower, upper string) (gaps []gap) {
	next := gap{start: r.start}
	finish := func(end string) {
		if next.end = end; next.count >= minLength || next.count > 0 && (next.start == lower || end == upper) {
			gaps = append(gaps, next)
		}
	}
	for index := range r.tombstones {
		if key := r.tombstones[index].Key; len(uncommitted) > 0 && key == uncommitted[0] {
			finish(key)
			next, uncommitted = gap{start: key + "\x00"}, uncommitted[1:]
		} else {
			next.count++
		}
	}
	finish(r.end)
	return gaps
}

// hideRun sets *run to the first run that overlaps h, which starts in no gap, and makes gaps of it.
func (x *Index) hideRun(h hint, run *tombstoneRun, findUncommitted replica.TombstoneVerifier) error {
	var gaps []gap
	lower, upper := x.gaps.startWatch(h.first)
	defer func() { x.gaps.finishWatch(gaps) }()
	if err := x.readRun(h, lower, upper, run); err != nil || len(run.split(nil, x.gaps.minLength, lower, upper)) == 0 {
		return err
	}
	uncommitted, err := findUncommitted(run.tombstones)
	if err != nil {
		return err
	}
	if gaps = run.split(uncommitted, x.gaps.minLength, lower, upper); len(uncommitted) > 0 {
		x.gaps.addHints(hint{uncommitted[0], uncommitted[len(uncommitted)-1]})
	}
	return nil
}

// readRun sets *run from the entries between the gaps that end at lower and start at upper.
// No run leaves its key space.
func (x *Index) readRun(h hint, lower, upper string, run *tombstoneRun) error {
	spaceStart, spaceEnd := h.first[:1], record.GetPrefixEnd(h.first[:1])
	lower, upper = max(lower, spaceStart), min(cmp.Or(upper, spaceEnd), spaceEnd)
	run.next = upper
	lowerKey, upperKey := appendRecordKey(nil, recordSpace, lower), appendRecordKey(nil, recordSpace, upper)
	return x.iterate(lowerKey, upperKey, func(iterator *pebble.Iterator) (err error) {
		var listed schema.ListedEntry
		e := &listed.Entry
		task := x.newTask(maxGapLength)
		defer task.End()
		isAtTombstone := func() bool {
			if task.CountRecord(); !iterator.Valid() || err != nil {
				return false
			}
			err = x.decodeListed(iterator.Key()[1:], iterator.Value(), &listed, false)
			return err == nil && isHideable(e)
		}
		isInHint := func() bool { return iterator.Valid() && string(iterator.Key()[1:]) <= h.last }
		for iterator.SeekGE(appendRecordKey(nil, recordSpace, h.first)); isInHint() && !isAtTombstone(); {
			iterator.Next()
		}
		if !isInHint() {
			run.next = min(upper, h.last+"\x00")
			return err
		}
		// A longer run before the hint has had a hint of its own.
		for count := 0; count <= x.gaps.minLength && isAtTombstone(); count++ {
			iterator.Prev()
		}
		if !iterator.Valid() && lower != spaceStart {
			run.start = lower
		}
		var size int64
		for iterator.Next(); isAtTombstone(); iterator.Next() {
			if run.isTruncated = len(run.tombstones) == maxGapLength || size >= maxPageBytes/2; run.isTruncated {
				break
			}
			run.end, size = e.Key+"\x00", size+e.GetRecordSize()
			e.Key = run.end[:len(e.Key)]
			run.start, run.tombstones = cmp.Or(run.start, e.Key), append(run.tombstones, e.Entry)
		}
		if run.isTruncated {
			run.end = strings.Clone(e.Key)
		} else if !iterator.Valid() && upper != spaceEnd {
			run.end = upper
		}
		run.next = run.end
		return err
	})
}
