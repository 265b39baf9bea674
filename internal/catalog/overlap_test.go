package catalog_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
	"plenum/internal/testcluster"
)

func TestListPartsThatOverlapsACompletionOmitsNoPart(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		upload := f.createUpload("scan", catalog.Checksum{})
		completion := f.uploadParts(upload, tile)
		listing := f.Hold(testcluster.Requests("List").From(0))
		result := startCall(func() error {
			return getLastError(f.getCatalog(0).ListParts(f.ctx, newRoot(), bucket, upload.Key, upload.ID, 0, 10))
		})
		f.WaitForMessages(listing, 1)
		require.NoError(t, getError(f.completeUpload(1, upload, completion)))
		f.waitForReplicas()
		listing.Release()
		require.ErrorIs(t, <-result, catalog.ErrNoSuchUpload)
	})
}

func TestWriteIsRefusedIfItsAccessKeyExpiresDuringTheTransfer(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		for _, sendsBodyImmediately := range []bool{false, true} {
			caller := f.createKey(catalog.AccessKey{Rights: map[string]catalog.Right{bucket: catalog.RightWrite}, Expires: time.Now().Add(time.Minute)})
			caller.SendsBodyImmediately = sendsBodyImmediately
			content := &hookedContent{newContent(tile), func() { time.Sleep(time.Minute) }}
			_, err := f.getCatalog(0).PutObject(f.ctx, caller, bucket, "key", catalog.Attributes{}, content, catalog.Condition{})
			require.ErrorIs(t, err, catalog.ErrAccessDenied)
			f.requireAbsent("key")
		}
	})
}

func TestCopySucceedsAlthoughItsSourceIsOverwrittenAfterEachRead(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.putObject(0, "key", tile))
		source := catalog.Source{Bucket: bucket, Key: "key", Select: func(*catalog.Object, bool) (catalog.Range, error) {
			return catalog.Range{}, f.putObject(0, "key", tile)
		}}
		require.NoError(t, getError(f.getCatalog(0).CopyObject(f.ctx, newRoot(), bucket, "copy", source, catalog.CopyOptions{})))
		f.requireBody("copy", tile)
	})
}

func TestRepeatedCompletionMustDescribeTheSameObject(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		upload := f.createUpload("scan", catalog.Checksum{})
		parts := f.uploadParts(upload, tile, tile).Parts
		require.NoError(t, getError(f.completeUpload(0, upload, catalog.Completion{Parts: parts[:1], Size: -1})))
		for _, other := range []catalog.Completion{{Parts: parts[1:], Size: -1}, {Parts: parts[:1], Size: 1}} {
			require.ErrorIs(t, getError(f.completeUpload(1, upload, other)), catalog.ErrNoSuchUpload)
		}
		require.NoError(t, getError(f.completeUpload(1, upload, catalog.Completion{Parts: parts[:1], Size: int64(len(tile))})))
	})
}
