package quorum

import (
	"errors"
	"plenum/internal/record"
	"plenum/internal/register"
	"plenum/internal/replica"
	"time"
)

const (
	tentativeInterval  = 500 * time.Millisecond
	tentativeBatchSize = 512
	minIdlePasses      = 2
)

// resolveTentative makes one pass over this member's tentative records. Each of them
// costs reads of its key a wider round, and keeps its slot from matching a peer's.
func (c *Coordinator) resolveTentative() {
	status, err := c.cluster.Local.GetStatus(c.lifetime, &replica.StatusRequest{})
	if err != nil {
		return
	}
	copy(c.passClocks[1:], c.passClocks[:])
	c.passClocks[0] = status.Clock
	if status.TentativeCount == 0 {
		return
	}
	// The bound ends the pass, so that it returns to records that it could not resolve.
	versions := record.VersionRange{End: record.Version{Time: status.Clock + 1}}
	for versions.Start != versions.End && c.IsReady() {
		started := time.Now()
		request := &replica.ScanRequest{Range: versions, Limit: tentativeBatchSize, OnlyTentative: true}
		page, err := c.cluster.Local.Scan(c.lifetime, request)
		if err == nil {
			versions.Start, err = page.End, c.resolveBatch(page.Keys)
		}
		if err != nil {
			c.logger.Debug("tentative records remain", "error", err)
		}
		if page == nil || !c.sleep(time.Since(started)) {
			return
		}
	}
}

// resolveBatch turns the committed ones of writes into votes. It commits the others
// only while all members vote: the missing votes may be those of a member that is
// down, and reproposing everything that it holds could rewrite a whole outage.
func (c *Coordinator) resolveBatch(writes []record.KeyVersion) error {
	if len(writes) == 0 {
		return nil
	}
	q := &query{values: make([]Value, len(writes))}
	if err := c.runQuery(q, record.GetKeys(writes)); err != nil {
		return err
	}
	var uncommitted []*Value
	for index := range q.values {
		if value := &q.values[index]; value.certainty == register.NeedsWriteBack && c.isIdle(value.Version) {
			uncommitted = append(uncommitted, value)
		}
	}
	var err error
	if c.getVoters() == c.configuration.Members {
		err = c.writeBackAll(c.lifetime, uncommitted)
	}
	var committed []record.KeyVersion
	for index := range q.values {
		if value := &q.values[index]; value.certainty == register.Committed && value.Version == writes[index].Version {
			committed = append(committed, writes[index])
		}
	}
	if len(committed) == 0 {
		return err
	}
	return errors.Join(err, c.cluster.Local.SetTentative(c.lifetime, committed, false))
}

// isIdle reports whether version is old enough that no operation is likely to be working
// on its key. Each member waits one pass longer than the one before it, starting at the
// version's writer, so that they do not deny each other's reproposals.
func (c *Coordinator) isIdle(version record.Version) bool {
	size := c.cluster.Size()
	rank := (c.cluster.Self - version.Member()%size + size) % size
	return version.Time <= c.passClocks[minIdlePasses+rank]
}
