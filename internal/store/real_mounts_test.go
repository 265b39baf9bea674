package store

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store/bodies"
	"plenum/internal/store/commitlog"
)

func TestReplacedBodyDirectoryIsNoticedBeforeThePeriodicCheck(t *testing.T) {
	t.Parallel()
	options, _ := makeLinkedOptions(t)
	path := filepath.Join(t.TempDir(), "disk")
	require.NoError(t, os.Mkdir(path, 0o700))
	options.BodyDirectories, options.CheckInterval = []string{path, t.TempDir()}, time.Hour
	h := openRealDirectory(t, options)
	require.Eventually(t, func() bool { return h.bodyDirectories[1].checkJob.GetState("", "").Progress > 0 }, time.Minute, time.Millisecond)
	isMounted := func() bool { return len(h.bodies.ListDisks(nil)) == 2 }
	require.True(t, isMounted())
	require.NoError(t, os.Rename(path, path+".away"))
	require.Eventually(t, func() bool { return !isMounted() }, time.Minute, time.Millisecond)
	require.NoError(t, os.Rename(path+".away", path))
	require.Eventually(t, isMounted, time.Minute, time.Millisecond)
}

// replaceWithCopy moves the directory at path away, and an exact copy there.
func replaceWithCopy(t *testing.T, path string) {
	copyPath := filepath.Join(t.TempDir(), "copy")
	require.NoError(t, os.CopyFS(copyPath, os.DirFS(path)))
	require.NoError(t, unix.Renameat2(unix.AT_FDCWD, copyPath, unix.AT_FDCWD, path, unix.RENAME_EXCHANGE))
}

// openWithBodyDisks returns after the first check of each disk. No periodic check follows.
func openWithBodyDisks(t *testing.T, diskCount int) (*harness, Options) {
	options, _ := makeLinkedOptions(t)
	options.CheckInterval, options.CompactionInterval = time.Hour, time.Hour
	for range diskCount {
		options.BodyDirectories = append(options.BodyDirectories, t.TempDir())
	}
	h := openRealDirectory(t, options)
	for _, d := range h.bodyDirectories {
		require.Eventually(t, func() bool { return d.checkJob.GetState("", "").Progress > 0 }, time.Minute, time.Millisecond)
	}
	return h, options
}

func TestBodyDiskThatIsReplacedWithItsCopyKeepsLaterWrites(t *testing.T) {
	t.Parallel()
	h, options := openWithBodyDisks(t, 2)
	items := h.applyObjects(2, 2<<10)
	mountCount := h.bodies.GetMountCount()
	replaceWithCopy(t, options.BodyDirectories[0])
	for index := range uint64(4) {
		items = append(items, makeObject(fmt.Sprint("later", index), 100+index, 2<<10))
		require.Equal(t, replica.Stored, h.apply(items[len(items)-1]).Outcome)
	}
	require.Eventually(t, func() bool { return h.bodies.GetMountCount() > mountCount }, time.Minute, time.Millisecond)
	require.NoError(t, h.Close())
	openRealDirectory(t, options).requireStored(items...)
}

func TestBodyFileThatIsReplacedWithItsCopyTakesNoWrite(t *testing.T) {
	t.Parallel()
	h, options := openWithBodyDisks(t, 1)
	items := append(h.applyObjects(1, 2<<10), makeObject("later", 100, 2<<10))
	paths, err := filepath.Glob(options.BodyDirectories[0] + "/*.body")
	require.NoError(t, err)
	data, err := os.ReadFile(paths[0])
	require.NoError(t, errors.Join(err, os.Remove(paths[0]), os.WriteFile(paths[0], data, 0o600)))
	require.Equal(t, replica.Stored, h.apply(items[1]).Outcome)
	require.NoError(t, h.Close())
	openRealDirectory(t, options).requireStored(items...)
}

