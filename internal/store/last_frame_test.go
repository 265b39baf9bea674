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

const sectorBytes = 512

// lastFrame is the log of a killed store, whose last frame has only item.
type lastFrame struct {
	item       replica.Item
	disk       *vfs.MemFS
	path       string
	segment    []byte
	start, end int
}

// writeLastFrame overwrites a key with a body that has whole sectors of zeros, and kills the store.
func (h *harness) writeLastFrame(isFirstInSegment bool) lastFrame {
	h.apply(makeObject("o", 1, 300))
	if isFirstInSegment {
		h.restart()
	}
	item := makeObject("o", 2, 2000)
	clear(item.Body[500:1700])
	h.apply(item)
	location := h.lookup("o").Location
	h.kill()
	f := lastFrame{item: item, disk: h.cloneDisk(), path: h.log.GetSegmentPath(location.File)}
	f.segment = h.readFile(f.path)
	f.start, f.end = int(location.Offset)-commitlog.FrameHeaderSize, len(f.segment)
	return f
}

// rebootWithSegment is rebootWithMirrors, except that the mirror files are lost too.
func (h *harness) rebootWithSegment(f lastFrame, data []byte) {
	h.rebootWithMirrors(f, data, h.log.GetMirrorPath(0), h.log.GetMirrorPath(1))
}

// rebootWithMirrors starts the store without a witness and without lostPaths on the disk of f, whose last segment has data.
func (h *harness) rebootWithMirrors(f lastFrame, data []byte, lostPaths ...string) {
	h.kill()
	h.disk, h.options.Witness = f.disk.CrashClone(vfs.CrashCloneCfg{}), NewMemoryWitness()
	for _, path := range lostPaths {
		require.NoError(h.t, h.disk.Remove(path))
	}
	file, err := h.disk.Create(f.path, vfs.WriteCategoryUnspecified)
	require.NoError(h.t, err)
	_, err = file.WriteAt(data, 0)
	require.NoError(h.t, err)
	require.NoError(h.t, file.Close())
	h.open(h.disk)
}

func TestFlippedBitInTheLastFrameDoesNotPassAsTorn(t *testing.T) {
	for _, memberCount := range []int{1, 3} {
		t.Run(fmt.Sprint(memberCount), func(t *testing.T) {
			runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
				h.kill()
				h.options.Directory, h.options.MemberCount = "/other", memberCount
				h.open(h.disk)
				h.vote()
				f := h.writeLastFrame(memberCount == 1)
				bodyStart := f.start + commitlog.FrameHeaderSize
				bodyEnd := bodyStart + len(f.item.Body) + 4
				for offset := f.start; offset < f.end; offset++ {
					isInBody := offset >= bodyStart && offset < bodyEnd
					if isInBody && offset%97 != 0 {
						continue
					}
					data := bytes.Clone(f.segment)
					data[offset] = max(data[offset]+1, 1) // A last sector of one byte that becomes zero is a torn one.
					h.rebootWithSegment(f, data)
					status := h.getStatus()
					require.Equal(t, !isInBody, status.DataLost, "offset %d", offset)
					require.Equal(t, !isInBody && memberCount == 1, status.Stale, "offset %d", offset)
					if isInBody {
						_, err := h.read("o")
						require.ErrorIs(t, err, replica.ErrDamaged, "offset %d", offset)
					}
				}
			})
		})
	}
}

func TestTornLastFrameIsDiscardedWithoutDataLoss(t *testing.T) {
	for _, isFirstInSegment := range []bool{false, true} {
		t.Run(fmt.Sprint(isFirstInSegment), func(t *testing.T) {
			runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
				f := h.writeLastFrame(isFirstInSegment)
				firstSector, sectorCount := f.start/sectorBytes, (f.end-1)/sectorBytes-f.start/sectorBytes+1
				var segments [][]byte
				for lostSectors := range 1 << sectorCount {
					data := bytes.Clone(f.segment)
					for offset := f.start; offset < f.end; offset++ {
						if lostSectors>>(offset/sectorBytes-firstSector)&1 != 0 {
							data[offset] = 0
						}
					}
					segments = append(segments, data, data[:f.start+(f.end-f.start)*lostSectors>>sectorCount])
				}
				for index, data := range segments {
					expected := makeObject("o", 1, 300)
					if bytes.Equal(data, f.segment) {
						expected = f.item
					}
					h.rebootWithSegment(f, data)
					h.restart() // It reads what the first start has left of the frame.
					require.False(t, h.getStatus().DataLost, "segment %d", index)
					h.requireStored(expected)
				}
			})
		})
	}
}

