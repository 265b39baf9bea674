package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store/bodies"
	"plenum/internal/store/commitlog"
	"plenum/internal/store/schema"
)

const tileSize = 5000

var (
	oneDisk    = Options{MaxLogBodyBytes: 1 << 10}
	threeDisks = Options{MaxLogBodyBytes: 1 << 10, BodyDirectories: []string{"/disk0", "/disk1", "/disk2"}}
	layouts    = map[string]Options{"log": {}, "default directory": oneDisk, "three disks": threeDisks}
)

// getBodyPath returns the file of a location.
func (h *harness) getBodyPath(location replica.Location) string {
	if !bodies.IsFileID(location.File) {
		return h.log.GetSegmentPath(location.File)
	}
	directory := h.directory.GetPath(bodiesName)
	for _, mount := range h.bodies.ListMounts() {
		if uint64(mount.DiskNumber) == location.File>>32 {
			directory = mount.Path
		}
	}
	return fmt.Sprintf("%s/%010d.body", directory, uint32(location.File))
}

func (h *harness) listBodyFiles(directories ...string) (paths []string) {
	for _, directory := range directories {
		names, err := h.disk.List(directory)
		require.NoError(h.t, err)
		for _, name := range names {
			if strings.HasSuffix(name, ".body") {
				paths = append(paths, directory+"/"+name)
			}
		}
	}
	return paths
}

// countDeadBytes returns how many bytes of the body files are neither zero nor in a current body.
func (h *harness) countDeadBytes() (count int) {
	files := map[string][]byte{}
	for _, path := range h.listBodyFiles(append([]string{h.directory.GetPath(bodiesName)}, h.options.BodyDirectories...)...) {
		files[path] = h.readFile(path)
	}
	require.NoError(h.t, h.index.ScanEntries("", func(e *schema.Entry) error {
		if bodies.IsFileID(e.Location.File) && !e.Damaged {
			clear(files[h.getBodyPath(e.Location)][e.Location.Offset:][:schema.GetStoredSize(e.Size)])
		}
		return nil
	}))
	for _, data := range files {
		count += len(data) - bytes.Count(data, []byte{0})
	}
	return count
}

func (h *harness) requireNoDeadBodies() {
	require.NoError(h.t, h.Compact(background))
	require.Zero(h.t, h.countDeadBytes())
	require.Empty(h.t, h.verify().Problems)
}

// blockOperations holds the selected file operations until resume is called.
func (h *harness) blockOperations(isSelected func(errorfs.Op) bool) (resume func()) {
	resumed := make(chan struct{})
	h.inject(func(operation errorfs.Op) error {
		if isSelected(operation) {
			<-resumed
		}
		return nil
	})
	return sync.OnceFunc(func() { close(resumed) })
}

func isBodySync(operation errorfs.Op) bool {
	return isSync(operation) && strings.HasSuffix(operation.Path, ".body")
}

func isLogSync(operation errorfs.Op) bool {
	return isSync(operation) && strings.HasSuffix(operation.Path, commitlog.SegmentSuffix)
}

func TestLargeBodiesAreSpreadOverDisksAndSmallOnesStayInTheLog(t *testing.T) {
	runStoreTest(t, threeDisks, func(t *testing.T, h *harness) {
		items, small := h.applyObjects(30, tileSize), makeObject("osmall", 100, 1<<10)
		h.apply(small)
		require.False(t, bodies.IsFileID(h.lookup(small.Key).Location.File))
		require.Less(t, h.GetMetrics().LogBytes, uint64(30*tileSize/10))
		for _, disk := range h.getStatus().Disks {
			require.Equal(t, replica.DiskOK, disk.State)
			require.EqualValues(t, 10*2*bodies.Alignment, disk.UsedBytes)
		}
		require.Empty(t, h.listBodyFiles(h.directory.GetPath(bodiesName)))
		h.crash()
		h.requireStored(append(items, small)...)
	})
}

