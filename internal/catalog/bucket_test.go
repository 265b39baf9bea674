package catalog_test

import (
	"errors"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
	"plenum/internal/quorum"
	"plenum/internal/testcluster"
)

var (
	tile         = []byte("tile")
	publicPolicy = &catalog.Policy{PublicRead: true, Document: []byte(`{"Statement":[]}`)}
)

// The second byte of a bucket's metadata.
const (
	phaseDeleted  = 0
	phaseDeleting = 2
)

// selectPhase selects the writes that give a bucket that phase.
func selectPhase(phase byte) testcluster.Filter {
	return selectWrites("b").And(func(message *testcluster.Message) bool {
		item := getFirstItem(message)
		return item.IsLive() && item.Metadata[1] == phase
	})
}

func (f *fixture) holdPut(member int) (resume func() error) {
	return f.holdCall(selectWrites("o").From(member), func() error { return f.putObject(member, "key", tile) })
}

func (f *fixture) holdDeleteBucket(member int, phase byte) (resume func() error) {
	return f.holdCall(selectPhase(phase).From(member), func() error { return f.deleteBucket(member) })
}

func requireDeletedDuringWrite(t *testing.T, err error) {
	t.Helper()
	require.ErrorIs(t, err, quorum.ErrNoQuorum)
	require.ErrorContains(t, err, "the bucket was deleted during the write")
}

func TestBucketLifecycle(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		c := f.getCatalog(1)
		listNames := func(caller *catalog.Caller) (names []string) {
			buckets, err := c.ListBuckets(f.ctx, caller)
			require.NoError(t, err)
			for _, listed := range buckets {
				require.WithinDuration(t, time.Now(), listed.Created, time.Minute)
				names = append(names, listed.Name)
			}
			return names
		}
		writes := f.Observe(selectWrites("b"))
		require.NoError(t, c.CreateBucket(f.ctx, newRoot(), bucket))
		require.Empty(t, writes.GetMessages())
		require.NoError(t, c.CreateBucket(f.ctx, newRoot(), "tiles-2"))
		require.NoError(t, getError(c.PutObject(f.ctx, newRoot(), "tiles-2", "key", catalog.Attributes{}, newContent(tile), catalog.Condition{})))
		require.Equal(t, []string{bucket, "tiles-2"}, listNames(newRoot()))
		require.Equal(t, []string{bucket}, listNames(f.createKeyWithRight(bucket, catalog.RightRead)))
		require.ErrorIs(t, getError(c.ListBuckets(f.ctx, &catalog.Caller{})), catalog.ErrAccessDenied)

		require.NoError(t, f.putObject(0, "key", tile))
		require.ErrorIs(t, f.deleteBucket(2), catalog.ErrBucketNotEmpty)
		require.NoError(t, f.deleteObjects(0, "key"))
		require.NoError(t, f.deleteBucket(2))
		require.ErrorIs(t, f.deleteBucket(2), catalog.ErrNoSuchBucket)
		require.ErrorIs(t, f.putObject(0, "key", tile), catalog.ErrNoSuchBucket)
		require.Equal(t, []string{"tiles-2"}, listNames(newRoot()))
	})
}

func TestEmptinessCheckAsksOnlyMarkedReplicas(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		// The deleter is past its first check, and its mark never reaches node 2.
		f.Drop(selectPhase(phaseDeleting).To(2))
		marks := f.Hold(selectPhase(phaseDeleting))
		deleted := startCall(func() error { return f.deleteBucket(0) })
		f.WaitForMessages(marks, 2)
		// Node 1 stores the PUT and is then marked. Node 2 has yet to receive the PUT.
		f.Drop(selectWrites("o").To(0))
		latePut, stored := f.Hold(selectWrites("o").To(2)), f.Observe(testcluster.Replies("Apply").From(1).To(1))
		put := startCall(func() error { return f.putObject(1, "key", tile) })
		f.WaitForMessages(stored, 1)
		// Nodes 0 and 2 would report an empty bucket.
		slowListing := f.Hold(testcluster.Requests("List").To(1))
		marks.Release()
		time.Sleep(200 * time.Millisecond)
		latePut.Release()
		require.NoError(t, <-put)
		slowListing.Release()
		require.ErrorIs(t, <-deleted, catalog.ErrBucketNotEmpty)
		f.requireBody("key", tile)
	})
}

func TestPutCancelsTheMarkOfAPausedDeleter(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		resumeDelete := f.holdDeleteBucket(0, phaseDeleted)
		f.requireAbsent("key") // A marked bucket is live.
		require.NoError(t, f.putObject(1, "key", tile))
		require.ErrorIs(t, resumeDelete(), catalog.ErrBucketNotEmpty)
		f.requireBody("key", tile)
	})
}

