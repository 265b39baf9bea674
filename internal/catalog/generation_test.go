package catalog_test

import (
	"encoding/binary"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/testcluster"
)

// plantItem commits item on every node.
func (f *fixture) plantItem(item replica.Item) {
	item.Committed = true
	for _, node := range f.Nodes {
		request := &replica.ApplyRequest{Origin: node.GetView().CaptureOrigin(), Items: []replica.Item{item}}
		require.NoError(f.t, getError(node.GetStore().Apply(f.ctx, request)))
	}
}

func TestBucketOfFormat1KeepsItsStateAndKeys(t *testing.T) {
	const generationTime, created = 3 << 24, 1_700_000_000
	for name, subject := range map[string]struct {
		version record.Version
		isLive  bool
	}{
		"created":   {record.Version{Time: generationTime, Writer: 0x100}, true},
		"marked":    {record.Version{Time: generationTime + 1, Writer: 0x100}, true},
		"deleted":   {record.Version{Time: generationTime + 1, Writer: 0x101}, false},
		"cancelled": {record.Version{Time: generationTime + 1, Writer: 0x102}, true},
	} {
		for suffix, isReproposed := range map[string]bool{"as written": false, "reproposed": true} {
			t.Run(name+", "+suffix, func(t *testing.T) {
				runFixture(t, func(t *testing.T, f *fixture) {
					c, now := f.getCatalog(1), record.Version{Time: uint64(time.Now().UnixMicro()), Writer: 0x100}
					var item replica.Item
					item.Key, item.Version = "b"+"old", subject.version
					item.Metadata = binary.AppendUvarint([]byte{1}, created)
					if isReproposed {
						item.Record = item.Repropose(now)
					}
					f.plantItem(item)
					item = catalog.NewObjectItem("old", &catalog.Object{Key: "key", Modified: time.Unix(created, 0)}, nil)
					item.Version = now.Next()
					f.plantItem(item)
					headObject := func() error { return getLastError(c.GetObject(f.ctx, newRoot(), "old", "key", nil)) }

					if subject.isLive {
						require.NoError(t, headObject())
						require.ErrorIs(t, c.DeleteBucket(f.ctx, newRoot(), "old"), catalog.ErrBucketNotEmpty)
						buckets, err := c.ListBuckets(f.ctx, newRoot())
						require.NoError(t, err)
						require.Equal(t, catalog.Bucket{Name: "old", Created: time.Unix(created, 0).UTC()}, buckets[0])
						require.NoError(t, c.DeleteObjects(f.ctx, newRoot(), "old", []string{"key"}))
						require.NoError(t, c.DeleteBucket(f.ctx, newRoot(), "old"))
					}
					require.ErrorIs(t, headObject(), catalog.ErrNoSuchBucket)
					require.NoError(t, c.CreateBucket(f.ctx, newRoot(), "old"))
					require.ErrorIs(t, headObject(), catalog.ErrNoSuchKey)
				})
			})
		}
	}
}

// localSource is the catalog.RecordSource of node 0.
type localSource struct{ *fixture }

func (s localSource) GetRecord(key string) (*record.Record, error) {
	var entry replica.LocalEntry
	if err := s.Nodes[0].GetStore().Lookup(key, &entry); err != nil || !entry.IsLive() {
		return nil, err
	}
	return &entry.Record, nil
}

func (s localSource) ScanRecords(prefix string, visit func(*record.Record) error) (err error) {
	for _, stored := range s.listLocalRecords(0, prefix) {
		err = errors.Join(err, visit(&stored))
	}
	return err
}

