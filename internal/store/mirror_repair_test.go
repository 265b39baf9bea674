package store

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"plenum/internal/replica"
	"plenum/internal/store/commitlog"
)

// logTail is the log of a killed store, which has one frame for each of items at its end.
type logTail struct {
	disk    *vfs.MemFS
	items   []replica.Item
	frames  []lastFrame
	mirrors map[string][]byte
}

// writeLogTail applies items, flushes the index after the first flushedCount, and kills the store.
func (h *harness) writeLogTail(flushedCount int, items ...replica.Item) logTail {
	tail := logTail{items: items, mirrors: map[string][]byte{}}
	for index, item := range items {
		h.apply(item)
		end := h.index.GetOverview().Position
		start := int(h.lookup(item.Key).Location.Offset) - commitlog.FrameHeaderSize
		tail.frames = append(tail.frames, lastFrame{path: h.log.GetSegmentPath(end.Segment), start: start, end: int(end.Offset)})
		if index+1 == flushedCount {
			require.NoError(h.t, h.Flush(background))
		}
	}
	h.kill()
	tail.disk = h.cloneDisk()
	for index := range tail.frames {
		f := &tail.frames[index]
		f.disk, f.segment = tail.disk, h.readFile(f.path)
	}
	for commit := range uint64(2) {
		tail.mirrors[h.log.GetMirrorPath(commit)] = h.readFile(h.log.GetMirrorPath(commit))
	}
	return tail
}

// prepareReboot kills the store, and gives it a copy of disk with files replaced, and no witness.
func (h *harness) prepareReboot(disk *vfs.MemFS, files ...map[string][]byte) {
	h.kill()
	h.disk, h.options.Witness = disk.CrashClone(vfs.CrashCloneCfg{}), NewMemoryWitness()
	h.options.FS = errorfs.Wrap(h.disk, h.faults)
	h.fs = h.disk
	for _, contents := range files {
		for path, data := range contents {
			h.replaceFile(path, data)
		}
	}
}

// listDamagedSegments returns copies of the segment of f with one kind of damage in f each.
func (f lastFrame) listDamagedSegments() map[string][]byte {
	segments := map[string][]byte{}
	for name, offset := range map[string]int{"header": f.start + 5, "body": f.start + 100, "decisions": f.end - 2} {
		segments["bit in "+name] = bytes.Clone(f.segment)
		segments["bit in "+name][offset] ^= 1
	}
	for name, bounds := range map[string][2]int{"start": {f.start, f.start + 100}, "end": {f.end - 100, f.end}, "all": {f.start, f.end}} {
		segments["zeros in "+name] = bytes.Clone(f.segment)
		clear(segments["zeros in "+name][bounds[0]:bounds[1]])
	}
	return segments
}

func (h *harness) requireRepaired(tail logTail, message string) {
	status := h.getStatus()
	require.False(h.t, status.DataLost || status.Stale, message)
	for _, f := range tail.frames {
		require.True(h.t, bytes.Equal(f.segment[:f.end], h.readFile(f.path)[:f.end]), message)
	}
	h.requireStored(tail.items...)
}

func makeTailItems() []replica.Item {
	return []replica.Item{makeObject("oa", 1, 1000), makeObject("ob", 2, 1000)}
}

func TestEitherOfTheLastTwoFramesIsRepairedFromItsMirror(t *testing.T) {
	for flushedCount := range 3 {
		t.Run(fmt.Sprint(flushedCount), func(t *testing.T) {
			runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
				tail := h.writeLogTail(flushedCount, makeTailItems()...)
				for index, f := range tail.frames {
					for name, data := range f.listDamagedSegments() {
						h.rebootWithMirrors(f, data)
						h.requireRepaired(tail, fmt.Sprintf("frame %d, %s", index, name))
					}
				}
			})
		})
	}
}

func TestZerosOverBothFlushedFramesAreRepaired(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		tail := h.writeLogTail(2, makeTailItems()...)
		data := bytes.Clone(tail.frames[0].segment)
		clear(data[tail.frames[0].start:])
		h.rebootWithMirrors(tail.frames[0], data)
		h.requireRepaired(tail, "")
	})
}

