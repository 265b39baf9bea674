package quorum

import (
	"context"
	"time"

	"plenum/internal/record"
	"plenum/internal/register"
	"plenum/internal/replica"
)

// FinalWrite is the last write of a key without promises, on which concurrent callers must agree.
//
// A member cannot deny such a write its vote, so the check of Paxos follows the commit. A writer proposes a version, then
// reads the key, and writes the final record that it finds, or else its own. If a majority has seen no higher proposal
// after a version is committed, every writer of a higher one reads later, and so writes the same content.
type FinalWrite struct {
	// Record has no version, body or blobs.
	Record record.Record
	// IsFinal reports whether a live record is one that a FinalWrite has stored. A tombstone always is final.
	IsFinal func(current *record.Record) bool
	// WasRead means that a read has returned Record, so the first attempt only checks that.
	WasRead bool
	// IsDisconnected, unless nil, reports whether the client has disconnected.
	IsDisconnected func() bool
}

// CommitFinal returns the final record of the key, whose content no other call replaces. That is absent if the key is.
func (c *Coordinator) CommitFinal(ctx context.Context, write FinalWrite) (*record.Record, error) {
	o := &operation{pendingCommit: &pendingCommit{IsDisconnected: write.IsDisconnected}, deadline: time.Now().Add(operationTimeout)}
	o.begin(c)
	// A proposal fails the checks of all rivals, so it is as rare among the retries as a prepare.
	for shouldWrite := !write.WasRead; ; shouldWrite = o.Proposal.Mode == replica.ModePrepare {
		started := time.Now()
		current, err := c.readOrWriteFinal(ctx, &write, shouldWrite)
		if err != nil || current.Version.IsZero() {
			return current, err
		}
		if current.Tombstone || write.IsFinal(current) {
			if isHighest, err := c.isHighestProposal(ctx, current.KeyVersion()); isHighest || err != nil {
				return current, err
			}
		}
		if err := o.backOff(ctx, time.Since(started)); err != nil {
			return nil, err
		}
	}
}

// readOrWriteFinal returns a committed record of the key. With shouldWrite, that is final and has a new version, unless it is absent.
func (c *Coordinator) readOrWriteFinal(ctx context.Context, final *FinalWrite, shouldWrite bool) (_ *record.Record, err error) {
	keys, values := []string{final.Record.Key}, make([]Value, 1)
	var write *Write
	if shouldWrite {
		if write, err = c.BeginWrite(ctx, keys, nil); err != nil {
			return nil, err
		}
		write.IsDisconnected = final.IsDisconnected
	}
	// A read within the proposal's query would not follow a second proposal.
	if _, err := c.Read(ctx, ConsistencyQuorum, keys, values); err != nil {
		return nil, err
	}
	current := &values[0].Record
	if !shouldWrite || current.Version.IsZero() {
		return current, nil
	}
	items := []replica.Item{{Entry: replica.Entry{Record: final.Record}}}
	if current.Tombstone || final.IsFinal(current) {
		items[0].Tombstone, items[0].Metadata = current.Tombstone, current.Metadata
	}
	return &items[0].Record, write.Commit(ctx, nil, items)
}

// isHighestProposal reports whether a majority has seen no version above that of committed.
func (c *Coordinator) isHighestProposal(ctx context.Context, committed record.KeyVersion) (bool, error) {
	check := register.Operation{Proposal: replica.Proposal{Mode: replica.ModePropose, Version: committed.Version}}
	value, err := beginUnfenced(func() (*Value, error) {
		var query pendingCommit
		query.begin(c)
		values, err := query.queryKeys(ctx, []string{committed.Key}, check.Proposal)
		return &values[0], err
	})
	return err == nil && check.Decide(value.getObservation()).Step == register.Send, err
}
