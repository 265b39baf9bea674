package filesystem

import (
	"bytes"
	"encoding/binary"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

const (
	// fullCheckInterval bounds how long a change stays unnoticed that the kernel does not
	// report, such as one through a hard link or by another NFS client.
	fullCheckInterval = 24 * time.Hour
	// drainInterval keeps the kernel's queue, of 16,384 events by default, from overflowing
	// below 160,000 writes a second. A blocking reader would wake up for each write.
	drainInterval = 100 * time.Millisecond
	watchMask     = unix.IN_ONLYDIR | unix.IN_MODIFY | unix.IN_CREATE | unix.IN_DELETE | unix.IN_MOVE
	// MaxStartChecks bounds the files of one directory that the first check examines only because they predate the process.
	MaxStartChecks = 256
	// postponedCheckCount later checks share the other files. At one a minute, they end within the promised five.
	postponedCheckCount = 3
	// absentDirectory is the descriptor of a path that does not exist.
	absentDirectory = -1
)

// Changes says which entries of a directory need a check.
type Changes struct {
	// IsUnknown means that any may have changed. Otherwise those are among Names, which are sorted.
	IsUnknown bool
	Names     []string
	// postponed is sorted.
	postponed []string
}

// IsPostponed reports whether the file needs no check now, although the changes are unknown: the
// directory lists it, and later changes will have it among their Names.
func (c Changes) IsPostponed(name string) bool {
	_, found := slices.BinarySearch(c.postponed, name)
	return found
}

// Watcher notes through inotify which files are created, written, truncated, renamed or removed,
// by any process. A nil Watcher knows nothing. All methods are safe for concurrent use.
type Watcher struct {
	files      vfs.FS
	descriptor int
	closing    chan struct{}
	drainer    sync.WaitGroup

	// mutex guards the rest, and is not held during an operation on a disk.
	mutex sync.Mutex
	// byPath has nil for an invalidated path.
	byPath       map[string]*watch
	byDescriptor map[int]*watch
	buffer       []byte
}

type watch struct {
	descriptor int
	started    time.Time
	// previousNames were taken once, and names not yet.
	names, previousNames map[string]struct{}
	// postponed is what remains of Changes.postponed. Each check takes postponedBatchSize names.
	postponed          []string
	postponedBatchSize int
}

// NewWatcher returns nil unless files is the operating system's and inotify is available.
func NewWatcher(files vfs.FS, logger *slog.Logger) *Watcher {
	if vfs.Root(files) != vfs.Default {
		return nil
	}
	descriptor, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	if err != nil {
		logger.Warn("inotify is unavailable, so each file check covers all files; raise fs.inotify.max_user_instances",
			"error", err)
		return nil
	}
	w := &Watcher{
		files: files, descriptor: descriptor, closing: make(chan struct{}), buffer: make([]byte, 64<<10),
		byPath: map[string]*watch{}, byDescriptor: map[int]*watch{},
	}
	w.drainer.Go(w.runDrains)
	return w
}

// Close must follow the end of all other calls.
func (w *Watcher) Close() {
	if w != nil {
		close(w.closing)
		w.drainer.Wait()
		_ = unix.Close(w.descriptor) // It has no data.
	}
}

func (w *Watcher) runDrains() {
	for {
		select {
		case <-w.closing:
			return
		case <-time.After(drainInterval):
		}
		w.mutex.Lock()
		w.drainLocked()
		w.mutex.Unlock()
	}
}

// drainLocked reads the queued events. If some are lost, it forgets all watches.
func (w *Watcher) drainLocked() {
	for hasMore := true; hasMore; {
		size, err := unix.Read(w.descriptor, w.buffer)
		if err != nil {
			if !errors.Is(err, unix.EAGAIN) {
				clear(w.byDescriptor)
			}
			return
		}
		hasMore = size > len(w.buffer)-unix.SizeofInotifyEvent-unix.NAME_MAX-1
		// An event has the 32-bit fields wd, mask, cookie and len, and then a padded name.
		for events := w.buffer[:size]; len(events) > 0; {
			descriptor, mask := int(int32(binary.NativeEndian.Uint32(events))), binary.NativeEndian.Uint32(events[4:])
			end := unix.SizeofInotifyEvent + binary.NativeEndian.Uint32(events[12:])
			name := bytes.TrimRight(events[unix.SizeofInotifyEvent:end], "\x00")
			events = events[end:]
			if mask&unix.IN_Q_OVERFLOW != 0 {
				clear(w.byDescriptor)
			} else if found := w.byDescriptor[descriptor]; found != nil {
				if _, isKnown := found.names[string(name)]; !isKnown { // This lookup does not allocate.
					found.names[string(name)] = struct{}{}
				}
			}
		}
	}
}

// TakeChanges returns what has changed in the directory at path. They are unknown at the first
// call, and if path has become another directory. Each name is returned twice, since its
// first check may precede the commit of the write that changed the file.
//
// Unless Invalidate precedes it, the first call postpones all but the last MaxStartChecks names.
func (w *Watcher) TakeChanges(path string) Changes {
	if w == nil {
		return Changes{IsUnknown: true}
	}
	changes, isFirst := w.takeEvents(path)
	if !isFirst {
		return changes
	}
	names, err := w.files.List(path)
	slices.Sort(names)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if found := w.byPath[path]; found != nil && err == nil {
		found.postponed = names[:max(0, len(names)-MaxStartChecks)]
		found.postponedBatchSize = max(MaxStartChecks, len(found.postponed)/postponedCheckCount+1)
		changes.postponed = found.postponed
	}
	return changes
}

// takeEvents also reports whether it has begun the first watch of path.
func (w *Watcher) takeEvents(path string) (_ Changes, isFirst bool) {
	// The kernel returns the same descriptor for the same directory.
	descriptor, err := unix.InotifyAddWatch(w.descriptor, path, watchMask)
	if errors.Is(err, unix.ENOENT) {
		descriptor, err = absentDirectory, nil
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.drainLocked()
	found, wasSeen := w.byPath[path]
	switch {
	case err != nil:
		w.byPath[path] = nil
		return Changes{IsUnknown: true}, false
	case found != nil && found.descriptor == absentDirectory && descriptor == absentDirectory:
		return Changes{}, false
	case found == nil || w.byDescriptor[descriptor] != found || time.Since(found.started) >= fullCheckInterval:
		found = &watch{descriptor: descriptor, started: time.Now(), names: map[string]struct{}{}}
		w.byPath[path] = found
		if descriptor != absentDirectory {
			w.byDescriptor[descriptor] = found
		}
		return Changes{IsUnknown: true}, !wasSeen
	}
	names := maps.Clone(found.names)
	maps.Copy(names, found.previousNames)
	found.names, found.previousNames = map[string]struct{}{}, found.names
	remainingCount := max(0, len(found.postponed)-found.postponedBatchSize)
	for _, name := range found.postponed[remainingCount:] {
		names[name] = struct{}{}
	}
	if found.postponed = found.postponed[:remainingCount]; remainingCount == 0 {
		found.postponed = nil
	}
	return Changes{Names: slices.Sorted(maps.Keys(names))}, false
}

// Invalidate makes the next changes of path unknown. Call it if a check has failed.
func (w *Watcher) Invalidate(path string) {
	if w != nil {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.byPath[path] = nil
	}
}

// Retain includes name in the next changes of path.
func (w *Watcher) Retain(path, name string) {
	if w != nil {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if found := w.byPath[path]; found != nil {
			found.names[name] = struct{}{}
		}
	}
}