func TestLastFrameOfASealedSegmentIsRepairedFromItsMirror(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		tail := h.writeLogTail(0, makeObject("oa", 1, int(h.options.SegmentBytes)), makeObject("ob", 2, 1000))
		require.NotEqual(t, tail.frames[0].path, tail.frames[1].path)
		for name, data := range tail.frames[0].listDamagedSegments() {
			h.rebootWithMirrors(tail.frames[0], data)
			h.requireRepaired(tail, name)
		}
	})
}

// writeTwoHistories runs writeLogTail for each list of items on its own copy of the directory.
func (h *harness) writeTwoHistories(flushedCount int, ownItems, otherItems []replica.Item) (own, other logTail) {
	h.kill()
	backup := h.cloneDisk()
	writeHistory := func(items []replica.Item) logTail {
		h.prepareReboot(backup)
		h.open(h.disk)
		h.vote()
		return h.writeLogTail(flushedCount, items...)
	}
	return writeHistory(ownItems), writeHistory(otherItems)
}

// requireSegmentKept starts the store on disk with data as the segment of f and with mirrors, and expects no write to that segment.
func (h *harness) requireSegmentKept(disk *vfs.MemFS, f lastFrame, data []byte, mirrors map[string][]byte, message string) {
	h.prepareReboot(disk, mirrors, map[string][]byte{f.path: data})
	expected := h.startAndReadSegment(f.path, true)
	h.prepareReboot(disk, mirrors, map[string][]byte{f.path: data})
	require.True(h.t, bytes.Equal(expected[:len(data)], h.startAndReadSegment(f.path, false)[:len(data)]), message)
}

// startAndReadSegment returns a segment after a start, which may have discarded a torn frame.
func (h *harness) startAndReadSegment(path string, removesMirrors bool) []byte {
	for commit := uint64(0); commit < 2 && removesMirrors; commit++ {
		require.NoError(h.t, h.disk.Remove(h.log.GetMirrorPath(commit)))
	}
	file, err := h.disk.Open(path) // The store may compact the segment.
	require.NoError(h.t, err)
	defer file.Close()
	h.open(h.disk)
	info, err := file.Stat()
	require.NoError(h.t, err)
	data := make([]byte, info.Size())
	_, err = file.ReadAt(data, 0)
	require.NoError(h.t, err)
	return data
}

// The frames of both histories have the same commit numbers, offsets and lengths.
func TestMirrorsOfAnotherHistoryOverwriteNothing(t *testing.T) {
	for _, flushedCount := range []int{0, 2, 3} {
		t.Run(fmt.Sprint(flushedCount), func(t *testing.T) {
			runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
				own, other := h.writeTwoHistories(flushedCount,
					[]replica.Item{makeObject("oa", 1, 1000), makeObject("ob", 2, 1000), makeObject("oc", 3, 1000)},
					[]replica.Item{makeObject("od", 4, 1000), makeObject("oe", 5, 1000), makeObject("of", 6, 1000)})
				for index, f := range own.frames[1:] {
					require.Equal(t, []any{f.path, f.start, f.end}, []any{other.frames[index+1].path, other.frames[index+1].start, other.frames[index+1].end})
					segments := f.listDamagedSegments()
					segments["intact"] = f.segment
					for name, data := range segments {
						h.requireSegmentKept(own.disk, f, data, other.mirrors, fmt.Sprintf("frame %d, %s", index+1, name))
					}
				}
			})
		})
	}
}

func TestOneMirrorOfAnotherHistoryOverwritesNothing(t *testing.T) {
	for _, flushedCount := range []int{0, 2} {
		t.Run(fmt.Sprint(flushedCount), func(t *testing.T) {
			runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
				own, other := h.writeTwoHistories(flushedCount, makeTailItems(), []replica.Item{makeObject("oc", 3, 1000), makeObject("od", 4, 1000)})
				path := h.log.GetMirrorPath(h.index.GetOverview().Position.Commit - 1)
				for name, data := range own.frames[0].listDamagedSegments() {
					h.requireSegmentKept(own.disk, own.frames[0], data, map[string][]byte{path: other.mirrors[path]}, name)
				}
			})
		})
	}
}

