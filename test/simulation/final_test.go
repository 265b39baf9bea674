package simulation

import (
	"errors"
	"fmt"
	"slices"

	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/testcluster"
)

// checkFinalState requires that the healed cluster converges with no operator,
// purges every tombstone and repairs all damage. It then reads every key and
// lists through every node, which adds to the history.
func (r *run) checkFinalState() {
	// Reading a body is what detects its corruption, and the reads in turn may
	// find the last damage, so wait for a scan that is clean.
	var scans [][]replica.Item
	r.cluster.WaitUntil("full scans find no damage", func() bool {
		r.cluster.WaitUntilCollected()
		scans = nil
		for _, node := range r.cluster.Nodes {
			items, err := scanReplica(r, node.GetStore())
			if err != nil {
				r.addNote("scan of node %d: %v", node.Member, err)
				return false
			}
			scans = append(scans, items)
		}
		return true
	})
	for member, items := range scans {
		require.Equal(r.t, scans[0], items, "records of nodes 0 and %d", member)
		require.NoError(r.t, checkRecount(items, r.cluster.Nodes[member].GetStatus()), "node %d", member)
	}

	for _, b := range allBuckets {
		// A bucket that is created again would expose objects that were hidden.
		require.NoError(r.t, r.cluster.Nodes[0].GetCatalog().CreateBucket(r.t.Context(), testcluster.NewRootCaller(), b.name))
		for index, key := range b.keys {
			node := r.cluster.Nodes[index%len(r.cluster.Nodes)]
			require.NoError(r.t, r.newNodeRequest(r.t.Context(), node, "final GET").readKey(b, key, 0))
		}
		for _, node := range r.cluster.Nodes {
			_, err := r.newNodeRequest(r.t.Context(), node, "final LIST").listPage(b, catalog.ListOptions{Limit: 1000})
			require.NoError(r.t, err)
		}
	}
}

// scanReplica returns every record of local in version order, with the content
// of its blobs as its body.
func scanReplica(r *run, local replica.Replica) ([]replica.Item, error) {
	const limit = 1 << 20
	reply, err := local.Fetch(r.t.Context(), &replica.FetchRequest{Range: &record.AllVersions, Limit: limit, MaxBytes: 1 << 30})
	if err != nil {
		return nil, err
	}
	items := slices.Clone(reply.Items)
	for index := range items {
		item := &items[index]
		if !item.IsCountable() {
			err = errors.Join(err, fmt.Errorf("key %q is damaged", item.Key))
		}
		item.Body = append([]byte{}, item.Body...)
		for _, blob := range item.Blobs {
			data, blobErr := local.ReadBlob(r.t.Context(), &replica.ReadBlobRequest{ID: blob.ID, Length: blob.Size})
			if blobErr != nil {
				err = errors.Join(err, blobErr)
				continue
			}
			item.Body = append(item.Body, data.Data...)
		}
	}
	return items, err
}

// checkRecount requires that a store's digest is that of its records, and that
// none of them is a tombstone.
func checkRecount(items []replica.Item, status *replica.StatusReply) error {
	var digest record.Digest
	for _, item := range items {
		if item.Tombstone {
			return fmt.Errorf("key %q is a tombstone, but the tombstone count is %d", item.Key, status.TombstoneCount)
		}
		digest = digest.Add(record.HashRecord(item.Key, item.Version))
	}
	if digest != status.Digest {
		return fmt.Errorf("the records have digest %v, but the status has %v", digest, status.Digest)
	}
	return nil
}