func TestBlockedBodySyncDelaysNeitherSmallWritesNorOtherDisks(t *testing.T) {
	runStoreTest(t, threeDisks, func(t *testing.T, h *harness) {
		resume := h.blockOperations(func(operation errorfs.Op) bool {
			return isBodySync(operation) && strings.HasPrefix(operation.Path, "/disk0/")
		})
		defer resume()
		blocked := makeObject("oblocked", 100, tileSize)
		go h.apply(blocked)
		synctest.Wait()
		h.apply(makeObject("osmall", 101, 500))
		h.requireStored(h.applyObjects(20, tileSize)...)
		require.True(t, h.lookup(blocked.Key).Version.IsZero())
		resume()
		synctest.Wait()
		h.requireStored(blocked)
	})
}

func TestConcurrentBodiesShareSyncs(t *testing.T) {
	options := oneDisk
	options.BodyFileBytes = 1 << 20
	runStoreTest(t, options, func(t *testing.T, h *harness) {
		resume := h.blockOperations(isBodySync)
		for index := range uint64(50) {
			go h.apply(makeObject(fmt.Sprint("o", index), 1+index, tileSize))
			synctest.Wait()
		}
		resume()
		synctest.Wait()
		require.EqualValues(t, 50, h.getStatus().ObjectCount)
		require.LessOrEqual(t, h.GetMetrics().BodySyncs, uint64(2*maxWritersPerDisk))
	})
}

func TestKnownBodyIsNotWrittenAgain(t *testing.T) {
	runStoreTest(t, oneDisk, func(t *testing.T, h *harness) {
		item := makeObject("o", 5, tileSize)
		h.apply(item)
		writtenBytes := h.GetMetrics().BodyBytesWritten
		h.apply(item, makeObject("o", 4, tileSize))
		item.Record = item.Repropose(makeVersion(6))
		require.True(t, h.apply(item).Changed)
		require.Equal(t, writtenBytes, h.GetMetrics().BodyBytesWritten)
		h.requireNoDeadBodies()
		h.requireStored(item)
	})
}

func TestBodyThatTheLookupSkippedGoesToTheLog(t *testing.T) {
	runStoreTest(t, oneDisk, func(t *testing.T, h *harness) {
		dropped, older := makeObject("o", 5, tileSize), makeObject("o", 4, tileSize)
		h.apply(dropped)
		require.NoError(t, h.StopVoting("test"))
		resume := h.blockOperations(isLogSync)
		go func() { require.NoError(t, h.Drop([]record.KeyVersion{dropped.KeyVersion()})) }()
		synctest.Wait()
		go h.apply(older)
		synctest.Wait()
		resume()
		synctest.Wait()
		h.requireStored(older)
	})
}

func TestBodyThatTheCommitDoesNotUseIsFreed(t *testing.T) {
	for name, apply := range map[string]func(*harness){
		"superseded": func(h *harness) { h.apply(makeTombstone("o", 9), makeObject("o", 8, tileSize)) },
		"fenced": func(h *harness) {
			require.NoError(h.t, h.MergeFences(&record.Epochs{1: {Incarnation: 9}}, 0))
			_, err := h.Apply(background, &replica.ApplyRequest{
				Origin: replica.Origin{Member: 1}, Items: []replica.Item{makeObject("o", 8, tileSize)},
			})
			require.ErrorIs(h.t, err, replica.ErrFenced)
		},
		"canceled": func(h *harness) {
			defer h.blockOperations(isBodySync)()
			ctx, cancel := context.WithTimeout(background, time.Second)
			defer cancel()
			_, err := h.Apply(ctx, &replica.ApplyRequest{Items: []replica.Item{makeObject("o", 8, tileSize)}})
			require.ErrorIs(h.t, err, context.DeadlineExceeded)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runStoreTest(t, oneDisk, func(t *testing.T, h *harness) {
				h.apply(makeObject("okept", 1, tileSize))
				apply(h)
				synctest.Wait() // The write of a canceled body continues in the background.
				require.NotZero(t, h.countDeadBytes())
				time.Sleep(time.Minute)
				require.Zero(t, h.countDeadBytes())
				h.requireStored(makeObject("okept", 1, tileSize))
			})
		})
	}
}

