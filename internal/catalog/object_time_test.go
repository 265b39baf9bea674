package catalog_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
	"plenum/internal/replica"
)

// runSlowUploads runs test with each kind of write. writeSlowly calls wait after the write's start and before its commit.
func runSlowUploads(t *testing.T, test func(t *testing.T, f *fixture, writeSlowly func(wait func()) *catalog.Object)) {
	putSlowly := func(condition catalog.Condition) func(*fixture, func()) (*catalog.Object, error) {
		return func(f *fixture, wait func()) (*catalog.Object, error) {
			caller := newRoot()
			caller.StartTime = time.Now()
			return f.getCatalog(0).PutObject(f.ctx, caller, bucket, "scan", catalog.Attributes{}, &hookedContent{newContent(tile), wait}, condition)
		}
	}
	for name, write := range map[string]func(*fixture, func()) (*catalog.Object, error){
		"put":             putSlowly(catalog.Condition{}),
		"conditional put": putSlowly(catalog.Condition{IfMatch: func(*catalog.Object) bool { return true }}),
		"multipart": func(f *fixture, wait func()) (*catalog.Object, error) {
			upload := f.createUpload("scan", catalog.Checksum{})
			completion := f.uploadParts(upload, tile)
			wait()
			return f.completeUpload(0, upload, completion)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runExpiryFixture(t, 3, func(t *testing.T, f *fixture) {
				require.NoError(t, f.putObject(1, "scan", nil))
				time.Sleep(2 * time.Second)
				test(t, f, func(wait func()) *catalog.Object {
					result, err := write(f, wait)
					require.NoError(t, err)
					stored := f.requireBody("scan", tile)
					require.Equal(t, stored.Modified, result.Modified)
					return stored
				})
			})
		})
	}
}

func getCurrentSecond() time.Time { return time.Now().Truncate(time.Second).UTC() }

func TestObjectIsDatedAtTheStartOfItsUpload(t *testing.T) {
	runSlowUploads(t, func(t *testing.T, f *fixture, writeSlowly func(func()) *catalog.Object) {
		start := getCurrentSecond()
		object := writeSlowly(func() { time.Sleep(10 * time.Second) })
		require.Equal(t, start, object.Modified)
		require.Equal(t, getCurrentSecond(), object.GetCommitTime())
		for seconds, expected := range map[time.Duration]bool{-1: true, 0: false, 1: true, 9: true, 10: false, 11: false} {
			require.Equal(t, expected, object.IsModifiedSince(start.Add(seconds*time.Second)), "%d s after the start", seconds)
		}

		require.NoError(t, f.getCatalog(1).SetTags(f.ctx, newRoot(), catalog.Source{Bucket: bucket, Key: "scan"}, testAttributes.Tags))
		page, err := f.getCatalog(2).ListObjects(f.ctx, newRoot(), bucket, catalog.ListOptions{Limit: 1})
		require.NoError(t, err)
		require.Equal(t, start, page.Items[0].Modified)
		require.Equal(t, object.GetCommitTime(), page.Items[0].GetCommitTime())
		copied, err := f.getCatalog(1).CopyObject(f.ctx, newRoot(), bucket, "copy", catalog.Source{Bucket: bucket, Key: "scan"}, catalog.CopyOptions{})
		require.NoError(t, err)
		require.Equal(t, getCurrentSecond(), copied.Modified)
		require.Zero(t, copied.UploadDuration)
	})
}

func TestObjectIsDatedAfterAWriteThatItsUploadOverlaps(t *testing.T) {
	runSlowUploads(t, func(t *testing.T, f *fixture, writeSlowly func(func()) *catalog.Object) {
		var replaced *catalog.Object
		object := writeSlowly(func() {
			time.Sleep(3 * time.Second)
			require.NoError(t, f.putObject(1, "scan", []byte("other")))
			replaced = f.requireBody("scan", []byte("other"))
			time.Sleep(7 * time.Second)
		})
		require.Equal(t, replaced.Modified.Add(time.Second), object.Modified)
		require.True(t, object.IsModifiedSince(replaced.Modified))
	})
}

