package follower_test

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"plenum/internal/backup/archive"
	"plenum/internal/backup/backuptest"
	"plenum/internal/backup/feed"
	"plenum/internal/backup/follower"
	"plenum/internal/catalog"
	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/testcluster"
)

var (
	oneNode    = testcluster.Options{Size: 1}
	threeNodes = testcluster.Options{Size: 3}
)

func TestEachCheckpointStaysRestorable(t *testing.T) {
	runWithCluster(t, threeNodes, func(t *testing.T, h *harness) {
		names := h.putMany("tiles/a/", 20, 3000)
		h.put("tiles/empty", "")
		h.put("tiles/larger than a pack", generateContent("large", 50_000))
		h.putMultipart("tiles/scan", generateContent("scan", 9<<20))
		first, _ := h.backUp()
		firstObjects := maps.Clone(h.expected)

		time.Sleep(time.Minute)
		h.remove(names[:5]...)
		h.put(names[5], "replaced")
		second, copiedBytes := h.backUp()
		require.Equal(t, []int64{1, 5, int64(len("replaced"))}, []int64{second.WrittenCount, second.DeletedCount, copiedBytes})
		h.requireCheckpoint(first.Time, firstObjects)
		h.requireCheckpoint(second.Time.Add(-time.Millisecond), firstObjects)
		h.requireCheckpoint(time.Time{}, map[string]string{names[5]: "replaced"}, names[5])
		_, err := h.tryRestore(h.target, first.Time.Add(-time.Millisecond))
		require.ErrorContains(t, err, "its oldest is of "+archive.FormatTime(first.Time))
		_, err = h.tryRestore(h.target, time.Time{}, names[0])
		require.ErrorContains(t, err, "selects no object")
	})
}

func TestDeletesThatArePurgedWhileTheFollowerIsOfflineReachTheBackup(t *testing.T) {
	runWithCluster(t, threeNodes, func(t *testing.T, h *harness) {
		names := h.putMany("tiles/", 400, 10)
		h.backUp()
		h.remove(names[0], names[200], names[399])
		h.WaitUntilCollected()
		h.put(names[200], "written again")
		checkpoint, _ := h.backUp()
		require.EqualValues(t, 2, checkpoint.DeletedCount)
	})
}

func TestCheckpointHasWritesThatTheFirstNodeMissed(t *testing.T) {
	runWithCluster(t, testcluster.Options{Size: 3, ManualRepair: true}, func(t *testing.T, h *harness) {
		h.put("tiles/deleted", "old")
		h.put("tiles/replaced", "old")
		h.backUp()
		h.Nodes[0].Kill()
		h.put("tiles/new", generateContent("new", 5000))
		h.put("tiles/replaced", generateContent("replaced", 5000))
		h.putMultipart("tiles/scan", generateContent("scan", 5000))
		h.remove("tiles/deleted")
		h.Nodes[0].Start()
		h.WaitUntilVoting()
		h.backUp()
	})
}

// A cursor in the version index would miss this write.
func TestLateCommitOfAnOldVersionReachesTheBackup(t *testing.T) {
	runWithCluster(t, threeNodes, func(t *testing.T, h *harness) {
		held := h.Hold(testcluster.Requests("Apply"))
		var late sync.WaitGroup
		late.Go(func() {
			_, err := h.getCatalog().PutObject(t.Context(), testcluster.NewRootCaller(), "tiles", "late", catalog.Attributes{},
				testcluster.NewContent([]byte("late")), catalog.Condition{})
			assert.NoError(t, err)
		})
		h.WaitForMessages(held, 3)
		held.Disable()
		h.putMany("tiles/newer-", 200, 10)
		h.backUp()
		held.Release()
		late.Wait()
		h.expected["tiles/late"] = "late"
		h.backUp()
	})
}

func TestCheckpointNeedsACoverOfVoters(t *testing.T) {
	runWithCluster(t, testcluster.Options{Size: 5}, func(t *testing.T, h *harness) {
		h.options.Nodes = append(h.options.Nodes[:2:2], h.options.Nodes[0])
		_, _, err := h.tryBackUp()
		require.ErrorContains(t, err, "a pass needs 3 voting nodes, and the follower reaches 2")
		require.Empty(t, h.target.ListNames("log/"))
	})
}

