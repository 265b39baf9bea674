package quorum

import (
	"fmt"

	"plenum/internal/cluster"
	"plenum/internal/content"
	"plenum/internal/record"
	"plenum/internal/register"
	"plenum/internal/replica"
)

// A member that stores a conditional write does not learn whether that gets its majority or is refused. So the record is
// provisional until the member has found it committed, and a read without a majority returns its predecessor instead.
// See journal/bug-available-mode-serves-refused-write.md.

var errProvisional = fmt.Errorf("%w: the outcome of a conditional write is unknown, and this node lacks the previous version", ErrNoQuorum)

// newItem returns an item without a body for sent, which is the record of v or its reproposal.
func (v *Value) newItem(sent record.Record) replica.Item {
	return replica.Item{Entry: replica.Entry{Record: sent, Provisional: v.Provisional}}
}

// clearProvisional makes one pass over this member's provisional records, and clears the flags of those that are committed.
// Anti-entropy spreads or replaces the others.
func (c *Coordinator) clearProvisional() {
	local := c.cluster.Local
	// The bound ends the pass under continuous writes.
	versions := record.VersionRange{End: record.Version{Time: local.GetHeader().Clock + 1}}
	for versions.Start != versions.End && c.IsReady() {
		writes, end, err := local.ListProvisional(versions, tentativeBatchSize)
		if err == nil && len(writes) > 0 {
			err = c.clearCommitted(record.GetKeys(writes))
		}
		if err != nil {
			c.logger.Debug("provisional records remain", "error", err)
			return
		}
		versions.Start = end
	}
}

func (c *Coordinator) clearCommitted(keys []string) error {
	q := &query{values: make([]Value, len(keys))}
	if err := c.runQuery(q, keys); err != nil {
		return err
	}
	var committed []record.KeyVersion
	for index := range q.values {
		if value := &q.values[index]; value.certainty == register.Committed && !value.Version.IsZero() {
			committed = append(committed, value.KeyVersion())
		}
	}
	if len(committed) == 0 {
		return nil
	}
	return c.cluster.Local.ClearProvisional(c.members.Lifetime, committed)
}

// replaceProvisional replaces each of values that may be a refused write with this member's last record that is none.
func (c *Coordinator) replaceProvisional(values []Value) error {
	for index := range values {
		value := &values[index]
		if !value.Provisional || value.certainty == register.Committed {
			continue
		}
		// The call may outlast values.
		key, entry, err := value.Key, new(replica.LocalEntry), error(nil)
		lookUp := func() { err = c.cluster.Local.LookupNonProvisional(key, entry) }
		if !c.IsLocalDiskVoting() || !c.members.IndexGuard.RunCall(availableTimeout, lookUp) || err != nil || entry.Damaged {
			return errProvisional
		}
		*value = Value{Handle: content.Handle{LocalEntry: *entry, Holders: cluster.NewSet(c.cluster.Self), IsLocal: true}}
	}
	return nil
}
