package store

import (
	"fmt"
	"io/fs"
	"maps"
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

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store/commitlog"
	"plenum/internal/store/datadir"
)

// acknowledgments has the latest acknowledged write of each key.
type acknowledgments struct {
	mutex sync.Mutex
	items map[string]replica.Item
}

func (a *acknowledgments) clone() map[string]replica.Item {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return maps.Clone(a.items)
}

// runWorkload overwrites, deletes, writes a blob and compacts. It goes on after
// errors, and so exercises whatever the store does after a fault.
func runWorkload(h *harness, acknowledged *acknowledgments) {
	for step := uint64(1); step <= 36; step++ {
		item := makeObject(fmt.Sprint("o", step*step%7), step, []int{100, 5000, 9000}[step%3])
		switch step {
		case 10, 25:
			item = makeTombstone(item.Key, step)
		case 15:
			blob := record.Blob{ID: record.BlobID{1}, Size: 5000}
			_, _ = h.WriteBlob(background, &replica.WriteBlobRequest{ID: blob.ID, Last: true, Data: getBlobContent(blob)})
			item = makeBlobObject("oblob", step, blob)
		case 1, 8:
			item.Key = fmt.Sprint("okept", step)
		}
		if reply, err := h.tryApply(item); err == nil && reply.Results[0].Outcome == replica.Stored {
			acknowledged.mutex.Lock()
			acknowledged.items[item.Key] = item
			acknowledged.mutex.Unlock()
		}
		if step%12 == 0 {
			_ = h.Compact(background)
		}
	}
}

func (h *harness) requireAcknowledged(items map[string]replica.Item) {
	for key, item := range items {
		require.False(h.t, h.lookup(key).Version.Less(item.Version), "key %s lost version %s", key, item.Version)
	}
	require.False(h.t, h.GetHeader().Stale)
	require.Empty(h.t, h.verify().Problems)
}

func TestPowerLossAtEveryWriteKeepsAcknowledgedRecords(t *testing.T) {
	t.Parallel()
	for name, options := range layouts {
		t.Run(name, func(t *testing.T) { testPowerLossAtEveryWrite(t, options) })
	}
}

func testPowerLossAtEveryWrite(t *testing.T, options Options) {
	runStoreTest(t, options, func(t *testing.T, h *harness) {
		type image struct {
			disk  *vfs.MemFS
			items map[string]replica.Item
		}
		var images []image
		var mutex sync.Mutex
		acknowledged, random := &acknowledgments{items: map[string]replica.Item{}}, rand.New(rand.NewPCG(1, 2))
		h.inject(func(operation errorfs.Op) error {
			if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				mutex.Lock()
				defer mutex.Unlock()
				for _, percent := range []int{0, 60} {
					items := acknowledged.clone()
					images = append(images, image{h.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}), items})
				}
			}
			return nil
		})
		runWorkload(h, acknowledged)
		if metrics := h.GetMetrics(); options.MaxLogBodyBytes == 0 {
			require.NotZero(t, metrics.RelocatedBytes)
		} else {
			require.NotZero(t, metrics.DeletedBodyFiles)
		}
		require.NoError(t, h.Close())
		require.Greater(t, len(images), 200)
		for _, image := range images {
			restarted := newHarness(t, image.disk, options)
			restarted.requireAcknowledged(image.items)
			restarted.apply(makeObject("onext", 100, 1000))
			restarted.crash()
			restarted.requireAcknowledged(image.items)
			restarted.vote()
			restarted.requireNoDeadBodies()
			restarted.requireCompleteRebuild()
			require.NoError(t, restarted.Close())
		}
	})
}

func TestFaultAtEveryWriteKeepsAcknowledgedRecords(t *testing.T) {
	t.Parallel()
	for name, options := range layouts {
		t.Run(name, func(t *testing.T) { testFaultAtEveryWrite(t, options) })
	}
}

