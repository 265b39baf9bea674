// Package tablelookup answers point lookups from the tables of a Pebble database, without its memtables, iterators and block cache.
//
// DB.Get searches each memtable, builds an iterator for each level, and without cgo allocates 12 KB for each block that
// it reads. A Finder reads one block into a recycled buffer, and allocates nothing (journal/point-lookups.md).
// It declines every lookup that it cannot answer in that way, also after any error, and the caller then uses DB.Get.
package tablelookup

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"plenum/internal/ctxtime"
	"plenum/internal/store/filecache"
	"plenum/internal/store/lifecycle"
)

// A list of the tables of a billion keys allocates megabytes, and each compaction asks for one. So listing takes at
// most one part in listingTimeDivisor of the time. Meanwhile only the keys of the replaced tables are declined.
const listingTimeDivisor, maxRefreshPause = 200, time.Second

// Options configure a Finder.
type Options struct {
	// Pebble are the options of the database, with their defaults and a LoggerAndTracer. Its tables are in Directory of FS.
	Pebble    *pebble.Options
	FS        vfs.FS
	Directory string
	// Keys has every key that is looked up.
	Keys pebble.KeyRange
	// MaxOpenFiles bounds the open tables, and MaxBytes the memory of their block indexes and filters.
	MaxOpenFiles int
	MaxBytes     int64
}

// Finder has a list of the database's tables, and the keys whose last change that list may lack. A compaction
// changes no key, so an outdated list is right as long as its files can be read.
//
// MarkChanged and BeginFlush must be called in the order of the database's writes. All other methods are safe for concurrent use.
type Finder struct {
	options Options
	files   *filecache.Cache
	view    atomic.Pointer[view]
	// mutex serializes the replacements of view.
	mutex       sync.Mutex
	refreshDue  chan struct{}
	loadedBytes atomic.Int64
}

// view is immutable.
type view struct {
	// runs is nil until the first refresh. Each run has disjoint tables in key order, and overrides the runs after it.
	runs [][]*table
	// changes are in the order of their flushes. The last one receives the next change.
	changes []changeSet
}

// New returns a Finder that declines all lookups until Run. The database must have no unflushed changes.
func New(options Options) *Finder {
	f := &Finder{options: options, files: filecache.New(options.FS, options.MaxOpenFiles), refreshDue: make(chan struct{}, 1)}
	f.view.Store(&view{changes: []changeSet{newChangeSet(options.Pebble.MemTableSize)}})
	return f
}

// MarkChanged must precede each write or ingestion of a key with keyHash, with no BeginFlush in between.
func (f *Finder) MarkChanged(keyHash uint64) {
	changes := f.view.Load().changes
	changes[len(changes)-1].add(keyHash)
}

// BeginFlush takes a channel that is closed once the tables hold all earlier changes.
func (f *Finder) BeginFlush(flushed <-chan struct{}) {
	f.updateView(func(next *view) {
		next.changes = append(slices.Clone(next.changes), newChangeSet(f.options.Pebble.MemTableSize))
		next.changes[len(next.changes)-2].flushed = flushed
	})
	f.RequestRefresh()
}

// RequestRefresh must follow each compaction. It does not block.
func (f *Finder) RequestRefresh() { lifecycle.Notify(f.refreshDue) }

// ForgetTable closes a table that the database has deleted, which frees its space.
func (f *Finder) ForgetTable(number uint64) { f.files.Forget(number) }

// GetLoadedBytes returns the memory of the block indexes and filters.
func (f *Finder) GetLoadedBytes() int64 { return f.loadedBytes.Load() }

// Close must follow the end of Run.
func (f *Finder) Close() {
	f.updateView(func(next *view) { next.runs = nil })
	f.files.EvictAll()
}

func (f *Finder) updateView(update func(next *view)) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	next := *f.view.Load()
	update(&next)
	f.view.Store(&next)
}

// Find calls visit with the value of key, unless the key is absent. The value is valid only during that call.
// Find returns false if it declines. Without mayWait it also declines what is not in the page cache.
func (f *Finder) Find(key []byte, keyHash uint64, mayWait bool, visit func(value []byte)) (isAnswered bool) {
	v := f.view.Load()
	if v.runs == nil || slices.ContainsFunc(v.changes, func(changes changeSet) bool { return changes.mayContain(keyHash) }) {
		return false
	}
	c := cursorPool.Get().(*cursor)
	defer cursorPool.Put(c)
	c.finder, c.mayWait, c.key = f, mayWait, append(c.key[:0], key...)
	defer func() { c.finder = nil }()
	for _, run := range v.runs {
		index, _ := slices.BinarySearchFunc(run, c.key, func(t *table, key []byte) int { return bytes.Compare(t.largest, key) })
		if index == len(run) || bytes.Compare(c.key, run[index].smallest) < 0 {
			continue
		}
		if result := c.searchTable(run[index], visit); result != keyAbsent {
			return result == keyFound
		}
	}
	return true
}

// Run follows the tables of db until ctx ends.
func (f *Finder) Run(ctx context.Context, db *pebble.DB) {
	for ctx.Err() == nil {
		listingTime := f.Refresh(ctx, db)
		_ = ctxtime.Sleep(ctx, min(listingTimeDivisor*listingTime, maxRefreshPause))
		select {
		case <-f.view.Load().changes[0].flushed:
		case <-f.refreshDue:
		case <-ctx.Done():
		}
	}
}

// Refresh is one step of Run. It lists the tables, and loads the new ones.
func (f *Finder) Refresh(ctx context.Context, db *pebble.DB) (listingTime time.Duration) {
	started := time.Now()
	// The flushes are read first, so that the list has their tables.
	previous := f.view.Load()
	flushedCount := slices.IndexFunc(previous.changes, func(changes changeSet) bool { return !changes.isFlushed() })
	runs := f.listRuns(db, previous.runs)
	f.updateView(func(next *view) { next.runs, next.changes = runs, slices.Clone(next.changes[flushedCount:]) })
	listingTime = time.Since(started)
	tables := slices.Concat(runs...)
	var loadedBytes int64
	for _, t := range tables {
		loadedBytes += t.index.Load().getSize()
	}
	for _, t := range tables {
		if !t.isLoadFinished && loadedBytes < f.options.MaxBytes && ctx.Err() == nil {
			f.loadTable(t)
			loadedBytes += t.index.Load().getSize()
		}
	}
	f.loadedBytes.Store(loadedBytes)
	return listingTime
}

// listRuns returns the runs of db, or nil after an error. It reuses the tables of previous.
func (f *Finder) listRuns(db *pebble.DB, previous [][]*table) [][]*table {
	levels, err := db.SSTables(pebble.WithKeyRangeFilter(f.options.Keys.Start, f.options.Keys.End))
	if err != nil {
		return nil // A compaction has deleted a table meanwhile, and requests the next refresh.
	}
	known := map[uint64]*table{}
	for _, t := range slices.Concat(previous...) {
		known[t.number] = t
	}
	runs := [][]*table{}
	for level, infos := range levels {
		var run []*table
		for index := range infos {
			t := known[uint64(infos[index].FileNum)]
			if t == nil {
				t = newTable(&infos[index])
			}
			if level == len(levels)-1 {
				t.dropFilter()
			}
			run = append(run, t)
		}
		if level == 0 { // Its tables overlap, and are listed from old to new.
			slices.Reverse(run)
			runs = slices.AppendSeq(runs, slices.Chunk(run, 1))
		} else if len(run) > 0 {
			runs = append(runs, run)
		}
	}
	return runs
}