// convertLastFrameToFormat3 removes the previous history hash from the last frame of tail, in its segment and its mirror file.
func (h *harness) convertLastFrameToFormat3(tail *logTail) {
	last := &tail.frames[len(tail.frames)-1]
	segment := h.encodeInFormat(*last, 3)
	frame := segment[last.start:]
	appendChecksum := func(words, data []byte) []byte {
		return binary.LittleEndian.AppendUint64(words, xxh3.HashSeed(data, xxh3.HashSeed(words, h.identity.Salt)))
	}
	path := h.log.GetMirrorPath(binary.LittleEndian.Uint64(frame[4:]))
	header := appendChecksum(binary.LittleEndian.AppendUint64(bytes.Clone(tail.mirrors[path][:16]), uint64(len(frame))), frame)
	trailer := appendChecksum(bytes.Clone(tail.mirrors[path][len(header)+last.end-last.start:][:24]), header)
	tail.mirrors[path], last.end = slices.Concat(header, frame, trailer), len(segment)
	for index := range tail.frames {
		if f := &tail.frames[index]; f.path == last.path {
			f.segment = segment
		}
	}
}

// Only a frame of format 3 or earlier can follow two different predecessors.
func TestSuccessorThatTwoHistoriesShareOverwritesNoOtherFrame(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		own, other := h.writeTwoHistories(0, makeTailItems(), []replica.Item{makeObject("oc", 3, 1000), makeObject("ob", 2, 1000)})
		h.convertLastFrameToFormat3(&own)
		h.convertLastFrameToFormat3(&other)
		last := own.frames[1]
		require.Equal(t, last.segment[last.start:], other.frames[1].segment[last.start:])
		for _, name := range []string{"bit in header", "zeros in start", "zeros in end"} {
			h.requireSegmentKept(own.disk, own.frames[0], own.frames[0].listDamagedSegments()[name], other.mirrors, name)
		}
	})
}

// The histories differ only in their last frames, so no history hash tells which one is the successor.
func TestMirrorDoesNotOverwriteALastFrameWithAnotherHeader(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		own, other := h.writeTwoHistories(0, makeTailItems(), []replica.Item{makeObject("oa", 1, 1000), makeObject("oc", 3, 1000)})
		h.requireSegmentKept(own.disk, own.frames[1], own.frames[1].listDamagedSegments()["bit in decisions"], other.mirrors, "")
	})
}

// The history hash of the index names the mirrored frames, but the segment has others.
func TestIndexAndMirrorsOfAnotherHistoryOverwriteNoIntactFrame(t *testing.T) {
	darkTile := makeObject("oa", 1, 6000)
	clear(darkTile.Body)
	for name, ownItems := range map[string][]replica.Item{
		"same offsets":    makeTailItems(),
		"other offsets":   {makeObject("oa", 1, 700), makeObject("ob", 2, 3000)},
		"same end":        {makeObject("oa", 1, 700), makeObject("ob", 2, 1300)},
		"same last frame": {makeObject("oa", 1, 1000), makeObject("od", 4, 1000)},
		"body of zeros":   {darkTile},
	} {
		t.Run(name, func(t *testing.T) {
			runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
				own, other := h.writeTwoHistories(2, ownItems, []replica.Item{makeObject("oc", 3, 1000), makeObject("od", 4, 1000)})
				h.requireSegmentKept(other.disk, own.frames[0], own.frames[0].segment, nil, "")
			})
		})
	}
}

