package catalog_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
	"plenum/internal/quorum"
	"plenum/internal/replica"
)

var runShare = catalog.Share{Bucket: bucket, Prefix: "run-1/"}

func (f *fixture) readSharedTile(member int, token string, consistency quorum.Consistency) error {
	caller := &catalog.Caller{Consistency: consistency}
	share, err := f.getCatalog(member).AuthenticateShare(f.ctx, caller, token)
	if err != nil {
		return err
	}
	return getLastError(f.readObject(member, caller, share.Prefix+"tile"))
}

func TestShareEndsAtItsExpiryAndAtItsRevocationOnEveryNode(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.putObject(0, "run-1/tile", tile))
		_, expiring, err := f.getCatalog(0).CreateShare(f.ctx, "", runShare, time.Now().Add(time.Minute))
		require.NoError(t, err)
		key, revoked, err := f.getCatalog(0).CreateShare(f.ctx, "", runShare, time.Now().Add(time.Hour))
		require.NoError(t, err)
		require.Equal(t, key.ID, catalog.GetShareID(revoked))
		for member := range f.Nodes {
			require.NoError(t, f.readSharedTile(member, expiring, 0))
			require.NoError(t, f.readSharedTile(member, revoked, 0))
			// A node that is cut off could not refuse it.
			require.ErrorIs(t, f.readSharedTile(member, revoked, quorum.ConsistencyAvailable), catalog.ErrAccessDenied)
		}
		time.Sleep(time.Minute)
		f.Drop(selectWrites("k").To(2))
		require.NoError(t, f.getCatalog(0).RevokeAccessKey(f.ctx, key.ID))
		for member := range f.Nodes {
			require.ErrorIs(t, f.readSharedTile(member, expiring, 0), catalog.ErrAccessDenied)
			require.ErrorIs(t, f.readSharedTile(member, revoked, 0), catalog.ErrNoSuchAccessKey)
		}
	})
}

func TestShareIsStoredWithoutItsToken(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		key, token, err := f.getCatalog(0).CreateShare(f.ctx, "", runShare, time.Now().Add(time.Hour))
		require.NoError(t, err)
		require.Len(t, token, catalog.ShareTokenLength)
		f.waitForReplicas()
		stored := f.listLocalRecords(0, "k")[0]
		require.NotContains(t, stored.Key+string(stored.Metadata), token[:12])
		_, err = f.getCatalog(1).GetSecret(f.ctx, &catalog.Caller{AccessKeyID: key.ID})
		require.ErrorIs(t, err, catalog.ErrNoSuchAccessKey)
	})
}

func TestInvalidShareIsRefused(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		requireRefusal := func(expected string, share catalog.Share, expires time.Time) {
			_, _, err := f.getCatalog(0).CreateShare(f.ctx, "", share, expires)
			require.ErrorIs(t, err, catalog.ErrInvalidRequest)
			require.ErrorContains(t, err, expected)
		}
		later := time.Now().Add(time.Hour)
		requireRefusal("bucket name", catalog.Share{Bucket: "*"}, later)
		requireRefusal("must end with a slash", catalog.Share{Bucket: bucket, Prefix: "run-1"}, later)
		requireRefusal("no wildcard", catalog.Share{Bucket: bucket, Prefix: "run-*/"}, later)
		requireRefusal("needs an expiry time", runShare, time.Time{})
		requireRefusal("has passed", runShare, time.Now().Add(-time.Hour))
		f.getCatalog(0).SetClusterVersion(replica.Version5 - 1)
		requireRefusal("once all nodes have been upgraded", runShare, later)
		require.Empty(t, f.listLocalRecords(0, "k"))
	})
}
