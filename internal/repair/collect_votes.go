package repair

import (
	"context"
	"fmt"
	"slices"

	"plenum/internal/cluster"
	"plenum/internal/pull"
	"plenum/internal/record"
	"plenum/internal/replica"
)

// batchVotes is the result of the first step of a collection.
type batchVotes struct {
	configuration cluster.Configuration
	// unanimous has the tombstones for which each member has voted, under its element of incarnations.
	unanimous    []record.KeyVersion
	incarnations record.Incarnations
	// currentCount counts the tombstones of the batch that this member still holds.
	currentCount int
	// withPending has those of unanimous with pending history records, which were read after origin.
	withPending []record.Record
	origin      replica.Origin
}

// visitCurrent visits the local entries of those tombstones that have not been replaced or purged.
func (c *collector) visitCurrent(tombstones []record.KeyVersion, visit func(*replica.LocalEntry)) error {
	return c.local.LookupAll(record.GetKeys(tombstones), func(index int, entry *replica.LocalEntry) {
		if entry.Version == tombstones[index].Version {
			visit(entry)
		}
	})
}

// queryVotes returns nil unless all members report a vote for each current one of tombstones.
// That is the usual case, and they answer it from their slot tables, without a lookup or a commit.
func (c *collector) queryVotes(ctx context.Context, configuration cluster.Configuration, tombstones []record.KeyVersion) *batchVotes {
	request := &replica.QueryRequest{
		Background: true, Keys: make([]record.KeyVersion, 0, len(tombstones)), SlotDigests: make([]uint64, 0, len(tombstones)),
	}
	areLocalVotes := true // This member's own slot digest would pass any entry as a vote.
	votes := &batchVotes{configuration: configuration, origin: c.cluster.CaptureOrigin()}
	err := c.visitCurrent(tombstones, func(entry *replica.LocalEntry) {
		votes.addPending(&entry.Entry)
		request.Keys, request.SlotDigests = append(request.Keys, entry.KeyVersion()), append(request.SlotDigests, entry.SlotDigest)
		areLocalVotes = areLocalVotes && entry.IsVote()
	})
	if err != nil || !areLocalVotes {
		return nil
	}
	replies, err := pull.CallAllMembers(ctx, c.puller, configuration, replica.Replica.Query, request)
	if err != nil {
		return nil
	}
	votes.unanimous, votes.currentCount = request.Keys, len(request.Keys)
	for member := range configuration.Members.All() {
		if len(replies[member].Differences) > 0 {
			return nil
		}
		votes.incarnations[member] = replies[member].Incarnation
	}
	return votes
}

// requestVotes sends the current ones of tombstones to all members.
func (c *collector) requestVotes(ctx context.Context, configuration cluster.Configuration, tombstones []record.KeyVersion) (*batchVotes, error) {
	origin := c.cluster.CaptureOrigin()
	items := make([]replica.Item, 0, len(tombstones))
	err := c.visitCurrent(tombstones, func(entry *replica.LocalEntry) {
		items = append(items, replica.Item{Entry: replica.Entry{Record: entry.Record, Confirmed: entry.Confirmed, Provisional: entry.Provisional}})
	})
	if err != nil {
		return nil, err
	}
	applied, err := c.applyTombstones(ctx, configuration, origin, items)
	if err != nil {
		return nil, fmt.Errorf("apply: %w", err)
	}
	votes, members := &batchVotes{configuration: configuration, currentCount: len(items), origin: origin}, slices.Collect(configuration.Members.All())
	for _, member := range members {
		votes.incarnations[member] = applied[member].Incarnation
	}
	for index := range items {
		if !slices.ContainsFunc(members, func(member int) bool { return applied[member].Results[index].Outcome != replica.Stored }) {
			votes.unanimous = append(votes.unanimous, items[index].KeyVersion())
			votes.addPending(&items[index].Entry)
		}
	}
	return votes, nil
}

// applyTombstones asks all members for their votes. Those that have promised a higher
// version are asked again with the proof that the others have given.
func (c *collector) applyTombstones(
	ctx context.Context, configuration cluster.Configuration, origin replica.Origin, tombstones []replica.Item,
) ([record.MaxMembers]*replica.ApplyReply, error) {
	request := &replica.ApplyRequest{Origin: origin, Background: true, Items: tombstones}
	applied, err := pull.CallAllMembers(ctx, c.puller, configuration, replica.Replica.Apply, request)
	if err != nil {
		return applied, err
	}
	isRepeated := false
	proven := &replica.ApplyRequest{Origin: origin, Background: true, Items: slices.Clone(tombstones)}
	for index := range tombstones {
		var votes cluster.Set
		for member := range configuration.Members.All() {
			if applied[member].Results[index].Outcome == replica.Stored {
				votes.Add(member)
			}
		}
		proven.Items[index].Committed = configuration.IsMajority(votes)
		isRepeated = isRepeated || configuration.IsMajority(votes) && votes != configuration.Members
	}
	if !isRepeated {
		return applied, nil
	}
	return pull.CallAllMembers(ctx, c.puller, configuration, replica.Replica.Apply, proven)
}