func TestPassEndsAlthoughAKeyIsReplacedBeforeEachRequest(t *testing.T) {
	runWithCluster(t, oneNode, func(t *testing.T, h *harness) {
		h.options.Concurrency = 1
		written := map[string]bool{}
		h.beforeRequest = func() {
			content := generateContent(string(rune(len(written))), 3000+len(written))
			written[content] = true
			h.put("tiles/busy", content)
		}
		checkpoint, _, err := h.tryBackUp()
		require.NoError(t, err)
		restored, err := h.tryRestore(h.target, checkpoint.Time)
		require.NoError(t, err)
		require.Empty(t, restored.Losses)
		require.True(t, written[string(restored.Objects["tiles/busy"].Content)])
	})
}

func TestTrafficOfAPassFollowsTheChange(t *testing.T) {
	runWithCluster(t, threeNodes, func(t *testing.T, h *harness) {
		var names []string
		for group := range 30 {
			time.Sleep(time.Second)
			names = append(names, h.putMany("tiles/"+strings.Repeat("k", 100+group), 100, 1)...)
		}
		h.backUp()
		firstBytes := h.exchangedBytes
		h.remove(names[100])
		h.WaitUntilCollected()
		h.put(names[2000], "replaced")
		h.backUp()
		require.Less(t, h.exchangedBytes, firstBytes/20)
	})
}

func TestChangeOfTagsCopiesNoContent(t *testing.T) {
	runWithCluster(t, oneNode, func(t *testing.T, h *harness) {
		h.put("tiles/a", generateContent("a", 5000))
		h.backUp()
		tags := []catalog.Pair{{Name: "stain", Value: "DAPI"}}
		source := catalog.Source{Bucket: "tiles", Key: "a", Select: func(object *catalog.Object, _ bool) (catalog.Range, error) {
			return catalog.Range{Length: object.Size}, nil
		}}
		require.NoError(t, h.getCatalog().SetTags(t.Context(), testcluster.NewRootCaller(), source, tags))
		_, copiedBytes := h.backUp()
		require.Zero(t, copiedBytes)
		restored, err := h.tryRestore(h.target, time.Time{})
		require.NoError(t, err)
		require.Equal(t, tags, restored.Objects["tiles/a"].Tags)
	})
}

func TestRecreatedBucketHasOnlyItsNewObjects(t *testing.T) {
	runWithCluster(t, oneNode, func(t *testing.T, h *harness) {
		h.put("tiles/old", "old")
		first, _ := h.backUp()
		h.remove("tiles/old")
		require.NoError(t, h.getCatalog().DeleteBucket(t.Context(), testcluster.NewRootCaller(), "tiles"))
		h.createBucket("tiles")
		h.put("tiles/new", "new")
		h.backUp()
		h.requireCheckpoint(time.Time{}, h.expected, "tiles/n")
		h.requireCheckpoint(first.Time, map[string]string{"tiles/old": "old"}, "tiles")
	})
}

func TestChangeOfTheFilterAppliesToLaterCheckpoints(t *testing.T) {
	runWithCluster(t, oneNode, func(t *testing.T, h *harness) {
		h.createBucket("scratch")
		for _, name := range []string{"tiles/raw/a", "tiles/raw/tmp/b", "tiles/other", "scratch/c"} {
			h.put(name, name)
		}
		h.options.Filter = archive.Filter{Include: parseSelections("tiles/raw/"), Exclude: parseSelections("tiles/raw/tmp/")}
		h.expected = map[string]string{"tiles/raw/a": "tiles/raw/a"}
		first, copiedBytes := h.backUp()
		require.EqualValues(t, len("tiles/raw/a"), copiedBytes)

		h.options.Filter = archive.Filter{Exclude: parseSelections("tiles/raw/a", "scratch")}
		h.expected = map[string]string{"tiles/raw/tmp/b": "tiles/raw/tmp/b", "tiles/other": "tiles/other"}
		h.backUp()
		h.requireCheckpoint(first.Time, map[string]string{"tiles/raw/a": "tiles/raw/a"})
		restored, err := h.tryRestore(h.target, time.Time{})
		require.NoError(t, err)
		require.Len(t, restored.Buckets, 1)
	})
}

