package store

import (
	"fmt"
	"io/fs"
	"slices"
	"strings"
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
	"plenum/internal/store/bodies"
	"plenum/internal/store/filesystem"
	"plenum/internal/store/schema"
)

// restoreDirectory replaces a directory with its state in source, or with an empty one.
func (h *harness) restoreDirectory(source vfs.FS, path string) {
	require.NoError(h.t, h.disk.RemoveAll(path))
	require.NoError(h.t, h.disk.MkdirAll(path, 0o700))
	if source != nil {
		_, err := vfs.Clone(source, h.disk, path, path, vfs.CloneSync)
		require.NoError(h.t, err)
	}
	require.NoError(h.t, filesystem.SyncDirectory(h.disk, "/"))
}

func (h *harness) requireStates(expected ...replica.DiskState) {
	var states []replica.DiskState
	for _, disk := range h.getStatus().Disks {
		states = append(states, disk.State)
	}
	require.Equal(h.t, expected, states)
}

// splitByDirectory separates the items whose bodies are in directory from the others.
func (h *harness) splitByDirectory(items []replica.Item, directory string) (inside, outside []replica.Item) {
	for _, item := range items {
		if strings.HasPrefix(h.getBodyPath(h.lookup(item.Key).Location), directory+"/") {
			inside = append(inside, item)
		} else {
			outside = append(outside, item)
		}
	}
	require.NotEmpty(h.t, inside)
	return inside, outside
}

// requireDamaged checks every way in which a peer or a client learns of damage.
func (h *harness) requireDamaged(damaged, intact []replica.Item) {
	require.EqualValues(h.t, len(damaged), h.getStatus().DamagedCount)
	var expected []record.KeyVersion
	for _, item := range damaged {
		expected = append(expected, item.KeyVersion())
		require.True(h.t, h.lookup(item.Key).Damaged)
		page, err := h.List(background, &replica.ListRequest{Prefix: "o", Start: item.Key, Limit: 1})
		require.NoError(h.t, err)
		require.True(h.t, page.Entries[0].Damaged)
		fetched, err := h.Fetch(background, &replica.FetchRequest{Keys: []string{item.Key}})
		require.NoError(h.t, err)
		require.True(h.t, fetched.Items[0].Damaged)
		_, err = h.read(item.Key)
		require.ErrorIs(h.t, err, replica.ErrDamaged)
	}
	slices.SortFunc(expected, func(a, b record.KeyVersion) int { return strings.Compare(a.Key, b.Key) })
	for _, limit := range []int{1, 3, 1000} {
		var listed []record.KeyVersion
		for request := (replica.ListDamageRequest{Limit: limit}); ; request.Start = listed[len(listed)-1].Key + "\x00" {
			page, err := h.ListDamage(background, &request)
			require.NoError(h.t, err)
			require.LessOrEqual(h.t, len(page.Keys), limit)
			listed = append(listed, page.Keys...)
			if len(page.Keys) < limit {
				break
			}
		}
		require.Equal(h.t, expected, listed)
	}
	h.requireStored(intact...)
}

// repairAll applies items as damage repair does, and checks that it writes only the damaged ones.
func (h *harness) repairAll(items []replica.Item) {
	expectedBytes := h.GetMetrics().BodyBytesWritten + h.getStatus().DamagedCount*uint64(schema.GetStoredSize(tileSize))
	h.apply(items...)
	require.Equal(h.t, expectedBytes, h.GetMetrics().BodyBytesWritten)
	h.requireDamaged(nil, items)
}

func (h *harness) failDirectory(directory string, isSelected func(errorfs.Op) bool) {
	h.inject(func(operation errorfs.Op) error {
		if strings.HasPrefix(operation.Path, directory) && isSelected(operation) {
			return syscall.EIO
		}
		return nil
	})
}