func testFaultAtEveryWrite(t *testing.T, options Options) {
	t.Parallel()
	for name, fault := range map[string]struct {
		err      error
		duration time.Duration
	}{"one I/O error": {syscall.EIO, 0}, "full disk": {syscall.ENOSPC, 5 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var injected atomic.Bool
			for faultIndex := int64(1); faultIndex == 1 || injected.Swap(false); faultIndex++ {
				synctest.Test(t, func(t *testing.T) {
					h := newHarness(t, vfs.NewCrashableMem(), options)
					defer func() { require.NoError(t, h.Close()) }()
					h.vote()
					var count atomic.Int64
					deadline := time.Now().Add(fault.duration)
					h.inject(func(operation errorfs.Op) error {
						allocates := operation.Kind == errorfs.OpCreate || operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt
						if !allocates && (fault.duration > 0 || operation.Kind.ReadOrWrite() != errorfs.OpIsWrite) {
							return nil
						}
						if index := count.Add(1); index == faultIndex || index > faultIndex && time.Now().Before(deadline) {
							injected.Store(true)
							return fault.err
						}
						return nil
					})
					acknowledged := &acknowledgments{items: map[string]replica.Item{}}
					runWorkload(h, acknowledged)
					if fault.duration > 0 {
						time.Sleep(2 * fault.duration)
						h.inject(nil)
						time.Sleep(2 * datadir.NoSpaceBackoff)
						h.apply(makeObject("onext", 100, 1000))
					}
					h.inject(nil)
					h.crash()
					h.requireAcknowledged(acknowledged.items)
					h.vote()
					h.requireNoDeadBodies()
				})
			}
		})
	}
}

func TestFailedSyncStopsTheStoreAndForcesRecovery(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		kept := makeObject("okept", 1, 1000)
		h.apply(kept)
		var syncCount atomic.Int64
		h.inject(func(operation errorfs.Op) error {
			if isSync(operation) && !strings.Contains(operation.Path, commitlog.MirrorPrefix) && syncCount.Add(1) == 1 {
				return syscall.EIO
			}
			return nil
		})
		for range 2 {
			_, err := h.tryApply(makeObject("o", 2, 1000))
			require.ErrorIs(t, err, replica.ErrFailed)
		}
		<-h.Stopped()
		require.EqualValues(t, 1, syncCount.Load())
		require.NotErrorIs(t, h.Err(), ErrReopen)
		require.ErrorIs(t, h.Lookup("okept", new(replica.LocalEntry)), replica.ErrFailed)
		require.True(t, h.getStatus().Failed)
		require.False(t, h.GetHeader().Voting)
		require.Equal(t, record.Epoch{Incarnation: 1}, h.GetOperationEpoch())

		h.restart() // The frame is still in the page cache.
		require.False(t, h.GetHeader().Voting)
		h.requireStored(kept)
	})
}

func TestWriteIsInvisibleUntilSynced(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		resume := make(chan struct{})
		h.inject(func(operation errorfs.Op) error {
			if isSync(operation) {
				<-resume
			}
			return nil
		})
		commitCount := h.GetMetrics().Commits
		for index := range uint64(20) {
			go h.apply(makeObject("o", 20-index, 1000))
			synctest.Wait()
		}
		require.True(t, h.lookup("o").Version.IsZero())
		close(resume)
		synctest.Wait()
		// The 19 older writes had looked up an absent key, and must still lose.
		h.requireStored(makeObject("o", 20, 1000))
		require.Equal(t, commitCount+1, h.GetMetrics().Commits)
	})
}

func TestForegroundWriteOvertakesBackgroundWrites(t *testing.T) {
	runStoreTest(t, Options{SegmentBytes: 1 << 30}, func(t *testing.T, h *harness) {
		permits := make(chan struct{})
		h.inject(func(operation errorfs.Op) error {
			if isLogSync(operation) {
				<-permits
			}
			return nil
		})
		defer close(permits)
		for index := range uint64(5) {
			request := &replica.ApplyRequest{Background: index < 4, Items: []replica.Item{makeObject(fmt.Sprint("o", index), 1+index, maxBackgroundGroupCost)}}
			go func() { _, _ = h.Apply(background, request) }()
			synctest.Wait()
		}
		permits <- struct{}{}
		permits <- struct{}{}
		synctest.Wait()
		require.True(t, h.lookup("o4").IsLive())
		require.False(t, h.lookup("o1").IsLive())
	})
}

