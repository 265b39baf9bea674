package catalog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
	"plenum/internal/quorum"
)

func TestStoredReadAvailableOfAListingDoesNotApplyToObjects(t *testing.T) {
	// Release 0.2.0 stored these grants for this document, and accepted its duplicate Sid and its null.
	stored := &catalog.Policy{PublicRead: true, PublicList: true, AllowsAvailable: true}
	stored.Document = []byte(`{"Statement": [
		{"Sid": "a", "Sid": null, "Effect": "Allow", "Principal": "*", "Action": "s3:GetObject",
			"Resource": "arn:aws:s3:::tiles/*"},
		{"Effect": "Allow", "Principal": "*", "Action": ["s3:ListBucket", "plenum:ReadAvailable"],
			"Resource": "arn:aws:s3:::tiles"}]}`)
	runFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.putObject(0, "key", tile))
		require.NoError(t, f.getCatalog(0).SetPolicy(f.ctx, newRoot(), bucket, stored))
		f.waitForReplicas()
		records := f.listLocalRecords(2, "p")
		require.NoError(t, getLastError(f.readObject(2, new(catalog.Caller), "key")))

		f.Partition(2)
		require.NoError(t, f.getCatalog(0).SetPolicy(f.ctx, newRoot(), bucket, nil))
		require.ErrorIs(t, f.readAvailable(""), catalog.ErrAccessDenied)
		caller := &catalog.Caller{Consistency: quorum.ConsistencyAvailable}
		page, err := f.getCatalog(2).ListObjects(f.ctx, caller, bucket, catalog.ListOptions{Limit: 10})
		require.NoError(t, err)
		require.Len(t, page.Items, 1)
		require.Equal(t, records, f.listLocalRecords(2, "p"))
	})
}
