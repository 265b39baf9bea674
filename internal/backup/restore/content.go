package restore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"plenum/internal/backup/archive"
	"plenum/internal/recycle"
)

const (
	// A window grows up to maxWindowBytes, and reads across unneeded ranges of up to maxGapBytes.
	maxWindowBytes   = 4 << 20
	maxGapBytes      = 256 << 10
	maxWindowEntries = 4096
	// prefetchCount is how many windows are read ahead of the one in use.
	prefetchCount = 8
)

// window is one range of a pack, with the whole content of some entries.
type window struct {
	pack         archive.PackID
	start, end   int64
	entries      []*archive.Entry
	load         func() ([]byte, error)
	buffer       *[]byte
	isPrefetched bool
	// references counts the contents that are open, and the prefetch.
	references atomic.Int32
}

func (w *window) release() {
	if w.references.Add(-1) == 0 && w.buffer != nil {
		recycle.PutBuffer(w.buffer)
	}
}

// accepts reports whether the single extent of an entry is worth adding to w.
func (w *window) accepts(extent *archive.Extent) bool {
	return extent.Pack == w.pack && extent.Offset >= w.start && extent.Offset <= w.end+maxGapBytes &&
		extent.GetEnd() <= w.start+maxWindowBytes && len(w.entries) < maxWindowEntries
}

// packReader reads content. A failure that is no damage to one pack would recur for all others, and so cancels ctx.
type packReader struct {
	archive *archive.Archive
	ctx     context.Context
	cancel  context.CancelCauseFunc
	// isNeeded means that content has been read since the last window began. A restore that resumes reads none for a long time.
	isNeeded   atomic.Bool
	prefetches sync.WaitGroup
}

func newPackReader(ctx context.Context, source *archive.Archive) *packReader {
	r := &packReader{archive: source}
	r.ctx, r.cancel = context.WithCancelCause(ctx)
	return r
}

// finish returns the failure that has canceled r.ctx, or else err.
func (r *packReader) finish(err error) error {
	if cause := context.Cause(r.ctx); cause != nil {
		err = cause
	}
	r.cancel(nil)
	r.prefetches.Wait()
	return err
}

func (r *packReader) readPack(id archive.PackID, output []byte, offset int64) ([]byte, error) {
	data, err := r.archive.ReadPack(r.ctx, id, output, offset)
	if err != nil && !errors.Is(err, archive.ErrDamaged) {
		r.cancel(err)
	}
	return data, err
}

// walkPlan visits the planned entries of workspace with their content, which visit must close.
func (r *packReader) walkPlan(workspace *Workspace, visit func(*Content) error) error {
	var queue []*window
	visitFirst := func() error {
		if r.isNeeded.Swap(false) {
			r.prefetchWindows(queue)
		}
		first := queue[0]
		queue[0], queue = nil, queue[1:]
		defer first.release()
		for _, entry := range first.entries {
			first.references.Add(1)
			if err := visit(&Content{Entry: entry, reader: r, window: first}); err != nil {
				return err
			}
		}
		return nil
	}
	err := workspace.scanPlan(r.ctx, func(entry *archive.Entry) error {
		if len(entry.Extents) != 1 {
			return visit(&Content{Entry: entry, reader: r})
		}
		extent := &entry.Extents[0]
		if len(queue) == 0 || !queue[len(queue)-1].accepts(extent) {
			if len(queue) > prefetchCount {
				if err := visitFirst(); err != nil {
					return err
				}
			}
			queue = append(queue, r.newWindow(extent))
		}
		last := queue[len(queue)-1]
		last.entries, last.end = append(last.entries, entry), max(last.end, extent.GetEnd())
		return nil
	})
	for len(queue) > 0 && err == nil {
		err = visitFirst()
	}
	return err
}

func (r *packReader) newWindow(first *archive.Extent) *window {
	w := &window{pack: first.Pack, start: first.Offset}
	w.references.Store(1)
	w.load = sync.OnceValues(func() ([]byte, error) {
		w.buffer = recycle.GetBuffer(int(w.end - w.start))
		return r.readPack(w.pack, *w.buffer, w.start)
	})
	return w
}