func TestReclaimSparesBodyThatAwaitsItsCommit(t *testing.T) {
	runStoreTest(t, oneDisk, func(t *testing.T, h *harness) {
		h.apply(makeObject("odead", 1, tileSize))
		h.apply(makeTombstone("odead", 2))
		resumeCommit, item := h.blockOperations(isLogSync), makeObject("o", 3, tileSize)
		go h.apply(item)
		synctest.Wait()
		// A write that is abandoned puts item between two dead bodies.
		resumeSync := h.blockOperations(isBodySync)
		ctx, cancel := context.WithTimeout(background, time.Millisecond)
		defer cancel()
		_, err := h.Apply(ctx, &replica.ApplyRequest{Items: []replica.Item{makeObject("oabandoned", 4, tileSize)}})
		require.ErrorIs(t, err, context.DeadlineExceeded)
		resumeSync()
		time.Sleep(time.Minute)
		resumeCommit()
		synctest.Wait()
		h.requireStored(item)
		h.requireNoDeadBodies()
	})
}

func TestStopWhileTheEndOfAReclaimAwaitsTheCommitter(t *testing.T) {
	runStoreTest(t, oneDisk, func(t *testing.T, h *harness) {
		items := h.applyObjects(2, tileSize)
		h.apply(makeTombstone(items[0].Key, 3))
		// The reclaim joins the group of the second write, and the store stops during that group's sync.
		resumeFirst := h.blockOperations(isLogSync)
		for index := range uint64(2) {
			go func() { _, _ = h.tryApply(makeObject("osmall", 4+index, 10)) }()
			time.Sleep(10 * time.Second)
		}
		resumeSecond := h.blockOperations(isLogSync)
		resumeFirst()
		synctest.Wait()
		h.lifecycle.Stop(errClosed)
		synctest.Wait()
		resumeSecond()
		h.restart()
		h.requireNoDeadBodies()
		h.requireStored(items[1])
	})
}

func TestDeletesFreeSpaceWithoutRewritingNeighbors(t *testing.T) {
	runStoreTest(t, threeDisks, func(t *testing.T, h *harness) {
		items := h.applyObjects(60, tileSize)
		h.requireNoDeadBodies()
		h.restart()
		var kept []replica.Item
		for index, item := range items {
			if index%5 < 2 || index < 20 {
				h.apply(makeTombstone(item.Key, uint64(100+index)))
			} else {
				kept = append(kept, item)
			}
		}
		time.Sleep(2 * h.Store.options.ReleasedBodyGrace)
		require.Zero(t, h.countDeadBytes())
		metrics := h.GetMetrics()
		require.Zero(t, metrics.BodyBytesWritten+metrics.RelocatedBytes)
		require.NotZero(t, metrics.DeletedBodyFiles)
		h.requireStored(kept...)
	})
}

func TestContinuousDeletesEachWaitForOneGrace(t *testing.T) {
	options := oneDisk
	options.BodyFileBytes = 1 << 20
	runStoreTest(t, options, func(t *testing.T, h *harness) {
		maxDeadCount := int(h.Store.options.ReleasedBodyGrace/time.Second) + 1
		for index, item := range h.applyObjects(40, tileSize) {
			h.apply(makeTombstone(item.Key, uint64(100+index)))
			time.Sleep(time.Second)
			synctest.Wait()
			require.LessOrEqual(t, h.countDeadBytes(), maxDeadCount*tileSize)
		}
	})
}

func TestDeletePunchesOnlyItsOwnHole(t *testing.T) {
	options := oneDisk
	options.BodyFileBytes = 1 << 20
	runStoreTest(t, options, func(t *testing.T, h *harness) {
		items := h.applyObjects(40, tileSize)
		var punchCount atomic.Int64
		h.inject(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileWriteAt && strings.HasSuffix(operation.Path, ".body") {
				punchCount.Add(1)
			}
			return nil
		})
		for index := range 20 {
			h.apply(makeTombstone(items[2*index].Key, uint64(100+index)))
			time.Sleep(time.Minute)
		}
		require.EqualValues(t, 20, punchCount.Load())
		require.Zero(t, h.countDeadBytes())
	})
}

func TestStartReclaimsOnlyFilesThatChanged(t *testing.T) {
	runStoreTest(t, oneDisk, func(t *testing.T, h *harness) {
		items := h.applyObjects(40, tileSize)
		h.requireNoDeadBodies()
		require.NoError(t, h.Flush(background))
		h.apply(makeTombstone(items[0].Key, 100))
		h.crash()
		require.Len(t, h.listBodyFiles(h.directory.GetPath(bodiesName)), 10)
		require.Len(t, h.bodies.ListCandidates(h.directory.GetPath(bodiesName), true, nil), 1)
		h.requireNoDeadBodies()
	})
}