func TestPutThatIsDelayedPastDeleteBucketFailsAndStaysInvisible(t *testing.T) {
	for name, interleave := range map[string]func(f *fixture){
		"deleted":    func(f *fixture) { require.NoError(f.t, f.deleteBucket(1)) },
		"re-created": func(f *fixture) { f.recreateBucket() },
		"deleted twice": func(f *fixture) {
			f.recreateBucket()
			require.NoError(f.t, f.deleteBucket(2))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				c := f.getCatalog(2)
				putObject := func() error { return f.putObject(0, "group/key", tile) }
				resumePut := f.holdCall(selectWrites("o").From(0), putObject)
				interleave(f)
				requireDeletedDuringWrite(t, resumePut())
				f.waitForReplicas()
				require.Len(t, f.listLocalRecords(2, "o"), 1)

				require.NoError(t, c.CreateBucket(f.ctx, newRoot(), bucket))
				f.requireAbsent("group/key")
				for _, delimiter := range []string{"", "/"} {
					options := catalog.ListOptions{Delimiter: delimiter, Limit: 10}
					page, err := c.ListObjects(f.ctx, newRoot(), bucket, options)
					require.NoError(t, err)
					require.Equal(t, &catalog.Page[catalog.Object]{}, page)
				}
				source := catalog.Source{Bucket: bucket, Key: "group/key"}
				_, err := c.CopyObject(f.ctx, newRoot(), bucket, "copy", source, catalog.CopyOptions{})
				require.ErrorIs(t, err, catalog.ErrNoSuchKey)
				f.recreateBucket()
				require.NoError(t, f.putObjectIf(1, "group/key", []byte("new"), ifAbsent))
				f.requireBody("group/key", []byte("new"))
			})
		})
	}
}

func TestSettingsAndRefusedDeletesDoNotFailPuts(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		resumePut := f.holdPut(0)
		resumeDelete := f.holdDeleteBucket(1, phaseDeleting)
		require.NoError(t, f.getCatalog(2).SetPolicy(f.ctx, newRoot(), bucket, publicPolicy))
		require.NoError(t, f.putObject(2, "other", tile))
		require.ErrorIs(t, resumeDelete(), catalog.ErrBucketNotEmpty)
		require.ErrorIs(t, f.deleteBucket(2), catalog.ErrBucketNotEmpty)
		require.NoError(t, resumePut())
		require.NoError(t, getLastError(f.readObject(1, &catalog.Caller{}, "key")))
	})
}

func TestConcurrentDeletesAgreeWithTheBucketState(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		resumeFirst := f.holdDeleteBucket(0, phaseDeleted)
		resumeSecond := f.holdDeleteBucket(1, phaseDeleted)
		require.NoError(t, resumeFirst())
		require.ErrorIs(t, f.putObject(2, "key", tile), catalog.ErrNoSuchBucket)
		require.NoError(t, resumeSecond())
	})
}

func TestConcurrentCreatesKeepObjectsSettingsAndUploads(t *testing.T) {
	for _, delayed := range []int{0, 1} { // Either may have the higher version.
		runFixture(t, func(t *testing.T, f *fixture) {
			require.NoError(t, f.deleteBucket(2))
			createBucket := func(member int) error { return f.getCatalog(member).CreateBucket(f.ctx, newRoot(), bucket) }
			var resume [2]func() error
			for member := range resume {
				resume[member] = f.holdCall(selectWrites("b").From(member), func() error { return createBucket(member) })
			}
			require.NoError(t, resume[1-delayed]())
			require.NoError(t, errors.Join(f.putObject(2, "early", tile), f.getCatalog(2).SetPolicy(f.ctx, newRoot(), bucket, publicPolicy)))
			upload := f.createUpload("scan", catalog.Checksum{})
			resumePut := f.holdPut(2)
			require.NoError(t, errors.Join(resume[delayed](), resumePut()))
			require.NoError(t, getError(f.completeUpload(0, upload, f.uploadParts(upload, tile))))
			for _, key := range []string{"early", "key", "scan"} {
				require.NoError(t, getLastError(f.readObject(delayed, &catalog.Caller{}, key)))
			}
		})
	}
}

func TestNothingSurvivesRecreation(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		c := f.getCatalog(0)
		require.NoError(t, c.SetPolicy(f.ctx, newRoot(), bucket, publicPolicy))
		require.NoError(t, c.SetCORS(f.ctx, newRoot(), bucket, []catalog.CORSRule{{ID: "old"}}))
		upload := f.createUpload("scan", catalog.Checksum{})
		completion := f.uploadParts(upload, tile)
		_, err := c.PutObject(f.ctx, newRoot(), bucket, "slow", catalog.Attributes{}, &hookedContent{newContent(tile), func() {
			f.recreateBucket()
			time.Sleep(2 * time.Second)
		}}, catalog.Condition{})

		require.ErrorIs(t, err, catalog.ErrNoSuchBucket)

		require.ErrorIs(t, getLastError(f.readObject(2, &catalog.Caller{}, "key")), catalog.ErrAccessDenied)
		policy, err := c.GetPolicy(f.ctx, newRoot(), bucket)
		require.NoError(t, err)
		require.Nil(t, policy)
		require.Empty(t, c.GetEffectiveCORS(f.ctx, bucket))
		require.ErrorIs(t, getError(f.completeUpload(2, upload, completion)), catalog.ErrNoSuchUpload)
		uploads, err := c.ListUploads(f.ctx, newRoot(), bucket, catalog.ListOptions{Limit: 10}, "")
		require.NoError(t, err)
		require.Empty(t, uploads.Items)

		f.startSweeper(2)
		time.Sleep(6 * time.Second) // One sweep, before anything can expire.
		for _, space := range []string{"o", "u", "m"} {
			require.Empty(t, f.listLocalRecords(2, space))
		}
	}, withUploadExpiry(time.Minute))
}

