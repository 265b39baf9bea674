package store

import (
	"bytes"
	"fmt"
	"io/fs"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"plenum/internal/store/commitlog"
)

// The frame was synced and acknowledged, but the segment now equals one whose write a power loss has torn.
func TestZeroedSectorInTheLastFrameDoesNotPassAsTorn(t *testing.T) {
	for _, isFirstInSegment := range []bool{false, true} {
		t.Run(fmt.Sprint(isFirstInSegment), func(t *testing.T) {
			runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
				f := h.writeLastFrame(isFirstInSegment)
				for start := f.start / sectorBytes * sectorBytes; start < f.end; start += sectorBytes {
					data := bytes.Clone(f.segment)
					clear(data[max(start, f.start):min(start+sectorBytes, f.end)])
					h.rebootWithMirrors(f, data)
					require.False(t, h.getStatus().DataLost, "offset %d", start)
					h.requireStored(f.item)
					require.Equal(t, f.segment, h.readFile(f.path)[:f.end])
				}
			})
		})
	}
}

func TestFlippedBitInTheLastFrameIsRepairedFromItsMirror(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		f := h.writeLastFrame(false)
		for _, offset := range []int{f.start, f.start + commitlog.FrameHeaderSize, f.end - 2} {
			data := bytes.Clone(f.segment)
			data[offset] ^= 1
			h.rebootWithMirrors(f, data)
			require.False(t, h.getStatus().DataLost, "offset %d", offset)
			h.requireStored(f.item)
		}
	})
}

// Small frames share a sector. The mirror files restore two, and show that any earlier one is lost.
func TestZerosOverSeveralLastFramesAreRepairedOrReported(t *testing.T) {
	for frameCount := 2; frameCount <= 3; frameCount++ {
		t.Run(fmt.Sprint(frameCount), func(t *testing.T) {
			runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
				start := h.index.GetOverview().Position.Offset
				items := h.applyObjects(frameCount, 10)
				path := h.log.GetSegmentPath(h.index.GetOverview().Position.Segment)
				h.kill()
				data := h.readFile(path)
				clear(data[start:])
				h.rebootWithMirrors(lastFrame{disk: h.cloneDisk(), path: path}, data)
				require.Equal(t, frameCount > 2, h.getStatus().DataLost)
				h.requireStored(items[frameCount-2:]...)
			})
		})
	}
}

func TestDamagedMirrorIsIgnored(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		f := h.writeLastFrame(false)
		path := h.log.GetMirrorPath(h.index.GetOverview().Position.Commit)
		intact := h.readFile(path)
		for _, offset := range []int{0, 8, 16, 23, 24, 32, 100, f.end - f.start + 31} {
			flipped := bytes.Clone(intact)
			flipped[offset] ^= 0x80
			for _, content := range [][]byte{flipped, intact[:offset]} {
				h.kill()
				h.disk, h.options.Witness = f.disk, NewMemoryWitness()
				h.disk = h.cloneDisk()
				h.replaceFile(path, content)
				h.open(h.disk)
				require.False(t, h.getStatus().DataLost, "offset %d", offset)
				h.requireStored(f.item)
			}
		}
	})
}

func TestMirrorOfALaterFrameDoesNotExtendAnOlderLog(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		f := h.writeLastFrame(false)
		h.rebootWithMirrors(f, f.segment[:f.start])
		h.requireStored(makeObject("o", 1, 300))
		require.Empty(t, h.verify().Problems)
	})
}

func TestFailureOfAMirrorDoesNotAffectTheStore(t *testing.T) {
	for _, cause := range []error{syscall.ENOSPC, syscall.ENOMEM, syscall.EIO, syscall.EACCES} {
		for _, kind := range []errorfs.OpKind{errorfs.OpCreate, errorfs.OpFileWriteAt, errorfs.OpFileSyncData} {
			t.Run(fmt.Sprint(cause, kind), func(t *testing.T) {
				runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
					h.restart()
					h.failMirrorOperations(kind, cause)
					h.requireStored(h.applyObjects(3, 1000)...)
					h.inject(nil)

					f := h.writeLastFrame(false)
					h.rebootWithMirrors(f, f.zeroBodySector())
					h.requireStored(f.item)
				})
			})
		}
	}
}

func (h *harness) failMirrorOperations(kind errorfs.OpKind, cause error) {
	h.inject(func(operation errorfs.Op) error {
		if operation.Kind == kind && strings.Contains(operation.Path, commitlog.MirrorPrefix) {
			return cause
		}
		return nil
	})
}

// zeroBodySector returns the segment of f with zeros in the sector after the frame's header, which is in the body.
func (f lastFrame) zeroBodySector() []byte {
	data := bytes.Clone(f.segment)
	clear(data[(f.start+commitlog.FrameHeaderSize+sectorBytes-1)/sectorBytes*sectorBytes:][:sectorBytes])
	return data
}

func TestStoreStartsWithAnInaccessibleMirror(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		items := h.applyObjects(2, 1000)
		h.failMirrorOperations(errorfs.OpOpen, syscall.EACCES)
		h.crash()
		h.requireStored(items...)
	})
}

func TestExhaustedDiskReleasesTheMirrors(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		h.applyObjects(2, 1000)
		h.setAvailableBytes(0)
		require.NoError(t, h.BeginIncarnation(7))
		for commit := range uint64(2) {
			_, err := h.disk.Stat(h.log.GetMirrorPath(commit))
			require.ErrorIs(t, err, fs.ErrNotExist)
		}
	})
}

func TestVerifyReportsACommitThatOnlyAMirrorHas(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		f := h.writeLastFrame(false)
		h.disk = f.disk
		require.Empty(t, verifyDisk(t, h.snapshotDisk(t)).Problems)
		h.replaceFile(f.path, f.zeroBodySector())
		problems := verifyDisk(t, h.snapshotDisk(t)).Problems
		require.Len(t, problems, 1)
		require.Contains(t, problems[0], commitlog.MirrorPrefix)

		h.rebootWithMirrors(f, f.zeroBodySector())
		require.Empty(t, h.verify().Problems)
	})
}

func TestFlushedLastFrameIsRepairedFromItsMirror(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		h.apply(makeObject("o", 1, 2000))
		require.NoError(t, h.Flush(background))
		h.corruptBody("o", 100)
		h.crash()
		h.requireStored(makeObject("o", 1, 2000))
	})
}
