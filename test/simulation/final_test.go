package simulation

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/record"
	"plenum/internal/replica"
)

// checkFinalState requires that the healed cluster converges with no operator,
// purges every tombstone and repairs all damage. It then reads every key and
// lists through every node, which adds to the history.
func (f *injector) checkFinalState() {
	// Reading a body is what detects its corruption, and the reads in turn may
	// find the last damage, so wait for a scan that is clean.
	var scans [][]replica.Item
	f.waitUntil("full scans find no damage", func() bool {
		f.waitUntilCollected()
		scans = nil
		for _, m := range f.members {
			items, err := scanReplica(f.t.Context(), m.GetStore())
			if err != nil {
				f.addNote("scan of node %d: %v", m.Member, err)
				return false
			}
			scans = append(scans, items)
		}
		return true
	})
	for index, items := range scans {
		require.Equal(f.t, scans[0], items, "records of nodes 0 and %d", index)
		require.NoError(f.t, checkRecount(items, f.members[index].GetStatus()), "node %d", index)
		loss := f.members[index].GetRepairer().GetReport().PossibleDataLoss
		require.Empty(f.t, loss, "node %d reports a loss, although only a minority lost data at a time", index)
	}

	ctx, cancel := context.WithTimeout(f.t.Context(), time.Minute)
	defer cancel()
	firstIndex := len(f.recorder.GetHistory().Operations)
	require.NoError(f.t, f.recorder.ReadAll(ctx, false))
	for _, operation := range f.recorder.GetHistory().Operations[firstIndex:] {
		require.True(f.t, operation.IsSuccess() || operation.Status == http.StatusNotFound, "%s", &operation)
	}
}

// scanReplica returns every record of local in version order, with the content
// of its blobs as its body.
func scanReplica(ctx context.Context, local replica.Replica) ([]replica.Item, error) {
	const limit = 1 << 20
	reply, err := local.Fetch(ctx, &replica.FetchRequest{Range: &record.AllVersions, Limit: limit, MaxBytes: 1 << 30})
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
			data, blobErr := local.ReadBlob(ctx, &replica.ReadBlobRequest{ID: blob.ID, Length: blob.Size})
			if blobErr != nil {
				err = errors.Join(err, blobErr)
				continue
			}
			item.Body = append(item.Body, data.Data...)
		}
	}
	return items, err
}

// checkRecount requires that a store's digest matches its records, and that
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