func TestIOErrorFailsOneDiskAndNoWrite(t *testing.T) {
	for name, kind := range map[string]errorfs.OpKind{
		"write": errorfs.OpFileWriteAt, "sync": errorfs.OpFileSyncData, "create": errorfs.OpCreate, "check": errorfs.OpStat,
	} {
		t.Run(name, func(t *testing.T) {
			runStoreTest(t, threeDisks, func(t *testing.T, h *harness) {
				items := h.applyObjects(24, tileSize)
				lost, intact := h.splitByDirectory(items, "/disk1")
				synctest.Wait() // The slot table is built in the background.
				known := &replica.QueryRequest{
					Keys: []record.KeyVersion{lost[0].KeyVersion()}, SlotDigests: []uint64{h.lookup(lost[0].Key).SlotDigest},
				}
				require.NotZero(t, known.SlotDigests[0])
				h.failDirectory("/disk1", func(operation errorfs.Op) bool { return operation.Kind == kind })
				for index := range uint64(6) {
					intact = append(intact, makeObject(fmt.Sprint("olater", index), 100+index, tileSize))
					require.Equal(t, replica.Stored, h.apply(intact[len(intact)-1]).Outcome)
				}
				if kind == errorfs.OpStat {
					time.Sleep(2 * time.Minute)
					items = slices.Concat(lost, intact)
					lost, intact = h.splitByDirectory(items, "/disk1")
				}
				commitCount := h.GetMetrics().Commits
				h.requireStates(replica.DiskOK, replica.DiskFailed, replica.DiskOK)
				require.EqualValues(t, len(lost), h.getStatus().Disks[1].LostRecordCount)
				require.True(t, h.GetHeader().Voting)
				h.requireDamaged(lost, intact)
				reply, err := h.Query(background, known)
				require.NoError(t, err)
				require.Len(t, reply.Differences, 1)
				require.Equal(t, commitCount, h.GetMetrics().Commits, "a lost disk needs no marks")

				h.repairAll(items)
				h.inject(nil)
				time.Sleep(time.Hour)
				h.requireStates(replica.DiskOK, replica.DiskFailed, replica.DiskOK)
				h.crash()
				h.requireStates(replica.DiskOK, replica.DiskOK, replica.DiskOK)
				h.requireNoDeadBodies()
			})
		})
	}
}

func TestFailedReclaimFailsItsDisk(t *testing.T) {
	runStoreTest(t, threeDisks, func(t *testing.T, h *harness) {
		lost, intact := h.splitByDirectory(h.applyObjects(24, tileSize), "/disk2")
		h.failDirectory("/disk2", func(operation errorfs.Op) bool { return operation.Kind == errorfs.OpFileWriteAt })
		h.apply(makeTombstone(lost[0].Key, 100))
		time.Sleep(time.Minute)
		h.requireStates(replica.DiskOK, replica.DiskOK, replica.DiskFailed)
		h.requireDamaged(lost[1:], intact)
	})
}

func TestOnlyManyReadErrorsFailADisk(t *testing.T) {
	runStoreTest(t, threeDisks, func(t *testing.T, h *harness) {
		lost, intact := h.splitByDirectory(h.applyObjects(60, tileSize), "/disk2")
		h.failDirectory("/disk2", func(operation errorfs.Op) bool { return operation.Kind == errorfs.OpFileReadAt })
		_, err := h.read(lost[0].Key)
		require.ErrorIs(t, err, replica.ErrDamaged)
		require.EqualValues(t, 1, h.getStatus().DamagedCount)
		h.scrub()
		h.requireStates(replica.DiskOK, replica.DiskOK, replica.DiskFailed)
		h.requireDamaged(lost, intact)
	})
}

func TestFailureOfTheLastDiskStopsTheStore(t *testing.T) {
	runStoreTest(t, threeDisks, func(t *testing.T, h *harness) {
		h.failDirectory("/disk", isSync)
		_, err := h.tryApply(makeObject("o", 1, tileSize))
		require.ErrorIs(t, err, replica.ErrFailed)
		require.ErrorContains(t, h.Err(), "/disk2")
	})
}

func TestAbsentDiskIsNotRefilledAndCountsAgainWhenItReturns(t *testing.T) {
	for name, remove := range map[string]func(*harness){
		"no directory":      func(h *harness) { require.NoError(h.t, h.disk.RemoveAll("/disk1")) },
		"empty mount point": func(h *harness) { h.restoreDirectory(nil, "/disk1") },
	} {
		for _, isRunning := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", running ", isRunning), func(t *testing.T) {
				runStoreTest(t, threeDisks, func(t *testing.T, h *harness) {
					items := h.applyObjects(24, tileSize)
					lost, intact := h.splitByDirectory(items, "/disk1")
					mounted := h.cloneDisk()
					remove(h)
					if !isRunning {
						h.restart()
						h.requireDamaged(lost, intact)
					}
					for index := range uint64(6) {
						h.apply(makeObject(fmt.Sprint("olater", index), 100+index, tileSize))
					}
					time.Sleep(time.Hour)
					h.requireStates(replica.DiskOK, replica.DiskMissing, replica.DiskOK)
					h.requireDamaged(lost, intact)
					names, _ := h.disk.List("/disk1")
					require.Empty(t, names)

					// Neither a change of flags nor a copy of the decision stores the loss.
					require.NoError(t, h.SetTentative(background, []record.KeyVersion{lost[1].KeyVersion()}, true))
					h.apply(lost[0])
					h.restoreDirectory(mounted, "/disk1")
					time.Sleep(2 * time.Minute)
					h.requireStates(replica.DiskOK, replica.DiskOK, replica.DiskOK)
					h.requireDamaged(nil, items)
					h.requireNoDeadBodies()
				})
			})
		}
	}
}