func TestExpiryCountsFromTheCommitOfASlowUpload(t *testing.T) {
	runSlowUploads(t, func(t *testing.T, f *fixture, writeSlowly func(func()) *catalog.Object) {
		writeSlowly(func() { time.Sleep(3 * testDay) })
		f.setRules(catalog.LifecycleRule{Days: 2})
		f.startSweeper(1)
		time.Sleep(2*testDay - time.Second)
		f.requireKeys("scan")
		time.Sleep(2 * testDay)
		f.requireKeys()
	})
}

func TestObjectHasTheEncodingOfThePreviousReleaseDuringAnUpgrade(t *testing.T) {
	runSlowUploads(t, func(t *testing.T, f *fixture, writeSlowly func(func()) *catalog.Object) {
		f.getCatalog(0).SetClusterVersion(replica.Version5 - 1)
		object := writeSlowly(func() { time.Sleep(10 * time.Second) })
		require.Equal(t, getCurrentSecond(), object.Modified)
		require.Zero(t, object.UploadDuration)
	})
}

// A restart makes node 0 forget the purged tombstone, so it cannot tell whether the upload has the date of a deleted object.
func TestDateOfAPurgedObjectFromTheFirstSecondOfAnUploadIsNotCurrent(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		time.Sleep(time.Until(getCurrentSecond().Add(time.Second)))
		require.NoError(t, f.putObject(1, "scan", []byte("other")))
		deleted := f.requireBody("scan", []byte("other"))
		upload := f.createUpload("scan", catalog.Checksum{})
		completion := f.uploadParts(upload, tile)
		require.NoError(t, f.deleteObjects(1, "scan"))
		f.StartRepair()
		time.Sleep(time.Minute)
		f.WaitUntilCollected()
		f.Nodes[0].Restart()
		f.WaitUntilVoting()
		object, err := f.completeUpload(0, upload, completion)
		require.NoError(t, err)
		require.False(t, object.IsCurrentAt(deleted.Modified), "the date of the deleted object counts as current")

		stored := f.requireBody("scan", tile)
		require.Equal(t, upload.Initiated, stored.Modified, "a sync would miss a change during the upload")
		require.False(t, stored.IsCurrentAt(deleted.Modified))
		require.True(t, stored.IsCurrentAt(stored.GetCommitTime()))
		require.False(t, stored.IsModifiedSince(stored.Modified), "If-Unmodified-Since fails for the object's own date")
	})
}

func TestOwnDateIsCurrentAfterThePurgeOfAnotherKey(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		upload := f.createUpload("scan", catalog.Checksum{})
		completion := f.uploadParts(upload, tile)
		require.NoError(t, f.deleteObjects(1, "other"))
		f.StartRepair()
		time.Sleep(time.Minute)
		f.WaitUntilCollected()
		object, err := f.completeUpload(0, upload, completion)
		require.NoError(t, err)
		require.True(t, object.IsCurrentAt(upload.Initiated))
	})
}

// A conditional write overtakes the first attempt of another write, whose retry then replaces it.
func TestRetriedWriteIsNotDatedBeforeTheWriteThatItReplaces(t *testing.T) {
	always := catalog.Condition{IfMatch: func(*catalog.Object) bool { return true }}
	for name, condition := range map[string]catalog.Condition{"put": {}, "conditional put": always} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				require.NoError(t, f.putObject(1, "scan", nil))
				resume := f.holdCall(selectWrites("o"), func() error { return f.putObjectIf(0, "scan", tile, condition) })
				time.Sleep(2 * time.Second)
				require.NoError(t, f.putObjectIf(1, "scan", []byte("other"), always))
				replaced := f.requireBody("scan", []byte("other"))
				time.Sleep(time.Second)
				require.NoError(t, resume())

				object := f.requireBody("scan", tile)
				require.True(t, object.Modified.After(replaced.Modified), "Modified is %v, and was %v", object.Modified, replaced.Modified)
				require.False(t, object.IsCurrentAt(replaced.Modified))
			})
		})
	}
}