func TestReaderOfFreedBodyHasGraceAndThenGetsErrGone(t *testing.T) {
	for name, otherCount := range map[string]int{"hole": 1, "deleted file": 0} {
		t.Run(name, func(t *testing.T) {
			runStoreTest(t, oneDisk, func(t *testing.T, h *harness) {
				h.applyObjects(otherCount, tileSize)
				item := makeObject("ofreed", 10, 40_000)
				h.apply(item)
				found := h.lookup(item.Key)
				h.apply(makeObject(item.Key, 11, tileSize))
				time.Sleep(h.Store.options.ReleasedBodyGrace - time.Millisecond)
				body, err := h.readRange(found, 0, item.Size)
				require.NoError(t, err)
				require.Equal(t, item.Body, body)
				time.Sleep(time.Minute)
				_, err = h.readRange(found, 0, item.Size)
				require.ErrorIs(t, err, replica.ErrGone)
				require.Zero(t, h.getStatus().DamagedCount)
			})
		})
	}
}

func TestCorruptBodyInBodyFileIsMarkedAndRepaired(t *testing.T) {
	runStoreTest(t, threeDisks, func(t *testing.T, h *harness) {
		items := h.applyObjects(6, tileSize)
		h.corruptBody(items[0].Key, 7)
		h.scrub()
		h.requireDamaged(items[:1], items[1:])
		h.repairAll(items)
		h.requireNoDeadBodies()
	})
}

func TestRebuildKeepsEveryBody(t *testing.T) {
	runStoreTest(t, threeDisks, func(t *testing.T, h *harness) {
		items := h.applyObjects(40, tileSize)
		for round := range uint64(5) {
			h.apply(makeObject("ooverwritten", 100+round, tileSize))
			require.NoError(t, h.sealSegment(background))
			h.requireNoDeadBodies()
		}
		h.requireCompleteRebuild()
		h.vote()
		h.requireNoDeadBodies()
		h.requireStored(items...)
	})
}

func TestOldCopyOfTheLogFreesNoBodyUntilTheMemberVotes(t *testing.T) {
	runStoreTest(t, threeDisks, func(t *testing.T, h *harness) {
		h.apply(makeObject("ofirst", 100, tileSize))
		old := h.cloneDisk()
		items := h.applyObjects(20, tileSize)
		h.kill()
		current := h.cloneDisk()
		h.restoreDirectory(old, "/data")
		h.open(h.disk)
		require.False(t, h.GetHeader().Voting)
		deadBytes := h.countDeadBytes()
		// What the member itself frees meanwhile does return, so that it can recover on a full disk.
		h.apply(makeObject("olater", 101, tileSize))
		h.apply(makeTombstone("olater", 102))
		time.Sleep(time.Hour)
		require.Equal(t, deadBytes, h.countDeadBytes())
		h.kill()
		h.restoreDirectory(current, "/data")
		h.open(h.disk)
		h.requireStored(items...)

		h.kill()
		h.restoreDirectory(old, "/data")
		h.open(h.disk)
		h.vote()
		h.requireNoDeadBodies()
	})
}

func TestBodyOfCommitThatStoppedTheStoreStays(t *testing.T) {
	runStoreTest(t, oneDisk, func(t *testing.T, h *harness) {
		h.inject(func(operation errorfs.Op) error {
			if isLogSync(operation) {
				return syscall.EIO
			}
			return nil
		})
		item := makeObject("o", 1, 40_000)
		_, err := h.tryApply(item)
		require.ErrorIs(t, err, replica.ErrFailed)
		require.ErrorIs(t, h.reclaimBodies(background), replica.ErrFailed)
		h.inject(nil)
		h.restart() // The frame is still in the page cache.
		h.requireStored(item)
	})
}

