package feed_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/backup/feed"
	"plenum/internal/catalog"
	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/testcluster"
	"plenum/internal/wire"
)

// FuzzRequest requires that no request of a follower crashes the node, returns a secret, or changes an object.
func FuzzRequest(f *testing.F) {
	node := testcluster.New(f, testcluster.Options{Size: 1}).Nodes[0]
	ctx, c := f.Context(), node.GetCatalog()
	require.NoError(f, c.CreateBucket(ctx, testcluster.NewRootCaller(), "tiles"))
	_, err := c.PutObject(ctx, testcluster.NewRootCaller(), "tiles", "a", catalog.Attributes{}, testcluster.NewContent([]byte("tile")), catalog.Condition{})
	require.NoError(f, err)
	key, err := c.CreateAccessKey(ctx, catalog.AccessKey{Name: "viewer"})
	require.NoError(f, err)
	credential, err := c.CreateFollower(ctx, "backup")
	require.NoError(f, err)
	for method := range byte(12) {
		f.Add(wire.Append([]byte{method}, &record.AllVersions))
		f.Add(wire.Append([]byte{method, 1}, &record.AllVersions))
		f.Add(wire.Append([]byte{method}, &feed.BlobRange{Length: 1}))
		f.Add(wire.Append([]byte{method}, &feed.Progress{Failure: "failure"}))
		for _, recordKey := range []string{"k" + key.ID, "otiles/a", "h", "b"} {
			f.Add(append([]byte{method, 1, byte(len(recordKey))}, recordKey...))
			f.Add(wire.Append([]byte{method, 1}, &record.KeyVersion{Key: recordKey}))
		}
	}
	f.Fuzz(func(t *testing.T, request []byte) {
		transport, err := node.DialFollower(credential.ID)
		require.NoError(t, err)
		defer transport.Close()
		_, err = feed.Client{Transport: transport}.OpenSnapshot(t.Context())
		require.NoError(t, err)
		reply, err := transport.RoundTrip(t.Context(), [][]byte{request})
		require.NoError(t, err)
		require.False(t, bytes.Contains(reply, []byte(key.Secret)) || bytes.Contains(reply, []byte(credential.Secret)))
		require.NoError(t, node.GetStore().Err())
		status, err := node.GetStore().GetStatus(t.Context(), new(replica.StatusRequest))
		require.NoError(t, err)
		require.EqualValues(t, 1, status.ObjectCount)
	})
}
