package catalog_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
	"plenum/internal/testcluster"
)

func TestConcurrentAbortsOfOneKeyShareAReproposal(t *testing.T) {
	runExpiryFixture(t, 7, func(t *testing.T, f *fixture) {
		require.NoError(t, f.putObject(0, "scan", tile))
		var uploads []*catalog.Upload
		for range 100 {
			upload := f.createUpload("scan", catalog.Checksum{})
			completion := f.uploadParts(upload, tile)
			completion.Condition = ifAbsent
			require.ErrorIs(t, getError(f.completeUpload(0, upload, completion)), catalog.ErrPreconditionFailed)
			uploads = append(uploads, upload)
		}
		f.SetAllLinks(testcluster.Link{Delay: 20 * time.Millisecond})
		var results []<-chan error
		startTime := time.Now()
		for index, upload := range uploads {
			results = append(results, startCall(func() error { return f.abortUpload(index%len(f.Nodes), upload) }))
		}
		for _, result := range results {
			require.NoError(t, <-result)
		}
		require.Less(t, time.Since(startTime), 3*time.Second)
		f.requireBody("scan", tile)
	})
}

func TestAbortWithoutACompletionCopiesNoContent(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.Nodes[2].Kill()
		stored := f.createUpload("scan", catalog.Checksum{})
		require.NoError(t, getError(f.completeUpload(0, stored, f.uploadParts(stored, generateBody(minPartSize)))))
		time.Sleep(time.Minute)
		f.Nodes[2].Start()
		time.Sleep(10 * time.Second)
		f.Nodes[0].Kill()
		upload, err := f.getCatalog(1).CreateUpload(f.ctx, newRoot(), bucket, "scan", catalog.Attributes{}, catalog.Checksum{})
		require.NoError(t, err)
		require.Empty(t, f.listLocalRecords(2, "o"))
		require.NoError(t, f.abortUpload(1, upload))
		require.Empty(t, f.listLocalRecords(2, "o"), "the abort has copied the object")
	})
}
