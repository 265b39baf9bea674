package store

import (
	"fmt"
	"io"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store/blobs"
	"plenum/internal/store/commitlog"
	"plenum/internal/store/keyindex"
)

// copyFile copies one file of a data directory, unless it is missing.
func copyFile(t *testing.T, source, target *vfs.MemFS, path string) {
	if _, err := source.Stat(path); err == nil {
		require.NoError(t, target.MkdirAll(target.PathDir(path), 0o700))
		require.NoError(t, vfs.CopyAcrossFS(source, path, target, path))
	}
}

// snapshotDisk returns the files as another process sees them, synced or not.
func (h *harness) snapshotDisk(t *testing.T) *vfs.MemFS {
	synctest.Wait() // Clone is not atomic, and a flush may have started an index compaction.
	snapshot := vfs.NewCrashableMem()
	_, err := vfs.Clone(h.disk, snapshot, "/data", "/data")
	require.NoError(t, err)
	return snapshot
}

func listPaths(t *testing.T, disk *vfs.MemFS, directory string) (paths []string) {
	names, err := disk.List("/data/" + directory)
	require.NoError(t, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		paths = append(paths, "/data/"+directory+"/"+name)
	}
	return paths
}

// combineDisks returns a data directory whose subdirectories come from different disks.
func combineDisks(t *testing.T, index, segments, blobFiles *vfs.MemFS) *vfs.MemFS {
	combined := vfs.NewCrashableMem()
	copyFile(t, segments, combined, "/data/"+identityName)
	// Without it, a start rewrites the log in the background, and the segment numbers vary.
	copyFile(t, segments, combined, "/data/"+commitlog.ManifestName)
	sources := map[string]*vfs.MemFS{
		keyindex.DirectoryName: index, commitlog.DirectoryName: segments, blobs.DirectoryName: blobFiles,
	}
	for directory, source := range sources {
		_, err := vfs.Clone(source, combined, "/data/"+directory, "/data/"+directory)
		require.NoError(t, err)
	}
	return combined
}

func verifyDisk(t *testing.T, disk *vfs.MemFS) VerifyReport {
	report, err := Verify(background, Options{FS: disk, Directory: "/data"}.WithSmallSizes())
	require.NoError(t, err)
	return report
}

// The copy lists the segments first, like cp and rsync, and a compaction runs
// after any number of them have been copied.
func TestVerifyReportsEveryIncompleteCopyOfACompactingStore(t *testing.T) {
	for _, isFlushed := range []bool{false, true} {
		t.Run(fmt.Sprint("flushed=", isFlushed), func(t *testing.T) {
			runStoreTest(t, Options{MemTableBytes: 1 << 20}, func(t *testing.T, h *harness) {
				const objectCount = 60
				for index := range uint64(objectCount) {
					h.apply(makeObject(fmt.Sprint("o", index), 1+2*index, 1000), makeObject("x", 2+2*index, 3000))
					if isFlushed && index == objectCount/3 {
						require.NoError(t, h.Flush(background))
					}
				}
				before := h.snapshotDisk(t)
				require.NoError(t, h.Compact(background))
				after := h.snapshotDisk(t)
				require.Empty(t, verifyDisk(t, before).Problems)
				require.Empty(t, verifyDisk(t, after).Problems)

				paths, incompleteCount := listPaths(t, before, commitlog.DirectoryName), 0
				for _, index := range []*vfs.MemFS{before, after} {
					for copiedCount := range len(paths) + 1 {
						copied := combineDisks(t, index, before, before)
						for _, path := range paths[copiedCount:] {
							require.NoError(t, copied.Remove(path))
							copyFile(t, after, copied, path)
						}
						if report := verifyDisk(t, copied); report.ObjectCount != objectCount {
							incompleteCount++
							require.NotEmpty(t, report.Problems, "%d objects in %d segments", report.ObjectCount, copiedCount)
						}
					}
				}
				require.Greater(t, incompleteCount, 3)
			})
		})
	}
}

