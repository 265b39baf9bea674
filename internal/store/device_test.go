package store

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/replica"
	"plenum/test/prerequisite"
)

// loopDevice is a file system in an image file, which a test can change below the page cache.
type loopDevice struct {
	t                    *testing.T
	imagePath, mountPath string
	options              Options
}

func runProgram(t *testing.T, name string, arguments ...string) {
	output, err := exec.Command(name, arguments...).CombinedOutput()
	require.NoError(t, err, "%s %v: %s", name, arguments, output)
}

func createLoopDevice(t *testing.T) *loopDevice {
	return createLoopDeviceWith(t, 64<<20, deviceFormats["ext4"]...)
}

// createLoopDeviceWith formats an image of size bytes with formatCommand.
func createLoopDeviceWith(t *testing.T, size int64, formatCommand ...string) *loopDevice {
	control, err := os.OpenFile("/dev/loop-control", os.O_RDWR, 0)
	if err != nil {
		prerequisite.ReportMissing(t, "loop devices are unavailable: %v", err)
	}
	require.NoError(t, control.Close())
	d := &loopDevice{t: t, imagePath: filepath.Join(t.TempDir(), "image"), mountPath: t.TempDir()}
	d.options = Options{Directory: filepath.Join(d.mountPath, "data"), MemberCount: 1, Witness: NewMemoryWitness()}
	runProgram(t, "truncate", "--size", fmt.Sprint(size), d.imagePath)
	runProgram(t, formatCommand[0], slices.Concat(formatCommand[1:], []string{d.imagePath})...)
	d.mount()
	t.Cleanup(d.unmount)
	return d
}

func (d *loopDevice) mount() { runProgram(d.t, "mount", "-o", "loop", d.imagePath, d.mountPath) }

func (d *loopDevice) unmount() { runProgram(d.t, "umount", d.mountPath) }

func (d *loopDevice) openStore() *harness {
	s, err := Open(d.options)
	require.NoError(d.t, err)
	d.t.Cleanup(func() { require.NoError(d.t, s.Close()) })
	h := &harness{Store: s, t: d.t}
	if !s.GetHeader().Voting {
		h.vote()
	}
	return h
}

// corruptContent flips a bit wherever the image has the start of content, which a mirror file of the log may have too.
func (d *loopDevice) corruptContent(content []byte) {
	data, err := os.ReadFile(d.imagePath)
	require.NoError(d.t, err)
	require.True(d.t, bytes.Contains(data, content[:32]))
	image, err := os.OpenFile(d.imagePath, os.O_WRONLY, 0)
	require.NoError(d.t, err)
	defer image.Close()
	for offset := bytes.Index(data, content[:32]); offset >= 0; offset = bytes.Index(data, content[:32]) {
		data[offset] ^= 1
		_, err = image.WriteAt(data[offset:][:1], int64(offset))
		require.NoError(d.t, err)
	}
}

var contentFileKinds = []string{"segment", "body file", "blob"}

// applyContent stores or repairs an object in a kind of file, given the default size limits.
func (h *harness) applyContent(fileKind string) (item replica.Item, content []byte, path string) {
	if fileKind == "blob" {
		item = makeBlobObject("ofirst", 1, h.writeBlob(1, 100_000))
		require.Equal(h.t, replica.Stored, h.apply(item).Outcome)
		return item, getBlobContent(item.Blobs[0]), h.findBlobPath(item.Blobs[0].ID)
	}
	item = makeObject("ofirst", 1, map[string]int{"segment": 1000, "body file": 300_000}[fileKind])
	require.Equal(h.t, replica.Stored, h.apply(item).Outcome)
	return item, item.Body, h.getBodyPath(h.lookup(item.Key).Location)
}

func (h *harness) requireContent(item replica.Item, expected []byte) {
	require.True(h.t, h.lookup(item.Key).IsVote())
	if len(item.Blobs) == 0 {
		h.requireStored(item)
		return
	}
	content, err := h.readBlobRange(item.Blobs[0].ID, 0, item.Size, new([]byte))
	require.NoError(h.t, err)
	require.True(h.t, bytes.Equal(expected, content))
}

func TestScrubAndVerifyFindDamageBelowThePageCache(t *testing.T) {
	for _, fileKind := range contentFileKinds {
		t.Run(fileKind, func(t *testing.T) {
			device := createLoopDevice(t)
			h := device.openStore()
			item, content, _ := h.applyContent(fileKind)
			h.apply(makeObject("olater", 2, 16_000))
			h.scrub()
			h.requireContent(item, content)
			require.NoError(t, h.Close())
			device.corruptContent(content)
			report, err := Verify(background, device.options)
			require.NoError(t, err)

			h = device.openStore()
			h.scrub()
			require.Len(t, h.listDamage(), 1)
			require.Len(t, report.Problems, 1)
			h.applyContent(fileKind)
			h.scrub()
			h.requireContent(item, content)
		})
	}
}

// corruptInode clears the magic number of the extent tree of the file at path.
func (d *loopDevice) corruptInode(path string) {
	// Another process can keep the file system or the loop device in use after the unmount, and a mount of the same image
	// would get their caches. The remount empties the journal in that case too.
	runProgram(d.t, "mount", "-o", "remount,ro", d.mountPath)
	d.unmount()
	copyPath := filepath.Join(d.t.TempDir(), "image")
	runProgram(d.t, "cp", d.imagePath, copyPath)
	d.imagePath = copyPath
	request := "set_inode_field " + strings.TrimPrefix(path, d.mountPath) + " block[0] 0"
	runProgram(d.t, "debugfs", "-w", "-R", request, d.imagePath)
	d.mount()
	_, err := os.Stat(path)
	require.ErrorIs(d.t, err, syscall.EUCLEAN)
}

func TestContentWithACorruptExt4InodeIsRepaired(t *testing.T) {
	for _, fileKind := range contentFileKinds {
		t.Run(fileKind, func(t *testing.T) {
			device := createLoopDevice(t)
			h := device.openStore()
			item, content, path := h.applyContent(fileKind)
			require.NoError(t, h.Close())
			device.corruptInode(path)

			h = device.openStore()
			h.scrub()
			require.Len(t, h.listDamage(), 1)
			h.applyContent(fileKind)
			require.NoError(t, h.Close())
			h = device.openStore()
			require.NoError(t, h.reclaimBodies(background))
			h.scrub()
			h.requireContent(item, content)
		})
	}
}

func TestIndexIsRebuiltAfterEachCorruptExt4Inode(t *testing.T) {
	device := createLoopDevice(t)
	h := device.openStore()
	item, content, _ := h.applyContent("body file")
	for range 2 {
		require.NoError(t, h.Close())
		tables, err := filepath.Glob(filepath.Join(device.options.Directory, "index", "*.sst"))
		require.NoError(t, err)
		for _, path := range tables {
			device.corruptInode(path)
		}
		h = device.openStore()
		h.requireContent(item, content)
	}
}