func TestFrameThatLackedSpaceDoesNotPassAsCorrupt(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		var isWritten atomic.Bool
		h.inject(func(operation errorfs.Op) error {
			if operation.Kind != errorfs.OpFileWriteAt || !strings.HasSuffix(operation.Path, commitlog.SegmentSuffix) {
				return nil
			}
			// Only the attempts of the frame lack space. One follows the release of each spare file.
			if isWritten.Load() {
				return nil
			}
			isWritten.Store(h.directory.GetSpareFileCount() == 0)
			file, err := h.disk.OpenReadWrite(operation.Path, vfs.WriteCategoryUnspecified)
			if err == nil {
				_, _ = file.WriteAt(makeBytes(1, 3000), operation.Offset)
				_ = file.Close()
			}
			return syscall.ENOSPC
		})
		_, err := h.tryApply(makeObject("orefused", 1, 5000))
		require.ErrorIs(t, err, replica.ErrDiskFull)
		require.NoError(t, h.BeginIncarnation(7))
		h.options.Witness = NewMemoryWitness()
		h.crash()
		require.False(t, h.getStatus().DataLost)
	})
}

// encodeInFormat returns the segment up to f, which is encoded as in format 2 or 3.
func (h *harness) encodeInFormat(f lastFrame, format int) []byte {
	removedTrailerBytes := map[int]int{2: 9, 3: 8}[format]
	data, segmentNumber := bytes.Clone(f.segment[:f.end-removedTrailerBytes]), commitlog.ParseSegmentNames([]string{h.disk.PathBase(f.path)})[0]
	header := data[f.start:][:commitlog.FrameHeaderSize]
	decisions := data[f.start+len(header)+int(binary.LittleEndian.Uint32(header[12:])):]
	binary.LittleEndian.PutUint32(header[16:], uint32(len(decisions)))
	binary.LittleEndian.PutUint64(header[20:], xxh3.Hash(decisions))
	binary.LittleEndian.PutUint32(header[28:], uint32(xxh3.HashSeed(header[:28], h.identity.Salt^segmentNumber<<36^uint64(f.start))))
	return data
}

func TestRestOfAFrameThatAnEarlierReleaseRefusedDoesNotPassAsCorrupt(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		f := h.writeLastFrame(false)
		segment, rest := h.encodeInFormat(f, 2), makeBytes(1, 3000)
		h.rebootWithSegment(f, slices.Concat(segment, rest))
		require.False(t, h.getStatus().DataLost)
		h.requireStored(f.item)

		nextCommit := binary.LittleEndian.AppendUint64(nil, binary.LittleEndian.Uint64(segment[f.start+4:])+1)
		for name, data := range map[string][]byte{
			"intact magic":           slices.Concat(segment, segment[f.start:][:4], rest),
			"intact commit number":   slices.Concat(segment, rest[:4], nextCommit, rest),
			"after a format 3 frame": slices.Concat(h.encodeInFormat(f, 3), rest),
			"after a format 4 frame": slices.Concat(f.segment, rest),
		} {
			h.rebootWithSegment(f, data)
			require.True(t, h.getStatus().DataLost, name)
		}
	})
}

func TestUnreadableLastFrameIsRememberedAfterAnInterruptedStart(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		f := h.writeLastFrame(false)
		h.options.Witness = NewMemoryWitness()
		h.inject(func(operation errorfs.Op) error {
			isBodyRead := operation.Kind == errorfs.OpFileReadAt && operation.Path == f.path &&
				operation.Offset == int64(f.start+commitlog.FrameHeaderSize)
			if isBodyRead || operation.Kind == errorfs.OpCreate && strings.HasPrefix(operation.Path, "/data/segments/") {
				return syscall.EIO
			}
			return nil
		})
		_, err := Open(h.options)
		require.ErrorIs(t, err, syscall.EIO)
		h.inject(nil)
		h.open(h.cloneDisk())
		require.True(t, h.getStatus().DataLost || h.lookup("o").Version == f.item.Version)
	})
}