func TestDeclaredReplacementIsRefilled(t *testing.T) {
	runStoreTest(t, threeDisks, func(t *testing.T, h *harness) {
		items := h.applyObjects(24, tileSize)
		lost, intact := h.splitByDirectory(items, "/disk1")
		h.restoreDirectory(nil, "/disk1")
		h.replaceFile("/disk1/"+bodies.NewDiskName, nil)
		time.Sleep(2 * time.Minute)
		for range 2 {
			h.requireStates(replica.DiskOK, replica.DiskRefilling, replica.DiskOK)
			h.requireDamaged(lost, intact)
			h.crash()
		}
		h.repairAll(items)
		h.requireStates(replica.DiskOK, replica.DiskOK, replica.DiskOK)
		require.NotEmpty(t, h.listBodyFiles("/disk1"))
		h.requireNoDeadBodies()
	})
}

func TestOldCopyOfOneDiskIsNoticedAtStart(t *testing.T) {
	runStoreTest(t, threeDisks, func(t *testing.T, h *harness) {
		early := makeObject("oearly", 100, tileSize)
		h.apply(early)
		old := h.cloneDisk()
		items := h.applyObjects(36, tileSize)
		lost, intact := h.splitByDirectory(items, "/disk0")
		h.kill()
		h.restoreDirectory(old, "/disk0")
		require.NotEmpty(t, h.verify().Problems)
		h.open(h.disk)
		h.requireStates(replica.DiskRefilling, replica.DiskOK, replica.DiskOK)
		h.requireDamaged(lost, append(intact, early))
		h.repairAll(items)
		h.requireNoDeadBodies()
	})
}

func TestOldCopyThatIsMountedLaterRestoresOnlyItsOwnBodies(t *testing.T) {
	for name, statError := range map[string]error{"check succeeds": nil, "check lacks memory": syscall.ENOMEM} {
		t.Run(name, func(t *testing.T) {
			runStoreTest(t, threeDisks, func(t *testing.T, h *harness) {
				h.applyObjects(3, tileSize)
				old := h.cloneDisk()
				lost, intact := h.splitByDirectory(h.applyObjects(60, tileSize)[3:], "/disk0")
				h.restoreDirectory(nil, "/disk0")
				h.restart()
				synctest.Wait()
				h.restoreDirectory(old, "/disk0")
				var checkCount, voteCount atomic.Int64
				h.inject(func(operation errorfs.Op) error {
					if operation.Kind != errorfs.OpStat || !strings.HasPrefix(operation.Path, "/disk0/0") {
						return nil
					}
					checkCount.Add(1)
					for _, item := range lost {
						if h.lookup(item.Key).IsCountable() {
							voteCount.Add(1)
						}
					}
					return statError
				})
				time.Sleep(90 * time.Second)
				require.NotZero(t, checkCount.Load())
				require.Zero(t, voteCount.Load(), "lost records counted as votes during the check")
				h.inject(nil)
				time.Sleep(time.Minute)
				h.requireDamaged(lost, intact)
			})
		})
	}
}

func TestMissingFileIsFoundByTheFirstRead(t *testing.T) {
	runStoreTest(t, oneDisk, func(t *testing.T, h *harness) {
		items := h.applyObjects(40, tileSize)
		require.NoError(t, h.disk.Remove(h.getBodyPath(h.lookup(items[39].Key).Location)))
		_, err := h.read(items[39].Key)
		require.ErrorIs(t, err, replica.ErrDamaged)
		h.requireDamaged(items[36:], items[:36])
		h.repairAll(items)
	})
}

func TestDiskOfAnotherStoreIsLeftUntouched(t *testing.T) {
	runStoreTest(t, threeDisks, func(t *testing.T, h *harness) {
		other := newHarness(t, vfs.NewCrashableMem(), threeDisks)
		other.vote()
		other.applyObjects(30, tileSize+1)
		require.NoError(t, other.Close())
		lost, intact := h.splitByDirectory(h.applyObjects(6, tileSize), "/disk1")
		h.kill()
		h.restoreDirectory(other.disk, "/disk1")
		h.open(h.disk)
		time.Sleep(time.Hour)
		h.requireStates(replica.DiskOK, replica.DiskFailed, replica.DiskOK)
		require.Contains(t, h.getStatus().Disks[1].Problem, "belongs to")
		h.requireDamaged(lost, intact)
		for _, path := range other.listBodyFiles("/disk1") {
			require.Equal(t, other.readFile(path), h.readFile(path))
		}
	})
}