func TestKillBetweenSyncAndWitnessUpdateKeepsVoting(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		for _, commit := range []func(){
			func() { h.apply(makeObject("o", 1, 1000)) },
			func() { require.NoError(t, h.BeginIncarnation(7)) },
		} {
			before := h.options.Witness.Load()
			commit()
			h.options.Witness.Store(before)
			h.restart()
			require.True(t, h.GetHeader().Voting)
		}
		require.Equal(t, record.Epoch{Incarnation: 7}, h.GetHeader().DiskEpoch)
	})
}

func TestOldOrAbandonedDiskRecovers(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		old := h.cloneDisk()
		for index := range uint64(10) {
			h.apply(makeObject("o", 1+index, 10))
		}
		abandoned := h.cloneDisk()
		for _, disk := range []*vfs.MemFS{old, abandoned, vfs.NewCrashableMem()} {
			h.kill()
			h.open(disk)
			require.False(t, h.GetHeader().Voting)
			require.NotEmpty(t, h.getStatus().Reason)
			h.restart()
			require.False(t, h.GetHeader().Voting)
			h.vote()
		}
	})
}

func TestDiskOneCommitAheadInAnotherHistoryRecovers(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		common, witnessed := h.cloneDisk(), h.options.Witness.Load()
		h.apply(makeObject("ounacknowledged", 1, 10))
		abandoned := h.cloneDisk()
		h.kill()
		h.options.Witness.Store(witnessed)
		h.open(common)
		require.True(t, h.GetHeader().Voting)
		h.apply(makeObject("oacknowledged", 2, 10))
		h.kill()
		h.open(abandoned) // It has the same incarnation and commit number.
		require.False(t, h.GetHeader().Voting)
	})
}

func TestRelocationDoesNotRestorePurgedRecord(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		h.apply(makeObject("o", 1, 1000), makeObject("odead", 2, 20_000))
		h.apply(makeTombstone("odead", 3))
		location := h.lookup("o").Location
		var paused atomic.Bool
		resume := make(chan struct{})
		h.inject(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, commitlog.SegmentSuffix) && operation.Offset == location.Offset {
				paused.Store(true)
				<-resume
			}
			return nil
		})
		go func() { require.NoError(t, h.Compact(background)) }()
		synctest.Wait()
		require.True(t, paused.Load())
		h.apply(makeTombstone("o", 4))
		h.purge(makeTombstone("o", 4))
		close(resume)
		synctest.Wait()
		require.True(t, h.lookup("o").Version.IsZero())
		h.crash()
		require.True(t, h.lookup("o").Version.IsZero())
	})
}

func TestContentWhoseCommitACrashPreventedIsFreedInTheBackground(t *testing.T) {
	runStoreTest(t, threeDisks, func(t *testing.T, h *harness) {
		items, blob := h.applyObjects(6, tileSize), h.writeBlob(1, 3000)
		blobPath := h.findBlobPath(blob.ID)
		resume := h.blockOperations(isLogSync)
		go func() { _, _ = h.tryApply(makeBlobObject("oscan", 100, blob)) }()
		for index := range uint64(6) {
			go func() { _, _ = h.tryApply(makeObject(fmt.Sprint("ouncommitted", index), 101+index, tileSize)) }()
		}
		synctest.Wait()
		crashed := h.cloneDisk()
		resume()
		h.kill()
		h.options.Witness = NewMemoryWitness()
		h.open(crashed)
		require.Greater(t, h.countDeadBytes(), 5*tileSize)
		h.vote()
		time.Sleep(2 * time.Hour)
		require.Zero(t, h.countDeadBytes())
		_, err := h.disk.Stat(blobPath)
		require.ErrorIs(t, err, fs.ErrNotExist)
		h.requireStored(items...)
	})
}
