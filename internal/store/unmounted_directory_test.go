package store

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store/bodies"
	"plenum/internal/store/commitlog"
	"plenum/internal/store/filesystem"
	"plenum/test/prerequisite"
)

// simulateUnmount replaces the directory at path with an empty mount point, until remount.
func simulateUnmount(t *testing.T, path string) (remount func()) {
	diskPath := filepath.Join(t.TempDir(), "disk")
	require.NoError(t, os.Rename(path, diskPath))
	require.NoError(t, os.Mkdir(path, 0o700))
	return func() {
		require.NoError(t, os.Rename(path, diskPath+".mount-point"))
		require.NoError(t, os.Rename(diskPath, path))
	}
}

// waitForDiskState returns once the first body directory has the expected state, and no further check is due.
func (h *harness) waitForDiskState(t *testing.T, expected replica.DiskState) {
	require.Eventually(t, func() bool {
		disk := h.bodies.GetStatus().Disks[0]
		return disk.State == expected && !strings.Contains(disk.Problem, "has left")
	}, time.Minute, time.Millisecond)
}

// waitForFirstFileCheck must precede an unmount of the data directory, because that check would count it or wait for its end.
func (h *harness) waitForFirstFileCheck(t *testing.T) {
	require.Eventually(t, func() bool {
		state := h.counters.jobs.fileCheck.GetState("", "")
		return state.Progress > 0 && !state.HasWork
	}, time.Minute, time.Millisecond)
}

func TestEmptyMountPointAtTheDefaultDirectoryTakesNoBody(t *testing.T) {
	t.Parallel()
	for _, objectCount := range []int{0, 2} { // Without and with an open body file.
		h, _ := openWithBodyDisks(t, 0)
		path, items, later := h.directory.GetPath(bodiesName), h.applyObjects(objectCount, tileSize), makeObject("later", 100, tileSize)
		remount := simulateUnmount(t, path)
		require.Equal(t, replica.NoSpace, h.apply(later).Outcome)
		h.waitForDiskState(t, replica.DiskMissing)
		require.Equal(t, replica.NoSpace, h.apply(later).Outcome)
		entries, err := os.ReadDir(path)
		require.NoError(t, err)
		require.Empty(t, entries)
		remount()
		h.waitForDiskState(t, replica.DiskOK)
		require.Equal(t, replica.Stored, h.apply(later).Outcome)
		h.requireStored(append(items, later)...)
	}
}

func TestDefaultDirectoryCanBeReplacedWithItsCopyOrANewDisk(t *testing.T) {
	t.Parallel()
	h, _ := openWithBodyDisks(t, 0)
	path := h.directory.GetPath(bodiesName)
	copyPath := filepath.Join(t.TempDir(), "copy")
	require.NoError(t, os.CopyFS(copyPath, os.DirFS(path)))
	simulateUnmount(t, path)
	h.waitForDiskState(t, replica.DiskMissing)
	require.NoError(t, unix.Rename(copyPath, path))
	h.waitForDiskState(t, replica.DiskOK)
	newPath := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(newPath, bodies.NewDiskName), nil, 0o600))
	require.NoError(t, unix.Renameat2(unix.AT_FDCWD, newPath, unix.AT_FDCWD, path, unix.RENAME_EXCHANGE))
	require.Eventually(t, func() bool {
		_, err := os.Stat(filepath.Join(path, bodies.NewDiskName))
		return os.IsNotExist(err)
	}, time.Minute, time.Millisecond)
	h.waitForDiskState(t, replica.DiskOK)
	h.requireStored(h.applyObjects(1, tileSize)...)
}

func TestStoreContinuesAfterBodiesWereWrittenDuringAnUnmountOfItsDataDisk(t *testing.T) {
	t.Parallel()
	h, options := openWithBodyDisks(t, 0)
	h.waitForFirstFileCheck(t)
	items, later := h.applyObjects(2, tileSize), makeObject("later", 100, tileSize)
	remount := simulateUnmount(t, options.Directory)
	for range 2 {
		require.Equal(t, replica.NoSpace, h.apply(later).Outcome)
	}
	h.waitForDiskState(t, replica.DiskMissing)
	remount()
	h.waitForDiskState(t, replica.DiskOK)
	require.Equal(t, replica.Stored, h.apply(later).Outcome)
	h.requireStored(append(items, later)...)
}

