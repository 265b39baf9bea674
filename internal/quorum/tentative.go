package quorum

import (
	"errors"
	"slices"
	"time"

	"plenum/internal/record"
	"plenum/internal/register"
	"plenum/internal/replica"
	"plenum/internal/scheduler"
)

const (
	tentativeInterval  = 500 * time.Millisecond
	tentativeBatchSize = maxDisputedKeys
	minIdlePasses      = 2
	// otherProposerTimeout is the time without progress after which a member takes over another's reproposals.
	otherProposerTimeout = time.Second
)

// resolveTentative makes one pass over this member's tentative records. Each of them
// costs reads of its key a wider round, and keeps its slot from matching a peer's.
func (c *Coordinator) resolveTentative() {
	status, err := c.cluster.Local.GetStatus(c.members.Lifetime, &replica.StatusRequest{})
	if err != nil || status.TentativeCount == 0 {
		return
	}
	// The bound ends the pass, so that it returns to records that it could not resolve.
	versions := record.VersionRange{End: record.Version{Time: status.Clock + 1}}
	for versions.Start != versions.End && c.IsReady() {
		started, reproposalCount := time.Now(), c.counters.reproposals.Load()
		request := &replica.ScanRequest{Range: versions, Limit: tentativeBatchSize, OnlyTentative: true}
		page, err := c.cluster.Local.Scan(c.members.Lifetime, request)
		if err == nil {
			versions.Start, err = page.End, c.resolveBatch(page.Keys)
		}
		if err != nil {
			c.logger.Debug("tentative records remain", "error", err)
		}
		wait, pause := c.waitForOtherProposers, time.Since(started)
		if errors.Is(err, errBatchDenied) {
			pause += otherProposerTimeout
		} else if c.counters.reproposals.Load() != reproposalCount {
			wait = c.members.Sleep // This member may still be storing its own batch.
		}
		if page == nil || !wait(pause) {
			return
		}
	}
}

// waitForOtherProposers sleeps for pause, and then for as long as the batches of others resolve this member's
// tentative records. All members have them in the same order, and would deny each other. It returns false after Close.
func (c *Coordinator) waitForOtherProposers(pause time.Duration) bool {
	for count := c.getTentativeCount(); c.members.Sleep(pause); pause = max(pause, otherProposerTimeout) {
		previousCount := count
		if count = c.getTentativeCount(); count+tentativeBatchSize/2 > previousCount {
			return true
		}
	}
	return false
}

func (c *Coordinator) getTentativeCount() uint64 {
	status, err := c.cluster.Local.GetStatus(c.members.Lifetime, &replica.StatusRequest{OmitReport: true})
	if err != nil {
		return 0
	}
	return status.TentativeCount
}

// sampleClock is apart from resolveTentative, whose passes can take hours.
func (c *Coordinator) sampleClock() {
	clock := c.cluster.Local.GetHeader().Clock
	for index := range c.passClocks {
		clock = c.passClocks[index].Swap(clock)
	}
}

// RecentWriteAge is the age of the sample that GetRecentWriteThreshold returns.
const RecentWriteAge = 5 * time.Second

// GetRecentWriteThreshold returns a time that the version of every write from the last RecentWriteAge exceeds, if its writer
// has received this member's clock. It counts samples instead of wall time, so a pause of this process does not age a write.
func (c *Coordinator) GetRecentWriteThreshold() uint64 {
	return c.passClocks[RecentWriteAge/tentativeInterval].Load()
}

// resolveBatch turns the committed ones of writes into votes, and commits the others if they are idle.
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
	err := c.commitIdleValues(uncommitted)
	var committed []record.KeyVersion
	for index := range q.values {
		if value := &q.values[index]; value.certainty == register.Committed && value.Version == writes[index].Version {
			committed = append(committed, writes[index])
		}
	}
	if len(committed) == 0 {
		return err
	}
	return errors.Join(err, c.cluster.Local.SetTentative(c.members.Lifetime, committed, false))
}

// commitIdleValues commits live records only while all members vote: the missing votes may be those of
// a member that is down, which would have to copy the body of each reproposal again.
func (c *Coordinator) commitIdleValues(values []*Value) error {
	if c.cluster.GetConfiguration().NewVoters&^c.members.GetVoters() != 0 {
		values = slices.DeleteFunc(values, (*Value).IsLive)
	}
	if len(values) >= c.minReproposalBatchSize {
		if err := c.GetScheduler().Wait(c.members.Lifetime, scheduler.ClassCatchUp, scheduler.Cost{Records: len(values)}); err != nil {
			return err
		}
	}
	values, err := c.reproposeIdleValues(c.members.Lifetime, values)
	if err != nil {
		return err
	}
	return c.writeBackAll(c.members.Lifetime, values)
}

// isIdle reports whether version is old enough that no operation is likely to be working
// on its key. Each member waits one interval longer than the one before it, starting at the
// version's writer, so that they do not deny each other's reproposals.
func (c *Coordinator) isIdle(version record.Version) bool {
	rank := c.cluster.GetConfiguration().Members.GetRank(c.cluster.Self, version.Member())
	return version.Time <= c.passClocks[minIdlePasses+rank].Load()
}
