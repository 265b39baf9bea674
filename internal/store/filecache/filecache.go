// Package filecache keeps a bounded number of files open for readers.
package filecache

import (
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// File is an open file. The cache and each reader hold a reference.
type File struct {
	vfs.File
	references     atomic.Int64
	isMemoryBacked bool
}

func (f *File) tryRetain() bool {
	for {
		if count := f.references.Load(); count == 0 || f.references.CompareAndSwap(count, count+1) {
			return count > 0
		}
	}
}

// Release gives up a reference.
func (f *File) Release() {
	if f.references.Add(-1) == 0 {
		_ = f.Close() // It was only read.
	}
}

// Cache has files by number. A hit takes no lock.
type Cache struct {
	fs       vfs.FS
	capacity int
	files    sync.Map // Number to *File.

	mutex sync.Mutex
	// opened is a ring of the cached numbers, for first-in, first-out eviction.
	opened []uint64
	oldest int
	// removals counts the files that were deleted or found missing.
	removals atomic.Uint64
}

// New returns a cache of up to capacity files of fs, and at least one.
func New(fs vfs.FS, capacity int) *Cache { return &Cache{fs: fs, capacity: max(1, capacity)} }

// GetIfOpen is Open for a hit, and returns nil on a miss.
func (c *Cache) GetIfOpen(number uint64) *File {
	if cached, ok := c.files.Load(number); ok && cached.(*File).tryRetain() {
		return cached.(*File)
	}
	return nil
}

// Open returns a file for reading, which the caller releases. It calls getPath on a miss.
func (c *Cache) Open(number uint64, getPath func(number uint64) string) (*File, error) {
	if file := c.GetIfOpen(number); file != nil {
		return file, nil
	}
	removals := c.removals.Load()
	path := getPath(number)
	opened, err := c.fs.Open(path, vfs.RandomReadsOption)
	if err != nil {
		return nil, err
	}
	file := &File{File: opened, isMemoryBacked: isMemoryBacked(opened)}
	file.references.Store(1)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// Caching a file that was deleted meanwhile would keep its space in use.
	if _, cached := c.files.Load(number); cached || removals != c.removals.Load() {
		return file, nil
	}
	if len(c.opened) < c.capacity {
		c.opened = append(c.opened, number)
	} else {
		c.evict(c.opened[c.oldest])
		c.opened[c.oldest], c.oldest = number, (c.oldest+1)%len(c.opened)
	}
	file.references.Add(1)
	c.files.Store(number, file)
	return file, nil
}

func (c *Cache) evict(number uint64) {
	if file, ok := c.files.LoadAndDelete(number); ok {
		file.(*File).Release()
	}
}

// Forget closes a file that no longer exists, once its readers finish.
func (c *Cache) Forget(number uint64) {
	c.mutex.Lock()
	c.removals.Add(1)
	c.mutex.Unlock()
	c.evict(number)
}

// EvictAll closes all files, once their readers finish.
func (c *Cache) EvictAll() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.removals.Add(1)
	for _, number := range c.opened {
		c.evict(number)
	}
}