func TestEmptyDataDirectoryDoesNotTakeOverBodyDisks(t *testing.T) {
	runStoreTest(t, threeDisks, func(t *testing.T, h *harness) {
		items := h.applyObjects(6, tileSize)
		h.kill()
		current := h.cloneDisk()
		h.restoreDirectory(nil, "/data")
		_, err := Open(h.options)
		require.ErrorContains(t, err, "/disk0: the directory belongs to an earlier data directory")
		h.restoreDirectory(current, "/data")
		h.open(h.disk)
		h.requireStored(items...)
	})
}

func TestDisksCanBeAddedMovedAndRemoved(t *testing.T) {
	runStoreTest(t, oneDisk, func(t *testing.T, h *harness) {
		var items []replica.Item
		restartWith := func(directories ...string) {
			h.kill()
			h.options.BodyDirectories = directories
			h.open(h.disk)
			for range 6 {
				items = append(items, makeObject(fmt.Sprint("o", len(items)), uint64(1+len(items)), tileSize))
				h.apply(items[len(items)-1])
			}
		}
		restartWith()
		h.restoreDirectory(nil, "/a")
		restartWith("/a", "/b")
		h.requireStates(replica.DiskOK, replica.DiskMissing, replica.DiskOK) // The default directory is last.
		_, err := h.disk.Stat("/b")
		require.ErrorIs(t, err, fs.ErrNotExist)
		h.restoreDirectory(nil, "/b")
		restartWith("/a", "/b")
		require.Len(t, h.listBodyFiles(h.directory.GetPath(bodiesName)), 2)
		require.NoError(t, h.disk.Rename("/a", "/c"))
		restartWith("/b", "/c")
		h.requireDamaged(nil, items)

		lost, intact := h.splitByDirectory(items, "/c")
		restartWith("/b")
		h.requireStates(replica.DiskOK, replica.DiskOK, replica.DiskMissing)
		h.requireDamaged(lost, intact)
		h.repairAll(items)
		h.requireStates(replica.DiskOK, replica.DiskOK)
	})
}

func TestBodiesInSegmentsStayWhenBodyFilesBegin(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		items := h.applyObjects(20, tileSize)
		h.kill()
		h.options.MaxLogBodyBytes = oneDisk.MaxLogBodyBytes
		h.open(h.disk)
		time.Sleep(time.Hour)
		h.requireStored(items...)
		metrics := h.GetMetrics()
		require.Zero(t, metrics.BodyBytesWritten+metrics.RelocatedBytes)
	})
}

func isOnDisk0(operation errorfs.Op) bool { return strings.HasPrefix(operation.Path, "/disk0/") }

func TestHungDiskDelaysNoReclaimOrCheckOfOtherDisks(t *testing.T) {
	runStoreTest(t, threeDisks, func(t *testing.T, h *harness) {
		items := h.applyObjects(60, tileSize)
		hung, _ := h.splitByDirectory(items, "/disk0")
		deleted, _ := h.splitByDirectory(items, "/disk1")
		lost, _ := h.splitByDirectory(items, "/disk2")
		h.apply(makeBlobObject("oscan", 99, h.writeBlob(1, 3000)))
		defer h.blockOperations(isOnDisk0)()
		h.apply(makeTombstone(hung[0].Key, 100), makeTombstone("oscan", 101))
		time.Sleep(2 * time.Minute)

		for index, item := range deleted {
			h.apply(makeTombstone(item.Key, uint64(200+index)))
		}
		for index := range uint64(100) {
			h.apply(makeObject("osmall", 300+index, 1000))
		}
		h.restoreDirectory(nil, "/disk2")
		time.Sleep(2 * time.Minute)
		require.Empty(t, h.listBodyFiles("/disk1"))
		require.NotZero(t, h.GetMetrics().DeletedSegments)
		require.EqualValues(t, len(lost), h.getStatus().DamagedCount)
	})
}

func TestCloseReturnsWhileADiskHangs(t *testing.T) {
	runStoreTest(t, threeDisks, func(t *testing.T, h *harness) {
		items := h.applyObjects(6, tileSize)
		resume := h.blockOperations(isOnDisk0)
		defer resume()
		go func() { _, _ = h.tryApply(makeObject("ohung", 100, tileSize)) }()
		time.Sleep(2 * time.Minute)
		require.ErrorContains(t, h.Close(), "/disk0")
		h.open(h.disk)
		require.True(t, h.GetHeader().Voting)
		h.requireStates(replica.DiskMissing, replica.DiskOK, replica.DiskOK)
		resume()
		time.Sleep(2 * time.Minute)
		h.requireStored(items...)
	})
}
