package catalog_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
)

func (f *fixture) createUnmarkedUpload() *catalog.Upload {
	upload, err := f.getCatalog(0).CreateUnmarkedUpload(f.ctx, bucket, "scan")
	require.NoError(f.t, err)
	return upload
}

func TestAbortFailsAfterAnEarlierReleaseHasStoredOnlyTheObject(t *testing.T) {
	for name, body := range map[string][]byte{"tile": tile, "empty": {}} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				upload := f.createUnmarkedUpload()
				completion := f.uploadParts(upload, body)
				require.NoError(t, f.getCatalog(0).StoreUnmarkedCompletion(f.ctx, bucket, upload, completion))

				require.ErrorIs(t, f.abortUpload(1, upload), catalog.ErrNoSuchUpload)
				require.NoError(t, getError(f.completeUpload(2, upload, completion)))
				time.Sleep(blobCleanupTime)
				f.requireBody("scan", body)
				require.Empty(t, f.listLocalRecords(0, "m"))
			})
		})
	}
}

func TestFailedCompletionOfAnEarlierReleaseDoesNotTakeEffectAfterAnAbort(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		upload := f.createUnmarkedUpload()
		completion := f.uploadParts(upload, tile)
		f.waitForReplicas()
		dropped := f.Drop(selectWrites("o").To(1, 2))
		require.Error(t, f.getCatalog(0).StoreUnmarkedCompletion(f.ctx, bucket, upload, completion))
		time.Sleep(time.Second)
		require.Len(t, f.listLocalRecords(0, "o"), 1)
		f.Nodes[0].Kill()
		dropped.Release()

		require.NoError(t, f.abortUpload(1, upload))
		f.Nodes[0].Start()
		f.StartRepair()
		f.WaitUntilConverged()
		f.requireAbsent("scan")
	})
}

func TestAbortOfAnEarlierUploadSucceedsBesideTheObjectOfAnotherUpload(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		withEqualPart, withCopiedPart, stored := f.createUnmarkedUpload(), f.createUnmarkedUpload(), f.createUnmarkedUpload()
		f.uploadParts(withEqualPart, tile)
		require.NoError(t, f.getCatalog(0).StoreUnmarkedCompletion(f.ctx, bucket, stored, f.uploadParts(stored, tile)))
		_, err := f.getCatalog(1).CopyPart(f.ctx, newRoot(), bucket, "scan", withCopiedPart.ID, 1, catalog.Source{Bucket: bucket, Key: "scan"})
		require.NoError(t, err)

		require.NoError(t, f.abortUpload(1, withEqualPart))
		require.NoError(t, f.abortUpload(2, withCopiedPart))
		time.Sleep(blobCleanupTime)
		f.requireBody("scan", tile)
	})
}

// Nothing links the object to the upload any more, so the Abort succeeds, as it may beside a Complete that has not answered.
func TestAbortAfterTheReplacementOfAllPartsLeavesTheObjectOfAnEarlierReleaseWhole(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		upload := f.createUnmarkedUpload()
		require.NoError(t, f.getCatalog(0).StoreUnmarkedCompletion(f.ctx, bucket, upload, f.uploadParts(upload, tile)))
		completion := f.uploadParts(upload, []byte("replacement"))
		f.requireBody("scan", tile)

		require.NoError(t, f.abortUpload(1, upload))
		require.ErrorIs(t, getError(f.completeUpload(2, upload, completion)), catalog.ErrNoSuchUpload)
		time.Sleep(blobCleanupTime)
		f.requireBody("scan", tile)
		require.Empty(t, f.listLocalRecords(0, "m"))
	})
}