func TestLostIndexIsRebuiltWithoutCopyingContent(t *testing.T) {
	runWithCluster(t, threeNodes, func(t *testing.T, h *harness) {
		names := h.putMany("tiles/", 30, 2000)
		h.backUp()
		h.remove(names[0])
		h.backUp()
		h.remove(names[1])
		h.WaitUntilCollected()
		h.options.FS = vfs.NewCrashableMem()
		_, copiedBytes := h.backUp()
		require.Zero(t, copiedBytes)
	})
}

func TestTargetThatHasLostItsEndIsCompletedAgain(t *testing.T) {
	runWithCluster(t, oneNode, func(t *testing.T, h *harness) {
		names := h.putMany("tiles/", 3, 2000)
		h.backUp()
		earlier := h.target.Clone()
		h.remove(names[0])
		h.put("tiles/new", "new")
		h.backUp()
		h.target, h.options.Target = earlier, earlier
		h.backUp()
	})
}

func TestFollowerDoesNotStartOverInAnEmptyMountPoint(t *testing.T) {
	runWithCluster(t, oneNode, func(t *testing.T, h *harness) {
		h.backUp()
		empty := backuptest.NewMemoryTarget()
		h.options.Target = empty
		_, _, err := h.tryBackUp()
		require.ErrorContains(t, err, "if the target is a disk, mount it")
		require.Empty(t, empty.ListNames(""))

		require.NoError(t, empty.Create(t.Context(), "thesis.docx", nil))
		h.options.FS = vfs.NewCrashableMem()
		_, _, err = h.tryBackUp()
		require.ErrorContains(t, err, `is not empty: it has "thesis.docx"`)
	})
}

// Each write to the target fails in turn, before or after its effect, and the follower then loses power.
func TestInterruptionAtEachWriteLosesNothing(t *testing.T) {
	runWithCluster(t, oneNode, func(t *testing.T, h *harness) {
		h.options.Retention, h.options.Concurrency, h.options.SegmentKeys = time.Minute, 1, 6
		names := h.putMany("tiles/", 12, 2000)
		h.backUp()
		h.remove(names[:8]...)
		time.Sleep(time.Minute)
		kept, _ := h.backUp()
		keptObjects := maps.Clone(h.expected)
		time.Sleep(2 * time.Minute)
		h.putMany("tiles/new-", 7, 2000)
		originalTarget, originalDisk := h.target, h.options.FS.(*vfs.MemFS)
		cloneDisk := func(disk *vfs.MemFS, percent int) *vfs.MemFS {
			return disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: rand.New(rand.NewPCG(1, 2))})
		}
		for step, wasInterrupted := 0, true; wasInterrupted; step++ {
			disk := cloneDisk(originalDisk, 100)
			h.target, h.options.FS, wasInterrupted = originalTarget.Clone(), disk, false
			ctx, kill := context.WithCancel(t.Context())
			var mutex sync.Mutex
			writeCount := 0
			h.options.Target = backuptest.InterceptedTarget{Store: h.target, Intercept: func(_ context.Context, _ string, run func() error) error {
				mutex.Lock()
				defer mutex.Unlock()
				if writeCount++; writeCount <= step/2 {
					return run()
				} else if !wasInterrupted && step%2 == 1 {
					_ = run() // The reply is lost.
				}
				wasInterrupted = true
				kill()
				return context.Canceled
			}}
			running := h.openFollower()
			_, err := running.RunOnce(ctx)
			require.Equal(t, wasInterrupted, err != nil, "step %d: %v", step, err)
			h.options.Target, h.options.FS = h.target, cloneDisk(disk, 0)
			require.NoError(t, running.Close())
			kill()
			h.requireCheckpoint(kept.Time, keptObjects)
			require.Empty(t, h.verify(h.target).failures, "step %d", step)
			h.backUp()
			require.True(t, wasInterrupted || step > 20, "the pass has only %d writes", step/2)
		}
	})
}

func TestSecondFollowerOnOneTargetStopsTheFirst(t *testing.T) {
	runWithCluster(t, oneNode, func(t *testing.T, h *harness) {
		first := h.openFollower()
		defer first.Close()
		_, err := first.RunOnce(t.Context())
		require.NoError(t, err)
		h.options.FS = vfs.NewCrashableMem()
		h.put("tiles/a", "a")
		h.backUp()
		h.put("tiles/b", "b")
		require.ErrorIs(t, first.Run(t.Context()), follower.ErrOtherFollower)
		h.backUp()
	})
}