func TestBlobWhoseDirectoryIsReplacedDuringItsUploadIsNoVote(t *testing.T) {
	t.Parallel()
	h, options := openWithBodyDisks(t, 1)
	blob := record.Blob{ID: record.BlobID{1}, Size: replica.BlobChunkSize + 1}
	content := getBlobContent(blob)
	_, err := h.WriteBlob(background, &replica.WriteBlobRequest{ID: blob.ID, Data: content[:replica.BlobChunkSize]})
	require.NoError(t, err)
	replaceWithCopy(t, filepath.Join(options.BodyDirectories[0], bodies.BlobsName))
	_, err = h.WriteBlob(background, &replica.WriteBlobRequest{
		ID: blob.ID, Offset: replica.BlobChunkSize, Data: content[replica.BlobChunkSize:], Last: true,
	})
	require.NoError(t, err)
	require.Equal(t, []record.Blob{blob}, h.apply(makeBlobObject("scan", 1, blob)).MissingBlobs)
}

func TestLogThatIsReplacedWithItsCopyAcknowledgesNoWriteBeforeItIsReopened(t *testing.T) {
	t.Parallel()
	h, options := openWithBodyDisks(t, 1)
	items := h.applyObjects(2, 100)
	replaceWithCopy(t, h.directory.GetPath(commitlog.DirectoryName))
	_, err := h.tryApply(makeObject("later", 100, 100))
	require.ErrorIs(t, err, ErrReopen)
	require.NoError(t, h.Close())
	openRealDirectory(t, options).requireStored(items...)
}

func TestStoreContinuesWhenItsOnlyBodyDiskReturns(t *testing.T) {
	t.Parallel()
	h, options := openWithBodyDisks(t, 1)
	path, items := options.BodyDirectories[0], h.applyObjects(2, tileSize)
	scan, later := makeBlobObject("scan", 50, h.writeBlob(1, 100)), makeObject("later", 100, tileSize)
	h.apply(scan)
	require.NoError(t, os.Rename(path, path+".away"))
	require.Eventually(t, func() bool { return len(h.bodies.ListDisks(nil)) == 0 }, time.Minute, time.Millisecond)
	require.Equal(t, replica.NoSpace, h.apply(later).Outcome)
	require.False(t, h.lookup(scan.Key).IsVote())
	require.NoError(t, os.Rename(path+".away", path))
	require.Eventually(t, func() bool { return !h.bodies.HasLoss() }, time.Minute, time.Millisecond)
	require.Equal(t, replica.Stored, h.apply(later).Outcome)
	h.requireStored(append(items, later)...)
	require.True(t, h.lookup(scan.Key).IsVote())
}

// descriptorRecordingFS notes the directories whose descriptors are taken, which only syncfs needs.
type descriptorRecordingFS struct {
	vfs.FS
	paths *sync.Map
}

func (f descriptorRecordingFS) Unwrap() vfs.FS { return f.FS }

func (f descriptorRecordingFS) OpenDir(path string) (vfs.File, error) {
	directory, err := f.FS.OpenDir(path)
	return descriptorRecordingFile{directory, func() { f.paths.Store(path, true) }}, err
}

type descriptorRecordingFile struct {
	vfs.File
	recordUse func()
}

func (f descriptorRecordingFile) Fd() uintptr {
	f.recordUse()
	return f.File.Fd()
}

func TestStartSyncsTheFileSystemsOfACopiedNode(t *testing.T) {
	t.Parallel()
	options, _ := makeLinkedOptions(t)
	options.BodyDirectories = []string{t.TempDir()}
	h := openRealDirectory(t, options)
	h.applyObjects(1, tileSize)
	require.NoError(t, h.Close())
	files := descriptorRecordingFS{vfs.Default, new(sync.Map)}
	options.FS = files
	openRealDirectory(t, options)
	for _, path := range []string{options.Directory, options.BodyDirectories[0]} {
		_, isSynced := files.paths.Load(path)
		require.True(t, isSynced, path)
	}
}
