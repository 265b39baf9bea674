package simulation

import (
	"fmt"

	"plenum/internal/catalog"
	"plenum/internal/quorum"
	"plenum/internal/record"
)

// expireObject serves a conditional delete in the history's bucket as a lifecycle rule
// would: it reads the object, and deletes it unless it has changed since. That puts the
// batched deletes of expiry under the checker, also in seeds without rules.
func (h *handler) expireObject() error {
	key := catalog.NewObjectItem(h.Bucket, &catalog.Object{Key: h.Key}, nil).Key
	values := make([]quorum.Value, 1)
	if _, err := h.coordinator.Read(h.ctx, quorum.ConsistencyQuorum, []string{key}, values); err != nil {
		return err
	}
	if !values[0].IsLive() {
		return catalog.ErrNoSuchKey
	}
	_, object, err := catalog.DecodeObject(&values[0].Record)
	switch {
	case err != nil:
		return err
	case formatETag(object) != h.Condition.IfMatch:
		return catalog.ErrPreconditionFailed
	case h.caller.IsDisconnected():
		return quorum.ErrAbandoned
	}
	absentGuard := record.KeyVersion{Key: key + "/guard"}
	deletedCount, _, err := h.coordinator.DeleteUnchanged(h.ctx, absentGuard, quorum.UnversionedBucket{}, []record.Record{values[0].Record})
	if err == nil && deletedCount == 0 {
		return fmt.Errorf("%w: the object has changed or is damaged", quorum.ErrConflict)
	}
	return err
}
