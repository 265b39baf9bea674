package damage

import (
	"bytes"

	"github.com/stretchr/testify/require"

	"plenum/internal/quorum"
	"plenum/internal/replica"
)

// checkQuorumReads reads every key through a peer whose only majority includes the subject. A read
// may fail, but an answer must be the last write.
func (r *run) checkQuorumReads() {
	r.cluster.Partition(2)
	defer r.cluster.Heal()
	ctx, coordinator, keys := r.newContext(), r.peer.GetCoordinator(), r.model.listKeys()
	values := make([]quorum.Value, len(keys))
	_, err := coordinator.Read(ctx, quorum.ConsistencyQuorum, keys, values)
	r.recordWriteBacks(keys)
	if err != nil {
		return
	}
	for index, key := range keys {
		value, expected := &values[index], r.model[key].getLastWrite()
		require.Equal(r.t, expected.IsLive(), value.IsLive(), "existence of key %q in a quorum read", key)
		if !value.IsLive() {
			continue
		}
		require.Equal(r.t, expected.GetWriteVersion(), value.GetWriteVersion(), "version of key %q in a quorum read", key)
		body, err := coordinator.OpenBody(ctx, value, 0, value.Size)
		require.NoError(r.t, err)
		var content bytes.Buffer
		_, err = content.ReadFrom(body)
		body.Close()
		require.NoError(r.t, err)
		require.True(r.t, bytes.Equal(expected.content, content.Bytes()), "content of key %q in a quorum read", key)
	}
}

// recordWriteBacks adds to the model each last write that a read has repeated under a higher version.
func (r *run) recordWriteBacks(keys []string) {
	for _, key := range keys {
		var found replica.LocalEntry
		require.NoError(r.t, r.peer.GetStore().Lookup(key, &found))
		last := r.model[key].getLastWrite()
		if last.Version.Less(found.Version) && found.GetWriteVersion() == last.GetWriteVersion() {
			last.Version, last.Lineage = found.Version, found.Lineage
			r.model.addWrite(last)
		}
	}
}