// A start has discarded the torn frame while its mirror was lost, and has reused its commit number.
func TestStaleMirrorDoesNotRestoreADiscardedFrame(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		stale := h.writeLogTail(0, makeTailItems()...)
		f := stale.frames[1]
		h.rebootWithSegment(f, f.zeroBodySector())
		h.vote()
		tail := h.writeLogTail(1, makeObject("oc", 3, 1000))
		h.requireSegmentKept(tail.disk, f, h.readFile(f.path)[:f.end], stale.mirrors, "")
		require.False(t, h.getStatus().Stale)
		h.requireStored(stale.items[0], tail.items[0])
	})
}

func TestMirrorWithoutATrailerRestoresTheLastFrame(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		tail := h.writeLogTail(0, makeTailItems()...)
		f, path := tail.frames[1], h.log.GetMirrorPath(h.index.GetOverview().Position.Commit)
		mirror := tail.mirrors[path][:32+f.end-f.start]
		for _, rest := range [][]byte{nil, makeBytes(1, 100)} {
			for name, data := range f.listDamagedSegments() {
				h.prepareReboot(tail.disk, map[string][]byte{path: append(bytes.Clone(mirror), rest...), f.path: data})
				h.open(h.disk)
				h.requireRepaired(tail, name)
			}
		}
	})
}

func TestPowerLossDuringTheRepairFromAMirrorLosesNothing(t *testing.T) {
	for _, flushedCount := range []int{0, 2} {
		t.Run(fmt.Sprint(flushedCount), func(t *testing.T) {
			runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
				tail := h.writeLogTail(flushedCount, makeTailItems()...)
				f := tail.frames[0]
				damaged := f.listDamagedSegments()["zeros in all"]
				h.prepareReboot(tail.disk, map[string][]byte{f.path: damaged})
				getImages := h.collectImagesAtSyncs()
				h.open(h.disk)
				h.vote()
				for index, image := range getImages() {
					h.prepareReboot(image)
					h.open(h.disk)
					h.requireRepaired(tail, fmt.Sprint("image ", index))
				}

				// The write of the repair may reach any subset of its sectors.
				firstSector := f.start / sectorBytes
				for writtenSectors := range 1 << ((f.end-1)/sectorBytes - firstSector + 1) {
					data := bytes.Clone(damaged)
					for offset := f.start; offset < f.end; offset++ {
						if writtenSectors>>(offset/sectorBytes-firstSector)&1 != 0 {
							data[offset] = f.segment[offset]
						}
					}
					h.rebootWithMirrors(f, data)
					h.requireRepaired(tail, fmt.Sprintf("sectors %b", writtenSectors))
				}
			})
		})
	}
}

func TestStoreStartsAlthoughTheRepairOfAFlushedFrameFails(t *testing.T) {
	for _, cause := range []error{syscall.EIO, syscall.ENOSPC} {
		t.Run(cause.Error(), func(t *testing.T) {
			runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
				tail := h.writeLogTail(2, makeTailItems()...)
				f := tail.frames[0]
				var hasFailed atomic.Bool
				h.inject(func(operation errorfs.Op) error {
					if operation.Kind == errorfs.OpFileWriteAt && strings.HasSuffix(operation.Path, f.path) && operation.Offset == int64(f.start) {
						hasFailed.Store(true)
						return cause
					}
					return nil
				})
				h.rebootWithMirrors(f, f.zeroBodySector())
				require.True(t, hasFailed.Load())
				_, err := h.read("oa")
				require.ErrorIs(t, err, replica.ErrDamaged)
				h.requireStored(tail.items[1])
			})
		})
	}
}

// A kill between the two writes of the last frame has left it without a mirror.
func TestFrameBeforeAnUnmirroredFrameIsRepairedFromItsMirror(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		tail := h.writeLogTail(0, makeTailItems()...)
		lostPath := h.log.GetMirrorPath(h.index.GetOverview().Position.Commit)
		segments := tail.frames[0].listDamagedSegments()
		zeroedSegment := segments["zeros in all"]
		delete(segments, "zeros in all")
		for name, data := range segments {
			h.rebootWithMirrors(tail.frames[0], data, lostPath)
			h.requireRepaired(tail, name)
		}

		h.rebootWithMirrors(tail.frames[0], zeroedSegment, lostPath)
		_, err := h.read("oa")
		require.NoError(t, err)
		require.False(t, h.getStatus().Stale, "the frame has lost its header and its decisions")
	})
}

