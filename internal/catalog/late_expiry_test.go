package catalog_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
	"plenum/internal/replica"
	"plenum/internal/testcluster"
)

func TestOldUploadExpiresSoonAfterARestart(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		f.createUpload("scan", catalog.Checksum{})
		for _, node := range f.Nodes {
			node.SetClockOffset(8 * 24 * time.Hour)
		}
		f.startSweeper(1)
		time.Sleep(45 * time.Minute)
		require.Empty(t, f.listLocalRecords(1, "u"))
	})
}

func TestObjectWhoseTagsChangeDuringThePassExpires(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.putObject(0, "key", tile))
		rules := []catalog.LifecycleRule{{ID: "all", IsEnabled: true, Date: time.Unix(0, 0).UTC()}}
		require.NoError(t, f.getCatalog(0).SetLifecycle(f.ctx, newRoot(), bucket, rules))
		listing := f.Hold(testcluster.Replies("List").And(func(message *testcluster.Message) bool {
			return message.Request.(*replica.ListRequest).Prefix == "otiles/"
		}))
		f.startSweeper(1)
		f.WaitForMessages(listing, 2)
		require.NoError(t, f.getCatalog(0).SetTags(f.ctx, newRoot(), catalog.Source{Bucket: bucket, Key: "key"}, testAttributes.Tags))
		listing.Release()
		time.Sleep(30 * time.Second)
		f.requireAbsent("key")
	})
}