func TestDelayedBucketWritesCannotRestoreAPublicPolicy(t *testing.T) {
	for name, holdWrite := range map[string]func(f *fixture) func() error{
		"mark": func(f *fixture) func() error { return f.holdDeleteBucket(0, phaseDeleting) },
		"creation": func(f *fixture) func() error {
			require.NoError(f.t, f.deleteBucket(1))
			resume := f.holdCall(selectWrites("b").From(0), func() error { return f.getCatalog(0).CreateBucket(f.ctx, newRoot(), bucket) })
			require.NoError(f.t, f.getCatalog(1).CreateBucket(f.ctx, newRoot(), bucket))
			return resume
		},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				f.Nodes[0].SetClockOffset(time.Hour)
				resume := holdWrite(f)
				require.NoError(t, f.getCatalog(1).SetPolicy(f.ctx, newRoot(), bucket, publicPolicy))
				f.recreateBucket()
				require.NoError(t, f.putObject(1, "private", tile))
				_ = resume() // Either result is valid.
				require.ErrorIs(t, getLastError(f.readObject(2, &catalog.Caller{}, "private")), catalog.ErrAccessDenied)
				f.requireBody("private", tile)
			})
		})
	}
}

func TestSettingsRoundTripAndReachEveryNode(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.getCatalog(0).SetPolicy(f.ctx, newRoot(), bucket, publicPolicy))
		policy, err := f.getCatalog(1).GetPolicy(f.ctx, newRoot(), bucket)
		require.NoError(t, err)
		require.Equal(t, publicPolicy, policy)

		f.Drop(selectWrites("c").To(2))
		for _, rules := range [][]catalog.CORSRule{nil, {{
			ID: "viewer", AllowedOrigins: []string{"https://a", "https://b"}, AllowedMethods: []string{"GET"},
			AllowedHeaders: []string{"*"}, ExposeHeaders: []string{"ETag"}, MaxAgeSeconds: 600,
		}}, nil} {
			require.NoError(t, f.getCatalog(0).SetCORS(f.ctx, newRoot(), bucket, rules))
			stored, err := f.getCatalog(1).GetCORS(f.ctx, newRoot(), bucket)
			require.NoError(t, err)
			require.Equal(t, rules, stored)
			require.Equal(t, rules, f.getCatalog(1).GetEffectiveCORS(f.ctx, bucket))
			time.Sleep(time.Second)
			require.Equal(t, rules, f.getCatalog(2).GetEffectiveCORS(f.ctx, bucket))

			synctest.Wait()
			queries := f.Observe(testcluster.Requests("Query").From(2))
			require.Equal(t, rules, f.getCatalog(2).GetEffectiveCORS(f.ctx, bucket))
			require.Empty(t, queries.GetMessages())
		}
	})
}

func TestAcknowledgedPutsSurviveRandomBucketOperations(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		random := rand.New(rand.NewPCG(1, 1))
		var randomMutex sync.Mutex
		sleepRandomly := func(limit time.Duration) {
			randomMutex.Lock()
			delay := time.Duration(random.Int64N(int64(limit)))
			randomMutex.Unlock()
			time.Sleep(delay)
		}
		f.Observe(testcluster.Requests().And(func(*testcluster.Message) bool {
			sleepRandomly(5 * time.Millisecond)
			return false
		}))
		acknowledgedCount := 0
		for range 300 {
			start := func(call func() error) <-chan error {
				return startCall(func() error { sleepRandomly(40 * time.Millisecond); return call() })
			}
			createBucket := func() error { return f.getCatalog(2).CreateBucket(f.ctx, newRoot(), bucket) }
			put := start(func() error { return f.putObject(0, "key", tile) })
			for _, result := range []<-chan error{start(func() error { return f.deleteBucket(1) }), start(func() error { return f.deleteBucket(2) }), start(createBucket)} {
				require.Contains(t, []error{nil, catalog.ErrBucketNotEmpty, catalog.ErrNoSuchBucket}, <-result)
			}
			if err := <-put; err == nil {
				acknowledgedCount++
				require.NoError(t, getLastError(f.readObject(1, newRoot(), "key")))
				require.NoError(t, errors.Join(f.deleteObjects(0, "key"), createBucket()))
			} else {
				if !errors.Is(err, catalog.ErrNoSuchBucket) {
					requireDeletedDuringWrite(t, err)
				}
				require.NoError(t, createBucket())
				f.requireAbsent("key")
			}
		}
		require.Positive(t, acknowledgedCount)
		time.Sleep(time.Second) // The delayed messages arrive.
	})
}