// prefetchWindows takes windows that no longer grow.
func (r *packReader) prefetchWindows(windows []*window) {
	for _, w := range windows {
		if !w.isPrefetched {
			w.isPrefetched = true
			w.references.Add(1)
			r.prefetches.Go(func() {
				defer w.release()
				_, _ = w.load() // Its entries get the error.
			})
		}
	}
}

// Content is an entry with access to its bytes. Errors of the target are archive.ErrDamaged, or end the whole walk.
type Content struct {
	*archive.Entry
	reader *packReader
	// window is nil unless the entry has exactly one extent.
	window *window
	// starts has the offset of each extent in the content.
	starts     []int64
	findStarts sync.Once
}

// OpenRange may be called concurrently. The result is valid until Close.
func (c *Content) OpenRange(offset, length int64) (io.ReadSeeker, error) {
	if c.window == nil {
		c.findStarts.Do(func() {
			var start int64
			for _, extent := range c.Extents {
				c.starts, start = append(c.starts, start), start+extent.Length
			}
		})
		return io.NewSectionReader(&extentReader{Content: c}, offset, length), nil
	}
	c.reader.isNeeded.Store(true)
	data, err := c.window.load()
	if err != nil {
		return nil, err
	}
	extent := &c.Extents[0]
	if data = data[min(extent.Offset-c.window.start, int64(len(data))):]; int64(len(data)) < extent.Length || !extent.Matches(data[:extent.Length]) {
		return nil, archive.NewExtentError(extent, int64(len(data)) < extent.Length)
	}
	return bytes.NewReader(data[offset : offset+length]), nil
}

// Close releases the memory of c.
func (c *Content) Close() error {
	if c.window != nil {
		c.window.release()
	}
	return nil
}

// matches reports whether file has exactly the bytes of c. It reads nothing from the target.
func (c *Content) matches(file io.Reader) bool {
	for index := range c.Extents {
		buffer := recycle.GetBuffer(int(c.Extents[index].Length))
		_, err := io.ReadFull(file, *buffer)
		isEqual := err == nil && c.Extents[index].Matches(*buffer)
		if recycle.PutBuffer(buffer); !isEqual {
			return false
		}
	}
	_, err := file.Read(make([]byte, 1))
	return errors.Is(err, io.EOF)
}

// extentReader holds one verified extent at a time.
type extentReader struct {
	*Content
	// mutex is needed because an HTTP client may still read the body of one attempt during the next.
	mutex sync.Mutex
	// loaded is the extent at index, unless it is empty.
	loaded []byte
	index  int
}

// ReadAt returns errors as *fs.PathError, which an upload attributes to the object.
func (r *extentReader) ReadAt(output []byte, offset int64) (count int, _ error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for count < len(output) {
		if offset >= r.Size {
			return count, io.EOF
		}
		if index := sort.Search(len(r.starts), func(index int) bool { return r.starts[index] > offset }) - 1; index != r.index || len(r.loaded) == 0 {
			if err := r.loadExtent(index); err != nil {
				return count, &fs.PathError{Op: "read", Path: fmt.Sprintf("byte %d", r.starts[index]), Err: err}
			}
		}
		copied := copy(output[count:], r.loaded[offset-r.starts[r.index]:])
		count, offset = count+copied, offset+int64(copied)
	}
	return count, nil
}

func (r *extentReader) loadExtent(index int) error {
	extent := &r.Extents[index]
	buffer := slices.Grow(r.loaded[:0], int(extent.Length))
	r.loaded, r.index = buffer, index
	data, err := r.reader.readPack(extent.Pack, buffer[:extent.Length], extent.Offset)
	if err != nil {
		return err
	} else if !extent.Matches(data) {
		return archive.NewExtentError(extent, int64(len(data)) < extent.Length)
	}
	r.loaded = data
	return nil
}