func TestFileWhoseSyncFailedHoldsNoLaterBody(t *testing.T) {
	options := oneDisk
	options.MaxOpenFiles = 15 // One writer.
	runStoreTest(t, options, func(t *testing.T, h *harness) {
		var syncedPaths []string
		resume := make(chan struct{})
		h.inject(func(operation errorfs.Op) error {
			if !isBodySync(operation) {
				return nil
			}
			if syncedPaths = append(syncedPaths, operation.Path); len(syncedPaths) == 1 {
				<-resume
				return syscall.ENOMEM
			}
			return nil
		})
		items := []replica.Item{makeObject("o1", 1, tileSize), makeObject("o2", 2, tileSize)}
		for _, item := range items {
			go h.apply(item)
			synctest.Wait()
		}
		close(resume)
		synctest.Wait()
		require.NotContains(t, syncedPaths[1:], syncedPaths[0])
		for _, item := range items {
			if location := h.lookup(item.Key).Location; bodies.IsFileID(location.File) {
				require.NotEqual(t, syncedPaths[0], h.getBodyPath(location))
			}
		}
		h.crash()
		h.requireStored(items...)
	})
}

func TestLackOfDescriptorsSendsBodiesToTheLog(t *testing.T) {
	runStoreTest(t, threeDisks, func(t *testing.T, h *harness) {
		h.inject(func(operation errorfs.Op) error {
			if strings.HasPrefix(operation.Path, "/disk") && (operation.Kind == errorfs.OpCreate || operation.Kind == errorfs.OpOpen) {
				return syscall.EMFILE
			}
			return nil
		})
		items := h.applyObjects(3, tileSize)
		time.Sleep(time.Hour)
		h.inject(nil)
		h.requireStates(replica.DiskOK, replica.DiskOK, replica.DiskOK)
		h.requireStored(items...)
		h.requireNoDeadBodies()
	})
}

// limitedFS reports no free space for the directories in full.
type limitedFS struct {
	vfs.FS
	full *sync.Map
}

func (f limitedFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if _, isFull := f.full.Load(path); isFull {
		return vfs.DiskUsage{TotalBytes: 1 << 40}, nil
	}
	return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 39}, nil
}

func TestFullBodyDisksRefuseOnlyNewLargeBodies(t *testing.T) {
	runStoreTest(t, threeDisks, func(t *testing.T, h *harness) {
		full := new(sync.Map)
		h.kill()
		h.options.FS = limitedFS{h.options.FS, full}
		var err error
		h.Store, err = Open(h.options)
		require.NoError(t, err)
		synctest.Wait() // A write would share a measurement of the start that is still running.
		full.Store("/disk0", true)
		full.Store("/disk2", true)
		items := h.applyObjects(6, tileSize)
		require.Empty(t, h.listBodyFiles("/disk0", "/disk2"))
		h.requireStates(replica.DiskFull, replica.DiskOK, replica.DiskFull)
		require.False(t, h.getStatus().DiskFull)

		full.Store("/disk1", true)
		require.Equal(t, replica.NoSpace, h.apply(makeObject("onew", 100, tileSize)).Outcome)
		require.True(t, h.getStatus().DiskFull)
		blob := record.Blob{ID: record.BlobID{1}, Size: 100}
		_, err = h.WriteBlob(background, &replica.WriteBlobRequest{ID: blob.ID, Last: true, Data: getBlobContent(blob)})
		require.ErrorIs(t, err, replica.ErrDiskFull)
		scan := makeBlobObject("oscan", 99, blob)
		require.Equal(t, replica.BlobsMissing, h.applyRequest(replica.ApplyRequest{WriteBack: true}, scan))
		h.writeBlob(1, blob.Size)
		require.Equal(t, replica.Stored, h.applyRequest(replica.ApplyRequest{WriteBack: true}, scan))
		read := makeObject("oread", 101, tileSize)
		require.Equal(t, replica.Stored, h.applyRequest(replica.ApplyRequest{WriteBack: true}, read))
		h.requireStored(read)
		require.Equal(t, replica.Stored, h.apply(makeTombstone(items[0].Key, 102)).Outcome)
		time.Sleep(2 * time.Second) // A full disk gives readers no grace.
		require.Zero(t, h.countDeadBytes())

		full.Delete("/disk2")
		require.Equal(t, replica.Stored, h.apply(makeObject("onew", 103, tileSize)).Outcome)
	})
}

