package catalog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
	"plenum/internal/record"
	"plenum/internal/replica"
)

func TestTagChangeKeepsTheContentVersionOnlyInAnUpgradedCluster(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		body, source := generateBody(50_000), catalog.Source{Bucket: bucket, Key: "key"}
		getContentVersion := func() record.Version {
			caller := newRoot()
			selectNothing := func(*catalog.Object, bool) (catalog.Range, error) { return catalog.Range{}, nil }
			_, _, err := f.getCatalog(1).GetObject(f.ctx, caller, bucket, "key", selectNothing)
			require.NoError(t, err)
			return caller.ContentVersion
		}
		require.NoError(t, f.putObject(0, "key", body))
		for _, clusterVersion := range []int{replica.Version5, replica.Version5, replica.Version5 - 1} {
			previous := getContentVersion()
			f.getCatalog(0).SetClusterVersion(clusterVersion)
			require.NoError(t, f.getCatalog(0).SetTags(f.ctx, newRoot(), source, []catalog.Pair{{Name: "a", Value: "b"}}))
			require.Equal(t, clusterVersion >= replica.Version5, getContentVersion() == previous)
			f.requireBody("key", body)
		}
	})
}