func TestLastFrameOfASegmentBeforeAnUnmirroredFrameIsRepairedFromItsMirror(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		tail := h.writeLogTail(0, makeObject("oa", 1, int(h.options.SegmentBytes)), makeObject("ob", 2, 1000))
		f, lostPath := tail.frames[0], h.log.GetMirrorPath(h.index.GetOverview().Position.Commit)
		require.NotEqual(t, f.path, tail.frames[1].path)
		segments := f.listDamagedSegments()
		segments["truncated"] = f.segment[:f.start+100]
		segments["random bytes"] = slices.Concat(f.segment[:f.start], makeBytes(1, f.end-f.start))
		for name, data := range segments {
			h.rebootWithMirrors(f, data, lostPath)
			h.requireRepaired(tail, name)
		}
	})
}

func TestFrameBeforeAnUnmirroredFrameOfFormat3IsRepairedFromItsMirror(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		tail := h.writeLogTail(0, makeTailItems()...)
		lostPath := h.log.GetMirrorPath(h.index.GetOverview().Position.Commit)
		h.convertLastFrameToFormat3(&tail)
		segments := tail.frames[0].listDamagedSegments()
		delete(segments, "zeros in all")
		for name, data := range segments {
			h.rebootWithMirrors(tail.frames[0], data, lostPath)
			h.requireRepaired(tail, name)
		}
	})
}

// A start has discarded the torn frame, and has reused its commit number in the next segment, where that frame is now damaged.
func TestStaleMirrorOfADiscardedFrameFillsNoGap(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		stale := h.writeLogTail(0, makeTailItems()...)
		f := stale.frames[1]
		h.rebootWithSegment(f, f.zeroBodySector())
		tail := h.writeLogTail(0, makeObject("oc", 3, 1000), makeObject("od", 4, 1000))
		discarded, nextSegment := h.readFile(f.path)[:f.end], bytes.Clone(tail.frames[0].segment)
		nextSegment[5] ^= 1
		// The index is that from before the start, which has since flushed its own commit.
		h.prepareReboot(stale.disk, map[string][]byte{tail.frames[0].path: nextSegment})
		h.requireSegmentKept(h.cloneDisk(), f, discarded, stale.mirrors, "")
		require.True(t, h.getStatus().Stale)
		require.True(t, h.lookup("ob").Version.IsZero())
	})
}

// The mirror has the predecessor, commit number, offset and length of the damaged frame.
func TestMirrorOfAnotherHistoryFillsNoGap(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		own, other := h.writeTwoHistories(0, makeTailItems(), []replica.Item{makeObject("oc", 3, 1000), makeObject("ob", 2, 1000)})
		commit := h.index.GetOverview().Position.Commit
		path := h.log.GetMirrorPath(commit - 1)
		mirrors := map[string][]byte{path: other.mirrors[path], h.log.GetMirrorPath(commit): nil}
		for name, data := range own.frames[0].listDamagedSegments() {
			h.requireSegmentKept(own.disk, own.frames[0], data, mirrors, name)
		}
		h.convertLastFrameToFormat3(&own)
		for name, data := range own.frames[0].listDamagedSegments() {
			h.requireSegmentKept(own.disk, own.frames[0], data, mirrors, "format 3, "+name)
		}
	})
}

func TestFailedRepairOfAGapLeavesTheDiskStale(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		tail := h.writeLogTail(0, makeTailItems()...)
		f, lostPath := tail.frames[0], h.log.GetMirrorPath(h.index.GetOverview().Position.Commit)
		h.inject(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileWriteAt && strings.HasSuffix(operation.Path, f.path) && operation.Offset == int64(f.start) {
				return syscall.EIO
			}
			return nil
		})
		h.rebootWithMirrors(f, f.listDamagedSegments()["bit in header"], lostPath)
		require.True(t, h.getStatus().Stale)
	})
}