func TestSegmentThatIsReplacedWithItsCopyAcknowledgesNoWriteBeforeItIsReopened(t *testing.T) {
	t.Parallel()
	h, options := openWithBodyDisks(t, 1)
	items := h.applyObjects(1, 100)
	require.True(t, h.getHeaderSince(h.votingState.Load()).Voting)
	path, copyPath := h.log.GetSegmentPath(h.index.GetOverview().Position.Segment), filepath.Join(t.TempDir(), "copy")
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(copyPath, data, 0o600))
	require.NoError(t, os.Rename(copyPath, path))
	_, err = h.tryApply(makeObject("later", 100, 100))
	require.ErrorIs(t, err, ErrReopen)
	require.False(t, h.getHeaderSince(h.votingState.Load()).Voting)
	require.NoError(t, h.Close())
	openRealDirectory(t, options).requireStored(items...)
}

func TestStoreThatIsReopenedWithoutItsOnlyBodyDiskUsesItWhenItReturns(t *testing.T) {
	t.Parallel()
	h, options := openWithBodyDisks(t, 1)
	items, later := h.applyObjects(2, tileSize), makeObject("later", 100, tileSize)
	require.NoError(t, h.Close())
	remount := simulateUnmount(t, options.BodyDirectories[0])
	options.MayLackBodyDisks = true
	h = openRealDirectory(t, options)
	require.Equal(t, replica.NoSpace, h.apply(later).Outcome)
	require.False(t, h.lookup(items[0].Key).IsVote())
	require.Eventually(t, func() bool { return h.bodyDirectories[1].checkJob.GetState("", "").Progress > 0 }, time.Minute, time.Millisecond)
	remount()
	h.waitForDiskState(t, replica.DiskOK)
	require.Equal(t, replica.Stored, h.apply(later).Outcome)
	h.requireStored(append(items, later)...)
}

func TestMountThatOutlastsTheStartTriggersTheBlobCheck(t *testing.T) {
	runStoreTest(t, threeDisks, func(t *testing.T, h *harness) {
		scans := h.applyScans(20)
		h.kill()
		resume := h.blockOperations(func(operation errorfs.Op) bool {
			return isSync(operation) && strings.HasPrefix(operation.Path, "/disk0/"+bodies.BlobsName)
		})
		defer resume()
		h.open(h.disk)
		time.Sleep(time.Second)
		require.False(t, h.lookup(scans["disk0"][0].Key).IsVote())
		resume()
		time.Sleep(time.Second)
		require.True(t, h.lookup(scans["disk0"][0].Key).IsVote())
	})
}

func TestDataDiskThatIsReplacedWithAnEmptyOneIsReported(t *testing.T) {
	t.Parallel()
	h, options := openWithBodyDisks(t, 1)
	h.waitForFirstFileCheck(t)
	items := h.applyObjects(2, tileSize)
	job := &h.bodyDirectories[0].checkJob
	progress := job.GetState("", "").Progress
	remount := simulateUnmount(t, options.Directory)
	require.Eventually(t, func() bool { return job.GetState("", "").Progress > progress }, time.Minute, time.Millisecond)
	require.Contains(t, h.getStatus().Disks, replica.DiskStatus{
		Path: options.Directory, State: replica.DiskMissing, Problem: replica.AbsentDataDirectoryProblem, LostRecordCount: 2,
	})
	remount()
	require.Eventually(t, func() bool { return len(h.getStatus().Disks) == 1 }, time.Minute, time.Millisecond)
	h.requireStored(items...)
}

func TestStoreContinuesAfterABlobWasWrittenDuringAnUnmountOfItsDataDisk(t *testing.T) {
	t.Parallel()
	for _, diskCount := range []int{0, 1} {
		h, options := openWithBodyDisks(t, diskCount)
		h.waitForFirstFileCheck(t)
		awayPath := filepath.Join(t.TempDir(), "disk")
		require.NoError(t, os.Rename(options.Directory, awayPath))
		_, err := h.WriteBlob(background, &replica.WriteBlobRequest{ID: record.BlobID{1}, Last: true, Data: []byte("content")})
		require.ErrorIs(t, err, replica.ErrGone)
		require.NoError(t, os.Rename(awayPath, options.Directory))
		item := makeBlobObject("oscan", 1, h.writeBlob(2, 3000))
		require.Equal(t, replica.Stored, h.apply(item).Outcome)
		h.requireContent(item, getBlobContent(item.Blobs[0]))
	}
}

