package quorum

import (
	"context"
	"slices"
	"time"

	"plenum/internal/cluster"
	"plenum/internal/members"
	"plenum/internal/register"
	"plenum/internal/replica"
)

// writeBackHedgeDelay is how long a read waits for a write-back before it also asks a majority that may not need one.
const writeBackHedgeDelay = 250 * time.Millisecond

// commitOrQueryOthers is commitValues for all values of a read. The few holders of an uncommitted write may answer queries
// although their body disks hang. If the write-back is late, committed records from the other members are as good an answer.
func (c *Coordinator) commitOrQueryOthers(ctx context.Context, keys []string, values []Value, options readOptions) error {
	var holders cluster.Set
	for index := range values {
		if value := &values[index]; value.certainty == register.NeedsWriteBack && value.BodySize()+int64(len(value.Blobs)) > 0 {
			holders |= value.Holders
		}
	}
	configuration := c.cluster.GetConfiguration()
	others := configuration.Members &^ holders
	if holders == 0 || !configuration.IsMajority(others) {
		return c.commitValues(ctx, values, options)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers, ownKeys := make(chan []Value, 1), slices.Clone(keys) // The query can outlast this call.
	hedge := time.AfterFunc(writeBackHedgeDelay, func() {
		if committed := c.queryCommitted(ownKeys, others); committed != nil {
			answers <- committed
			cancel()
		}
	})
	defer hedge.Stop()
	err := c.commitValues(ctx, values, options)
	if err != nil && len(answers) > 0 {
		copy(values, <-answers)
		return nil
	}
	return err
}

// queryCommitted returns the values of keys if candidates have a majority of votes for each of them, and otherwise nil.
func (c *Coordinator) queryCommitted(keys []string, candidates cluster.Set) []Value {
	q := &query{values: make([]Value, len(keys)), needsOwnRound: true}
	q.clearLocalState(keys)
	q.done.Add(1)
	c.newRound([]*query{q}, candidates, members.QueryTimeout, replica.Replica.Propose).queryAllMembers()
	if q.err != nil || slices.ContainsFunc(q.values, func(value Value) bool { return value.certainty != register.Committed }) {
		return nil
	}
	return q.values
}