func TestHolesReturnSpaceToTheRealFileSystem(t *testing.T) {
	t.Parallel()
	const size, count = 100_000, 40
	options := Options{Directory: t.TempDir(), BodyDirectories: []string{t.TempDir()}, MemberCount: 1, BodyFileBytes: 1 << 30}
	s, err := Open(options.WithSmallSizes())
	require.NoError(t, err)
	defer func() { require.NoError(t, s.Close()) }()
	h := &harness{Store: s, t: t}
	h.vote()
	items := h.applyObjects(count, size)
	for index := 0; index < count; index += 2 {
		h.apply(makeTombstone(items[index].Key, uint64(100+index)))
	}
	require.NoError(t, h.Compact(background))
	var info syscall.Stat_t
	require.NoError(t, syscall.Stat(h.getBodyPath(h.lookup(items[1].Key).Location), &info))
	require.InEpsilon(t, size*count/2, info.Blocks*512, 0.05)
	for index := 1; index < count; index += 2 {
		h.requireStored(items[index])
	}
}

func TestBodiesGoToTheLogIfTheDataDirectoryCannotPunchHoles(t *testing.T) {
	runStoreTest(t, oneDisk, func(t *testing.T, h *harness) {
		var attemptCount atomic.Int64
		h.inject(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileWriteAt && strings.HasSuffix(operation.Path, ".body") {
				attemptCount.Add(1)
				return syscall.EOPNOTSUPP // An in-memory file has no punch to fail.
			}
			return nil
		})
		h.requireStored(h.applyObjects(3, tileSize)...)
		require.EqualValues(t, 1, attemptCount.Load())
		h.requireStates(replica.DiskOK)
	})
}

func TestReclaimBetweenIndexWriteAndUsageReportLeavesNoUsage(t *testing.T) {
	runStoreTest(t, oneDisk, func(t *testing.T, h *harness) {
		h.apply(makeObject("o", 1, tileSize))
		h.restart() // Closes the file.
		h.vote()
		before := h.bodies.ListUsage()
		require.Len(t, before, 1)
		h.apply(makeTombstone("o", 2))
		for id, usage := range before {
			h.bodies.SetUsage(id, usage)
			require.NoError(t, h.reclaimBodies(background))
			h.bodies.SetUsage(id, bodies.Usage{}, bodies.Range{End: usage.LiveBytes})
		}
		require.NoError(t, h.reclaimBodies(background))
		require.Zero(t, h.getStatus().Disks[0].UsedBytes)
		require.EqualValues(t, 1, h.GetMetrics().DeletedBodyFiles)
	})
}

// This test runs in real time, so that reclaims overlap with writes, commits and reads.
func TestReclaimBesideOverwritesDamagesNothing(t *testing.T) {
	t.Parallel()
	options := threeDisks
	options.CompactionInterval, options.ReleasedBodyGrace, options.CheckInterval = time.Millisecond, 1, time.Millisecond
	h := newHarness(t, vfs.NewCrashableMem(), options)
	defer func() { require.NoError(t, h.Close()) }()
	h.vote()
	var clock atomic.Uint64
	var workers errgroup.Group
	for range 8 {
		workers.Go(func() error {
			for range 300 {
				time := clock.Add(1)
				if _, err := h.tryApply(makeObject(fmt.Sprint("o", rand.IntN(10)), time, tileSize)); err != nil {
					return err
				}
				found := h.lookup(fmt.Sprint("o", rand.IntN(10)))
				body, err := h.readRange(found, 0, found.Size)
				if errors.Is(err, replica.ErrGone) {
					continue
				} else if err != nil || !bytes.Equal(body, makeBytes(found.Version.Time, int(found.Size))) {
					return errors.Join(fmt.Errorf("key %s lacks the body of version %s", found.Key, found.Version), err)
				}
			}
			return nil
		})
	}
	require.NoError(t, workers.Wait())
	require.NotZero(t, h.GetMetrics().DeletedBodyFiles)
	require.Zero(t, h.getStatus().DamagedCount+h.GetMetrics().DamagedRecords)
	h.requireStates(replica.DiskOK, replica.DiskOK, replica.DiskOK)
	h.crash()
	require.Empty(t, h.verify().Problems)
}