func TestVerifyReportsPartsFromDifferentTimesOrHistories(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		// Small bodies are in the index, so no missing body reveals the mismatch.
		applyAndSnapshot := func(item replica.Item) *vfs.MemFS {
			synctest.Wait() // The background work after a start must not move the item's commit.
			h.apply(item)
			require.NoError(t, h.Flush(background))
			synctest.Wait() // The flush may have started a compaction of the index.
			return h.snapshotDisk(t)
		}
		first := applyAndSnapshot(makeObject("oa", 1, 10))
		second := applyAndSnapshot(makeObject("ob", 2, 10))
		h.restart()
		third := applyAndSnapshot(makeObject("oc", 3, 250)) // Its segment is longer than the fork's.
		withBlob := applyAndSnapshot(makeBlobObject("od", 4, h.writeBlob(1, 100)))
		require.NoError(t, h.Close())
		h.options.Witness.Store(0)
		h.open(combineDisks(t, second, second, second))
		fork := applyAndSnapshot(makeObject("oe", 3, 10))

		for expected, disk := range map[string]*vfs.MemFS{
			"bytes instead of at least":       combineDisks(t, second, first, first),
			"in segment 2, which is missing":  combineDisks(t, third, second, second),
			"has another or a damaged commit": combineDisks(t, fork, withBlob, withBlob),
			`key "od"`:                        combineDisks(t, withBlob, withBlob, third),
		} {
			require.Contains(t, fmt.Sprint(verifyDisk(t, disk).Problems), expected)
		}
		// An old index is only a longer replay.
		require.Equal(t, verifyDisk(t, withBlob), verifyDisk(t, combineDisks(t, first, withBlob, withBlob)))
		// A restart seals a segment too.
		truncated := combineDisks(t, second, third, third)
		require.NoError(t, truncated.Remove(listPaths(t, truncated, commitlog.DirectoryName)[1]))
		require.Contains(t, fmt.Sprint(verifyDisk(t, truncated).Problems), "the segments after segment 1 are missing")
	})
}

func TestStoreWithoutWitnessNoticesMissingSegments(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		oldIndex := h.snapshotDisk(t)
		h.restart()
		h.apply(makeObject("o", 1, 10))
		require.NoError(t, h.Flush(background))
		whole := h.snapshotDisk(t)
		hasLostData := func(disk *vfs.MemFS) bool {
			h.kill()
			h.options.Witness.Store(0)
			h.open(disk)
			return h.getStatus().DataLost
		}
		require.False(t, hasLostData(combineDisks(t, whole, whole, whole)))
		for _, index := range []*vfs.MemFS{oldIndex, whole} {
			copied := combineDisks(t, index, whole, whole)
			require.NoError(t, copied.Remove(listPaths(t, copied, commitlog.DirectoryName)[1]))
			require.True(t, hasLostData(copied))
			require.True(t, hasLostData(h.cloneDisk()), "the loss must be remembered")
		}
	})
}

func TestVerifyReportsTornCommitAndUnfinishedRecovery(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		require.NoError(t, h.Flush(background))
		old := h.snapshotDisk(t)
		h.apply(makeObject("o", 1, 1000))
		path := h.listFiles(commitlog.DirectoryName, commitlog.SegmentSuffix)[0]
		h.flipBit(path, -2)
		require.Len(t, h.verify().Problems, 1)
		data := h.readFile(path)
		h.replaceFile(path, data[:len(data)-1])
		report := h.verify()
		require.Empty(t, report.Problems)
		require.Greater(t, report.TornBytes, int64(1000))
		require.False(t, report.Incomplete)

		h.kill()
		h.open(old)
		require.True(t, verifyDisk(t, h.snapshotDisk(t)).Incomplete)
	})
}

func TestOfflineToolsNeedNoWriteAccessAndStillExcludeTheNode(t *testing.T) {
	t.Parallel()
	options := Options{Directory: t.TempDir(), MemberCount: 1}.WithSmallSizes()
	s, err := Open(options)
	require.NoError(t, err)
	_, err = s.Apply(background, &replica.ApplyRequest{Items: []replica.Item{makeObject("o", 1, 1000)}})
	require.NoError(t, err)
	readOnly := options
	readOnly.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && operation.Kind != errorfs.OpFileClose {
			return syscall.EROFS
		}
		return nil
	}))
	_, err = Verify(background, readOnly)
	require.ErrorContains(t, err, "another process")
	require.NoError(t, s.Close())

	var content []byte
	require.NoError(t, Walk(background, readOnly, "", func(_ *record.Record, reader io.Reader) (err error) {
		_, err = Open(options)
		require.ErrorContains(t, err, "another process")
		content, err = io.ReadAll(reader)
		return err
	}))
	require.Equal(t, makeBytes(1, 1000), content)
}
