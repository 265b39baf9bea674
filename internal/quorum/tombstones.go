package quorum

import (
	"context"
	"time"

	"plenum/internal/cluster"
	"plenum/internal/members"
	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/scheduler"
)

const (
	hideInterval = time.Second
	// maxVerifiedLiveKeys ends the page of a member that has missed the deletes.
	maxVerifiedLiveKeys = 32
)

// hideTombstones removes this member's committed tombstones from its listings. Unlike their
// collection, that needs only a majority.
func (c *Coordinator) hideTombstones() {
	if !c.members.IsVoting(c.cluster.Self) || !c.IsReady() {
		return
	}
	if err := c.cluster.Local.HideTombstones(c.members.Lifetime, c.findUncommitted); err != nil {
		c.logger.Debug("tombstones remain in listings", "error", err)
	}
}

// findUncommitted is a replica.TombstoneVerifier. While a majority holds the same run, it
// transfers only digests.
func (c *Coordinator) findUncommitted(tombstones []replica.Entry) (uncommitted []string, err error) {
	cost := scheduler.Cost{Records: 1 + len(tombstones)/replica.VerifiedPerRecord}
	if err := c.GetScheduler().Wait(c.members.Lifetime, scheduler.ClassCollection, cost); err != nil {
		return nil, err
	}
	first, last := tombstones[0].Key, tombstones[len(tombstones)-1].Key
	request := &replica.ListRequest{
		Prefix: first[:1], Start: first, VerifiedEnd: last + "\x00", Limit: maxVerifiedLiveKeys, Known: new(record.Digest),
	}
	for index := range tombstones {
		*request.Known = request.Known.Add(record.HashRecord(tombstones[index].Key, tombstones[index].Version))
	}
	// This member is asked like any other, so that its votes count under their incarnation.
	p := members.NewPoll(c.members.Lifetime, c.members, c.cluster.GetConfiguration().Members, members.TransferTimeout,
		func(ctx context.Context, target replica.Replica) (*replica.ListReply, error) {
			return target.List(ctx, request)
		})
	defer p.Cancel()
	if !p.Collect(p.IsMajority, members.MaxHedgeDelay) {
		return nil, p.ExplainFailure(p.Voters)
	}
	if uncommitted = selectUncommitted(p, tombstones); len(uncommitted) > 0 {
		p.AskAll()
		for timer := time.After(availableTimeout); len(uncommitted) > 0 && p.IsOpen() && p.Receive(timer); {
			uncommitted = selectUncommitted(p, tombstones)
		}
	}
	return uncommitted, nil
}

// selectUncommitted returns the keys of the tombstones that lack a majority of votes in the pages of p.
func selectUncommitted(p *members.Poll[*replica.ListReply], tombstones []replica.Entry) (keys []string) {
	var positions [record.MaxMembers]int
	for index := range tombstones {
		tombstone := &tombstones[index]
		var votes cluster.Set
		for member := range p.Voters.All() {
			page, position := p.Responses[member].Entries, &positions[member]
			for *position < len(page) && page[*position].Key < tombstone.Key {
				*position++
			}
			if p.Responses[member].Omitted ||
				*position < len(page) && page[*position].KeyVersion() == tombstone.KeyVersion() && page[*position].IsVote() {
				votes.Add(member)
			}
		}
		if !tombstone.Confirmed && !p.IsMajority(votes) {
			keys = append(keys, tombstone.Key)
		}
	}
	return keys
}
