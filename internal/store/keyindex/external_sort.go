package keyindex

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"runtime"
	"slices"
	"unsafe"

	"github.com/klauspost/compress/s2"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"plenum/internal/store/filesystem"
)

const (
	// maxMergeWidth is the number of sorted runs of one tier that are merged into one of the next.
	maxMergeWidth = 512
	// chunksPerBuffer and maxMergeWidth bound the memory of a merge to four buffers for each tier.
	chunksPerBuffer = 128
	// minChunkBytes keeps the blocks of a file system from enlarging the chunks by much.
	minChunkBytes = 64 << 10
	// maxBuildWorkers bounds the goroutines of one sorter or table writer, each of which holds a buffer.
	maxBuildWorkers = 3
)

// pairBuffer is a sequence of keys and values, each after its length.
type pairBuffer []byte

func (b pairBuffer) appendPair(key, value []byte) pairBuffer {
	b = append(binary.AppendUvarint(b, uint64(len(key))), key...)
	return append(binary.AppendUvarint(b, uint64(len(value))), value...)
}

func (b pairBuffer) cutField() (field []byte, rest pairBuffer) {
	size, start := int(b[0]), 1
	if size >= 0x80 {
		decoded, length := binary.Uvarint(b)
		size, start = int(decoded), length
	}
	return b[start : start+size], b[start+size:]
}

// cutPair returns the first pair of b, which must not be empty.
func (b pairBuffer) cutPair() (key, value []byte, rest pairBuffer) {
	key, rest = b.cutField()
	value, rest = rest.cutField()
	return key, value, rest
}

// bufferWorkers process full buffers in the background, and reuse them.
type bufferWorkers struct {
	group errgroup.Group
	// free has the unused buffers, or nil for one that is not allocated yet.
	free chan processedBuffer
}

type processedBuffer struct {
	buffer pairBuffer
	err    error
}

// exchange starts process on full, and returns an empty buffer or the error of an earlier call of process.
func (w *bufferWorkers) exchange(full pairBuffer, process func(pairBuffer) error) (pairBuffer, error) {
	if w.free == nil {
		workerCount := min(runtime.GOMAXPROCS(0), maxBuildWorkers)
		w.free = make(chan processedBuffer, workerCount+1)
		for range workerCount {
			w.free <- processedBuffer{}
		}
	}
	w.group.Go(func() error {
		err := process(full)
		w.free <- processedBuffer{full[:0], err}
		return err
	})
	next := <-w.free
	if next.buffer == nil {
		next.buffer = make(pairBuffer, 0, cap(full))
	}
	return next.buffer, next.err
}

// wait returns the first error of process, and releases the buffers.
func (w *bufferWorkers) wait() error {
	err := w.group.Wait()
	w.free = nil
	return err
}

// sortedRun is pairs with distinct keys in ascending order. It can be read once.
type sortedRun struct {
	chunks []runChunk
	// tier counts the merges that have led to the run.
	tier int
}

// runChunk is a compressed pairBuffer, in data or else in a file of the build directory.
type runChunk struct {
	data     []byte
	path     string
	checksum uint64
}

// externalSorter sorts any number of pairs in bounded memory, and keeps the last value of each key.
// It deletes each file when it reads it, so the output of a merge takes the space of its input.
type externalSorter struct {
	files       *buildFiles
	bufferBytes int
	buffer      pairBuffer
	workers     bufferWorkers
	// runs are in the order of their input, and complete after workers.wait.
	runs []*sortedRun
}

func (s *externalSorter) add(key, value []byte) (err error) {
	if s.buffer = s.buffer.appendPair(key, value); len(s.buffer) < s.bufferBytes {
		return nil
	}
	run := new(sortedRun)
	s.runs = append(s.runs, run)
	s.buffer, err = s.workers.exchange(s.buffer, func(full pairBuffer) error { return s.sortBuffer(full, run, false) })
	for first := len(s.runs) - maxMergeWidth; err == nil && first >= 0 && s.runs[first].tier == run.tier; first -= maxMergeWidth - 1 {
		_, err = s.mergeRunsFrom(first, false)
		run = s.runs[len(s.runs)-1]
	}
	return err
}

func (s *externalSorter) sortBuffer(buffer pairBuffer, run *sortedRun, staysInMemory bool) error {
	var offsets []uint32
	for rest := buffer; len(rest) > 0; _, _, rest = rest.cutPair() {
		offsets = append(offsets, uint32(len(buffer)-len(rest)))
	}
	getKey := func(index int) string {
		key, _ := buffer[offsets[index]:].cutField()
		return unsafe.String(unsafe.SliceData(key), len(key))
	}
	order, writer := sortIndexesByKey(len(offsets), getKey), runWriter{sorter: s, run: run, staysInMemory: staysInMemory}
	for position, index := range order {
		if position+1 < len(order) && getKey(order[position+1]) == getKey(index) {
			continue
		}
		key, value, _ := buffer[offsets[index]:].cutPair()
		if err := writer.add(key, value); err != nil {
			return err
		}
	}
	return writer.flush()
}