func TestFollowerStopsAtAnotherHistoryUntilItIsAccepted(t *testing.T) {
	for name, changeHistory := range map[string]func(h *harness, images []testcluster.Disk){
		"new cluster": func(h *harness, _ []testcluster.Disk) {
			h.replaceCluster(oneNode)
			h.put("tiles/old", "old")
		},
		"raw images of all disks": func(h *harness, images []testcluster.Disk) {
			for index, node := range h.Nodes {
				node.LosePower()
				node.RestoreDisk(images[index])
			}
			for _, node := range h.Nodes {
				node.Start()
			}
		},
		"history reset": func(h *harness, images []testcluster.Disk) {
			for _, node := range h.Nodes {
				node.Kill()
			}
			h.Nodes[0].RestoreDisk(images[0])
			id := h.Nodes[0].ResetHistory()
			for _, node := range h.Nodes[1:] {
				node.JoinHistory(id)
			}
			for _, node := range h.Nodes {
				node.Start()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, threeNodes, func(t *testing.T, h *harness) {
				h.put("tiles/old", "old")
				h.WaitUntilConverged()
				var images []testcluster.Disk
				for _, node := range h.Nodes {
					images = append(images, node.CopyDisk())
				}
				h.put("tiles/old", "replaced")
				h.put("tiles/new", "new")
				time.Sleep(5 * time.Second)
				last, _ := h.backUp()
				lastObjects := maps.Clone(h.expected)

				changeHistory(h, images)
				h.WaitUntilVoting()
				h.options.FS, h.options.AcceptedCheckpoint = vfs.NewCrashableMem(), last.Number+1
				_, _, err := h.tryBackUp()
				require.ErrorIs(t, err, follower.ErrOtherHistory)
				require.ErrorContains(t, err, "accept_history_after = 1")
				h.requireCheckpoint(time.Time{}, lastObjects)

				h.options.AcceptedCheckpoint, h.expected = last.Number, map[string]string{"tiles/old": "old"}
				h.backUp()
				h.requireCheckpoint(last.Time, lastObjects)
				h.replaceCluster(oneNode)
				_, _, err = h.tryBackUp()
				require.ErrorIs(t, err, follower.ErrOtherHistory, "the acceptance is for one change")
			})
		})
	}
}

func TestFollowerContinuesAfterPowerLossesAndARenewalOfTheHistory(t *testing.T) {
	runWithCluster(t, threeNodes, func(t *testing.T, h *harness) {
		firstID := h.Nodes[0].GetHistoryID()
		for round := 0; h.Nodes[0].GetHistoryID() == firstID; round++ {
			require.Less(t, round, 200)
			for _, node := range h.Nodes {
				node.LosePower()
			}
			for _, node := range h.Nodes {
				node.Start()
			}
			h.WaitUntilVoting()
			time.Sleep(2 * time.Second)
			if round%8 == 0 {
				h.put("tiles/a", generateContent(string(rune(round)), 10))
				h.backUp()
			}
		}
		h.backUp()
	})
}

func TestDamagedObjectIsNamedAndDoesNotStopTheOthers(t *testing.T) {
	runWithCluster(t, oneNode, func(t *testing.T, h *harness) {
		h.put("tiles/damaged", "intact")
		h.backUp()
		h.putMany("tiles/other-", 10, 100)
		expected := maps.Clone(h.expected)
		content := generateContent("damaged", 100_000)
		h.put("tiles/damaged", content)
		h.putMultipart("tiles/damaged-scan", content)
		require.Positive(t, h.Nodes[0].CorruptContent([]byte(content[1000:1100])))
		h.Nodes[0].Restart()
		h.WaitUntilVoting()
		checkpoint, _, err := h.tryBackUp()
		require.NoError(t, err)
		require.Equal(t, 2, checkpoint.UnreadableCount)
		restored, err := h.tryRestore(h.target, time.Time{})
		require.NoError(t, err)
		require.ErrorContains(t, errors.Join(restored.Losses...), `"tiles/damaged": the cluster could not supply`)
		require.ErrorContains(t, errors.Join(restored.Losses...), `"tiles/damaged-scan"`)
		require.Len(t, restored.Objects, len(expected))
		require.Equal(t, "intact", string(restored.Objects["tiles/damaged"].Content))
		require.Len(t, h.verify(h.target).failures, 2)
		followers, err := catalog.ListLocalFollowers(t.Context(), h.Nodes[0].GetStore())
		require.NoError(t, err)
		require.Equal(t, 2, followers[0].UnreadableCount)

		h.put("tiles/damaged", "written again")
		h.remove("tiles/damaged-scan")
		h.backUp()
	})
}