func TestStoreOutlastsAnIndexFlushDuringAnUnmountOfItsDataDisk(t *testing.T) {
	t.Parallel()
	h, options := openWithBodyDisks(t, 1)
	h.waitForFirstFileCheck(t)
	h.applyObjects(2, tileSize)
	remount := simulateUnmount(t, options.Directory)
	require.Eventually(t, func() bool { return len(h.getStatus().Disks) == 2 }, time.Minute, time.Millisecond)
	ctx, cancel := context.WithTimeout(background, 3*time.Second)
	defer cancel()
	require.ErrorIs(t, h.Flush(ctx), context.DeadlineExceeded)
	remount()
	require.Eventually(t, func() bool { return len(h.getStatus().Disks) == 1 }, time.Minute, time.Millisecond)
	require.NoError(t, h.Flush(background))
}

func TestLogAndIndexOutlastRepeatedUnmountsOfTheirDisk(t *testing.T) {
	t.Parallel()
	h, options := openWithBodyDisks(t, 1)
	h.waitForFirstFileCheck(t)
	var items []replica.Item
	for index := range uint64(5) {
		items = append(items, makeObject(fmt.Sprint("o", index), 1+index, 1000))
		h.apply(items[index])
		h.files.EvictAll()
		remount := simulateUnmount(t, options.Directory)
		var group errgroup.Group
		group.Go(func() error { return h.sealSegment(background) })
		group.Go(func() error { return h.checkSegmentSizes(background, h.log.Segments.List()) })
		group.Go(func() error { return h.withMaintenanceSlot(background, h.saveManifest) })
		group.Go(func() error {
			_, err := h.read(items[0].Key)
			return err
		})
		time.Sleep(100 * time.Millisecond)
		names, err := os.ReadDir(options.Directory)
		require.NoError(t, err)
		require.NotContains(t, fmt.Sprint(names), commitlog.ManifestName)
		remount()
		require.NoError(t, group.Wait())
	}
	h.requireStored(items...)
	require.NoError(t, h.Close())
	openRealDirectory(t, options).requireStored(items...)
}

func TestStoreStopsIfTheDiskThatItWaitsForDoesNotReturn(t *testing.T) {
	t.Parallel()
	options, _ := makeLinkedOptions(t)
	options.CheckInterval = 100 * time.Millisecond
	h := openRealDirectory(t, options)
	defer simulateUnmount(t, options.Directory)()
	require.ErrorContains(t, h.sealSegment(background), replica.AbsentDataDirectoryProblem)
}

func TestOnlyTheSecondFileCheckWithoutTheDataDiskStopsTheStore(t *testing.T) {
	t.Parallel()
	h, options := openWithBodyDisks(t, 1)
	h.waitForFirstFileCheck(t)
	items, check := h.applyObjects(2, tileSize), h.newSegmentCheck()
	for range 2 {
		remount := simulateUnmount(t, options.Directory)
		require.ErrorContains(t, check(background), replica.AbsentDataDirectoryProblem)
		remount()
		require.NoError(t, check(background))
	}
	h.requireStored(items...)
	defer simulateUnmount(t, options.Directory)()
	require.NotErrorIs(t, check(background), replica.ErrFailed)
	require.ErrorIs(t, check(background), replica.ErrFailed)
}

func TestUsedMountPointAtTheDefaultDirectoryTakesNoBody(t *testing.T) {
	t.Parallel()
	h, options := openWithBodyDisks(t, 0)
	path, mountPointPath := h.directory.GetPath(bodiesName), filepath.Join(t.TempDir(), "mount-point")
	require.NoError(t, h.Close())
	// A link to another file system stands for a mount, which hides the files of the first start.
	diskPath, err := os.MkdirTemp("/dev/shm", "disk-")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(diskPath)) })
	if filesystem.GetInode(vfs.Default, diskPath).SharesDevice(filesystem.GetInode(vfs.Default, path)) {
		prerequisite.ReportMissing(t, "TMPDIR is on the file system of /dev/shm")
	}
	require.NoError(t, os.Rename(path, mountPointPath))
	require.NoError(t, os.Symlink(diskPath, path))
	h = openRealDirectory(t, options)
	h.waitForFirstFileCheck(t)
	items, later := h.applyObjects(2, tileSize), makeObject("later", 100, tileSize)
	exchangeDirectories := func() {
		require.NoError(t, unix.Renameat2(unix.AT_FDCWD, path, unix.AT_FDCWD, mountPointPath, unix.RENAME_EXCHANGE))
	}
	exchangeDirectories()
	h.waitForDiskState(t, replica.DiskMissing)
	require.Equal(t, replica.NoSpace, h.apply(later).Outcome)
	exchangeDirectories()
	h.waitForDiskState(t, replica.DiskOK)
	require.Equal(t, replica.Stored, h.apply(later).Outcome)
	h.requireStored(append(items, later)...)
}