// mergeRunsFrom replaces the runs from index first on with one. Only a merge of all runs may set dropsEmptyValues.
func (s *externalSorter) mergeRunsFrom(first int, dropsEmptyValues bool) (pairCount int64, err error) {
	if err := s.workers.wait(); err != nil {
		return 0, err
	}
	writer := runWriter{sorter: s, run: &sortedRun{tier: s.runs[first].tier + 1}}
	err = s.mergeRuns(s.runs[first:], func(key, value []byte) error {
		if dropsEmptyValues && len(value) == 0 {
			return nil
		}
		pairCount++
		return writer.add(key, value)
	})
	s.runs = append(s.runs[:first], writer.run)
	return pairCount, cmp.Or(err, writer.flush())
}

// drain visits all keys in ascending order, and empties the sorter. The slices are valid only during the visit.
func (s *externalSorter) drain(visit func(key, value []byte) error) error {
	last := new(sortedRun)
	if err := cmp.Or(s.sortBuffer(s.buffer, last, true), s.workers.wait()); err != nil {
		return err
	}
	runs := append(slices.Clip(s.runs), last)
	s.buffer, s.runs = nil, nil
	return s.mergeRuns(runs, visit)
}

func (s *externalSorter) mergeRuns(runs []*sortedRun, visit func(key, value []byte) error) error {
	var heap []*runReader
	for index, run := range runs {
		reader := &runReader{files: s.files, chunks: run.chunks, age: len(runs) - index}
		if isValid, err := reader.advance(); err != nil {
			return err
		} else if isValid {
			heap = append(heap, reader)
		}
	}
	slices.SortFunc(heap, (*runReader).compare)
	var lastKey []byte
	// While one run has consecutive keys, each takes one comparison with that of runnerUp.
	var runnerUp *runReader
	for len(heap) > 0 {
		top := heap[0]
		if !bytes.Equal(top.key, lastKey) {
			if err := visit(top.key, top.value); err != nil {
				return err
			}
			lastKey = append(lastKey[:0], top.key...)
		}
		if isValid, err := top.advance(); err != nil {
			return err
		} else if !isValid {
			heap[0], heap = heap[len(heap)-1], heap[:len(heap)-1]
		} else if runnerUp != nil && top.compare(runnerUp) < 0 {
			continue
		}
		runnerUp = siftDown(heap)
	}
	return nil
}

// siftDown restores a binary heap whose first element has changed. If that stays the smallest, it returns the second smallest.
func siftDown(heap []*runReader) (runnerUp *runReader) {
	for parent, child := 0, 1; child < len(heap); parent, child = child, 2*child+1 {
		if child+1 < len(heap) && heap[child+1].compare(heap[child]) < 0 {
			child++
		}
		if heap[parent].compare(heap[child]) < 0 {
			if parent == 0 {
				return heap[child]
			}
			break
		}
		heap[parent], heap[child] = heap[child], heap[parent]
	}
	return nil
}

// runWriter appends pairs to a sortedRun.
type runWriter struct {
	sorter        *externalSorter
	run           *sortedRun
	staysInMemory bool
	pairs         pairBuffer
	compressed    []byte
}

func (w *runWriter) add(key, value []byte) error {
	if w.pairs = w.pairs.appendPair(key, value); len(w.pairs) < max(w.sorter.bufferBytes/chunksPerBuffer, minChunkBytes) {
		return nil
	}
	return w.flush()
}

func (w *runWriter) flush() (err error) {
	if len(w.pairs) == 0 {
		return nil
	}
	w.compressed, w.pairs = s2.Encode(w.compressed[:cap(w.compressed)], w.pairs), w.pairs[:0]
	chunk := runChunk{checksum: xxh3.Hash(w.compressed)}
	if w.staysInMemory {
		chunk.data = bytes.Clone(w.compressed)
	} else {
		chunk.path, err = w.sorter.files.writeFile(w.compressed, false)
	}
	w.run.chunks = append(w.run.chunks, chunk)
	return err
}

// runReader consumes a sortedRun.
type runReader struct {
	files  *buildFiles
	chunks []runChunk
	// age is lowest for the last run, whose value wins.
	age          int
	buffer, rest pairBuffer
	key, value   []byte
}

func (r *runReader) compare(other *runReader) int {
	return cmp.Or(bytes.Compare(r.key, other.key), r.age-other.age)
}

// advance moves to the next pair, and reports whether there is one.
func (r *runReader) advance() (isValid bool, err error) {
	if len(r.rest) == 0 {
		if len(r.chunks) == 0 {
			return false, nil
		}
		chunk := r.chunks[0]
		if r.chunks = r.chunks[1:]; chunk.data == nil {
			if chunk.data, err = r.files.takeFile(chunk.path); err != nil {
				return false, err
			}
		}
		if xxh3.Hash(chunk.data) != chunk.checksum {
			return false, fmt.Errorf("read %s: %w", chunk.path, filesystem.ErrChecksum)
		}
		if r.buffer, err = s2.Decode(r.buffer[:cap(r.buffer)], chunk.data); err != nil {
			return false, err
		}
		r.rest = r.buffer
	}
	r.key, r.value, r.rest = r.rest.cutPair()
	return true, nil
}