// The first node votes with a mark for a write that only the last node still holds.
func TestSuspectMarkKeepsACheckpointFromMissingAWrite(t *testing.T) {
	runWithCluster(t, testcluster.Options{Size: 3, ManualRepair: true}, func(t *testing.T, h *harness) {
		h.backUp()
		h.Nodes[0].Kill()
		h.put("tiles/a", "acknowledged")
		h.Nodes[0].Start()
		h.WaitUntilVoting()
		var written replica.LocalEntry
		require.NoError(t, h.Nodes[1].GetStore().Lookup("otiles/a", &written))
		require.NoError(t, h.Nodes[1].GetStore().StopVoting("test"))
		require.NoError(t, h.Nodes[1].GetStore().Drop([]record.KeyVersion{written.KeyVersion()}))
		require.NoError(t, h.Nodes[1].GetStore().MarkSuspect([]record.KeyVersion{written.KeyVersion()}))
		require.NoError(t, h.Nodes[1].GetStore().StartVoting(h.Nodes[1].GetStatus().Incarnation))
		h.options.Nodes = h.options.Nodes[:2]
		time.Sleep(time.Second)
		h.backUp()
	})
}

func TestRevokedFollowerStops(t *testing.T) {
	runWithCluster(t, threeNodes, func(t *testing.T, h *harness) {
		running := h.openFollower()
		defer running.Close()
		time.AfterFunc(10*time.Second, func() { assert.NoError(t, h.getCatalog().RevokeAccessKey(t.Context(), h.credentialID)) })
		require.ErrorIs(t, running.Run(t.Context()), feed.ErrRevoked)
		h.WaitUntilCollected()
		followers, err := catalog.ListLocalFollowers(t.Context(), h.Nodes[2].GetStore())
		require.NoError(t, err)
		require.Empty(t, followers)
	})
}

func TestIdleFollowerReportsProgressAndWritesFewCheckpoints(t *testing.T) {
	runWithCluster(t, oneNode, func(t *testing.T, h *harness) {
		h.options.Interval = 5 * time.Second
		running := h.openFollower()
		defer running.Close()
		ctx, stop := context.WithTimeout(t.Context(), 15*time.Minute)
		defer stop()
		require.NoError(t, running.Run(ctx))
		require.Len(t, h.target.ListNames("log/"), 2)
		followers, err := catalog.ListLocalFollowers(t.Context(), h.Nodes[0].GetStore())
		require.NoError(t, err)
		require.WithinDuration(t, time.Now(), followers[0].CheckpointTime, 7*time.Second)
	})
}

func TestStatusShowsARepeatedRequestToTheTargetBeforeThePassEnds(t *testing.T) {
	runWithCluster(t, oneNode, func(t *testing.T, h *harness) {
		h.put("tiles/a", "tile")
		getFailure := func() string {
			followers, err := catalog.ListLocalFollowers(t.Context(), h.Nodes[0].GetStore())
			assert.NoError(t, err)
			return followers[0].Failure
		}
		retries := make(chan error, 1)
		var failures []string
		h.options.TargetRetries = retries
		h.options.Target = backuptest.InterceptedTarget{Store: h.target, Intercept: func(_ context.Context, name string, run func() error) error {
			if strings.HasPrefix(name, "packs/") {
				retries <- errors.New("connection refused")
				for _, delay := range []time.Duration{time.Second, 20 * time.Second} {
					time.Sleep(delay)
					failures = append(failures, getFailure())
				}
				retries <- errors.New("connection reset")
				time.Sleep(time.Second)
			}
			return run()
		}}
		h.backUp()
		require.Equal(t, []string{"the target: connection refused; trying again", "", ""}, append(failures, getFailure()))
	})
}