func TestRecordsOfDeletedGenerationsAreNotExportedAndAreSwept(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		c, rules := f.getCatalog(0), []catalog.CORSRule{{ID: "viewer"}}
		configureBucket := func() {
			require.NoError(t, c.SetPolicy(f.ctx, newRoot(), bucket, publicPolicy))
			require.NoError(t, c.SetCORS(f.ctx, newRoot(), bucket, rules))
		}
		for range 10 { // Generation 11 sorts between those of the obsolete objects.
			configureBucket()
			resumePut := f.holdPut(0)
			f.recreateBucket()
			requireDeletedDuringWrite(t, resumePut())
		}
		configureBucket()
		require.NoError(t, f.putObject(0, "key", []byte("current")))
		require.NoError(t, c.SetFormatOneTags(f.ctx, newRoot(), bucket, "key", testAttributes.Tags))
		source := catalog.Source{Bucket: bucket, Key: "key"}
		require.NoError(t, getError(c.CopyObject(f.ctx, newRoot(), bucket, "key", source, catalog.CopyOptions{})))
		tags := []catalog.Pair{{Name: "project", Value: "second"}}
		require.NoError(t, c.SetFormatOneTags(f.ctx, newRoot(), bucket, "key", tags))

		requireExport := func(expectedObsoleteCount int) {
			f.waitForReplicas()
			for _, selected := range []string{"", bucket} {
				var exported []*catalog.Object
				visit := func(name string, object *catalog.Object, _ *record.Record) error {
					require.Equal(t, bucket, name)
					exported = append(exported, object)
					return nil
				}
				obsoleteCount, err := catalog.WalkStoredObjects(localSource{f}, selected, "k", visit)
				require.NoError(t, err)
				require.Equal(t, expectedObsoleteCount, obsoleteCount)
				require.Len(t, exported, 1)
				require.Equal(t, tags, exported[0].Tags)
			}
			buckets, err := catalog.ListStoredBuckets(localSource{f})
			require.NoError(t, err)
			require.Len(t, buckets, 1)
			require.Equal(t, publicPolicy, buckets[0].Policy)
			require.Equal(t, rules, buckets[0].CORS)
		}
		requireExport(10)
		f.startSweeper(2)
		time.Sleep(6 * time.Second)
		requireExport(0)
		for _, space := range []string{"o", "t", "p", "c"} {
			require.Len(t, f.listLocalRecords(2, space), 1, space)
		}
		f.requireBody("key", []byte("current"))
		require.Equal(t, rules, f.getCatalog(2).GetEffectiveCORS(f.ctx, bucket))
	}, withUploadExpiry(time.Minute))
}

func TestDeleteBucketFailsOnceAClientHasSeenAnObject(t *testing.T) {
	for name, observe := range map[string]func(f *fixture){
		"GetObject": func(f *fixture) { f.requireBody("key", tile) },
		"ListObjects": func(f *fixture) {
			page, err := f.getCatalog(2).ListObjects(f.ctx, newRoot(), bucket, catalog.ListOptions{Limit: 1})
			require.NoError(f.t, err)
			require.Len(f.t, page.Items, 1)
		},
		"refusal": func(f *fixture) {
			require.ErrorIs(f.t, f.putObjectIf(2, "key", nil, ifAbsent), catalog.ErrPreconditionFailed)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				resumePut := f.holdPut(0)
				resumeDelete := f.holdDeleteBucket(1, phaseDeleted)
				// The PUT is stored after the deleter's listing, and fails to cancel the mark.
				cancellation := f.Drop(selectWrites("b").From(0))
				require.Error(t, resumePut())
				cancellation.Release()
				observe(f)
				require.ErrorIs(t, resumeDelete(), catalog.ErrBucketNotEmpty)
			})
		})
	}
}

func TestListingShowsNoPutThatLostToADeleteBucket(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		// The listing has read the bucket before the mark.
		listings := f.Hold(testcluster.Requests("List").From(2))
		listed := startCall(func() error {
			return getError(f.getCatalog(2).ListObjects(f.ctx, newRoot(), bucket, catalog.ListOptions{Limit: 1}))
		})
		f.WaitForMessages(listings, 1)
		resumePut := f.holdPut(0)
		require.NoError(t, f.deleteBucket(1))
		putError := resumePut()
		f.waitForReplicas() // The listing may ask either peer.
		listings.Release()
		require.ErrorIs(t, <-listed, catalog.ErrNoSuchBucket)
		requireDeletedDuringWrite(t, putError)
	})
}

func TestTagsSurviveAReproposal(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.putObjectIf(0, "key", nil, ifAbsent))
		require.NoError(t, f.getCatalog(0).SetFormatOneTags(f.ctx, newRoot(), bucket, "key", testAttributes.Tags))
		f.waitForReplicas()
		stored := f.listLocalRecords(0, "o")[0]
		var item replica.Item
		item.Record = stored.Repropose(stored.Version.Next())
		f.plantItem(item)
		f.startSweeper(2)
		time.Sleep(6 * time.Second)
		tags, err := f.getCatalog(1).GetTags(f.ctx, newRoot(), bucket, "key")
		require.NoError(t, err)
		require.Equal(t, testAttributes.Tags, tags)
	}, withUploadExpiry(time.Minute))
}
