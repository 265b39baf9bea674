package pull

import (
	"context"
	"slices"

	"plenum/internal/cluster"
	"plenum/internal/record"
	"plenum/internal/replica"
)

// minRangeProofItems is the batch size from which a proof compares one range digest
// before it looks up keys.
const minRangeProofItems = 64

// proveItems sets Committed on each item that this member could otherwise store only
// as tentative, if enough voters hold it as votes. source is the donor's reply
// with those items. Without a proof the record is still stored, so no error is returned.
func (s *Session) proveItems(ctx context.Context, items []replica.Item, source *replica.FetchReply) {
	puller := s.puller
	unproven := make([]*replica.Item, 0, len(items))
	for index := range items {
		if item := &items[index]; !item.Confirmed && puller.target.NeedsProof(item.KeyVersion()) {
			unproven = append(unproven, item)
		}
	}
	if len(unproven) == 0 {
		return
	}
	configuration, isRecovering := puller.cluster.GetConfiguration(), !puller.isVoting()
	p := &proof{Puller: puller, configuration: configuration, votes: make([]cluster.Set, len(unproven)), summary: summarizeFetch(source)}
	// With an even member count, a voter could itself complete the cover that lets the provers forget the write.
	p.isQuorum = func(votes cluster.Set) bool {
		return configuration.IsMajority(votes) || isRecovering && configuration.IsCover(votes)
	}
	p.getWrite = func(index int) record.KeyVersion { return unproven[index].KeyVersion() }
	for index, item := range unproven {
		if item.IsVote() {
			p.votes[index].Add(s.Member)
		}
	}
	p.countReply(s.Member, &source.Header)

	// Each donor's batches start at another voter, which spreads the queries.
	candidates := puller.SelectPeers(Peer.IsVoter)
	position := slices.Index(candidates, s.Member)
	candidates = puller.SortSlowLast(slices.Concat(candidates[position+1:], candidates[:max(position, 0)]))
	firstCount := 0
	for firstCount < len(candidates) && !configuration.IsMajority(cluster.NewSet(candidates[:firstCount]...)|cluster.NewSet(s.Member)) {
		firstCount++
	}
	others := cluster.NewSet(candidates[firstCount:]...)
	abandoned := p.askVoters(ctx, cluster.NewSet(candidates[:firstCount]...), func(voters cluster.Set) bool {
		return p.isQuorum(voters | others)
	})
	p.askVoters(ctx, others|abandoned, p.isQuorum)
	for index, item := range unproven {
		item.Committed = p.isProven(index)
	}
}

// summarizeFetch returns the summary of the range that a fetch has covered, or nil if
// it was by key or is small.
func summarizeFetch(reply *replica.FetchReply) *replica.Summary {
	if reply.End.IsZero() || len(reply.Items) < minRangeProofItems || !reply.Items[0].Version.Less(reply.End) {
		return nil
	}
	summary := &replica.Summary{Range: record.VersionRange{Start: reply.Items[0].Version, End: reply.End}}
	for index := range reply.Items {
		summary.Digest = summary.Digest.Add(record.HashRecord(reply.Items[index].Key, reply.Items[index].Version))
	}
	return summary
}

// proof collects the votes for some writes.
type proof struct {
	*Puller
	configuration cluster.Configuration
	// isQuorum reports whether those votes prove a write.
	isQuorum func(votes cluster.Set) bool
	replies  cluster.Replies
	getWrite func(index int) record.KeyVersion
	// votes has the members that hold each write as a vote.
	votes []cluster.Set
	// summary, unless nil, is the donor's digest of a range with all writes.
	summary *replica.Summary
}

func (p *proof) countReply(member int, header *replica.Header) {
	if header.CountsIn(p.configuration) {
		p.replies.AddVoter(member, header.Incarnation)
	}
	p.replies.Observe(new(p.target.GetHeader().Incarnations))
}

func (p *proof) isProven(index int) bool { return p.isQuorum(p.votes[index] & p.replies.Voters) }

// askVoters asks members about the writes that are not proven yet, as CallUntilEnough does.
// isEnough also gets the voters that have answered before.
func (p *proof) askVoters(ctx context.Context, members cluster.Set, isEnough func(cluster.Set) bool) (abandoned cluster.Set) {
	var indexes []int
	for index := range p.votes {
		if !p.isProven(index) {
			indexes = append(slices.Grow(indexes, len(p.votes)-index), index)
		}
	}
	if len(indexes) == 0 {
		return 0
	}
	replies, errs, abandoned := CallUntilEnough(ctx, p.Puller, members,
		func(succeeded cluster.Set) bool { return isEnough(succeeded | p.replies.Voters) },
		func(ctx context.Context, member int) (*replica.QueryReply, error) {
			return p.askVoter(ctx, member, indexes)
		})
	for member := range members.All() {
		if errs[member] != nil {
			continue
		}
		p.countReply(member, &replies[member].Header)
		for _, index := range indexes {
			p.votes[index].Add(member)
		}
		for _, difference := range replies[member].Differences {
			p.votes[indexes[difference.Index]].Remove(member)
		}
	}
	return abandoned
}

// askVoter returns member's reply to a query for the writes at indexes. An equal digest stands for one with no
// differences, and costs a short scan instead of a lookup for each key.
func (p *proof) askVoter(ctx context.Context, member int, indexes []int) (*replica.QueryReply, error) {
	if p.summary != nil && len(indexes) >= minRangeProofItems {
		summarize := &replica.SummarizeRequest{Ranges: []record.VersionRange{p.summary.Range}}
		reply, err := Call(ctx, p.Puller, member, replica.Replica.Summarize, summarize)
		if err != nil {
			return nil, err
		}
		if slices.Equal(reply.Summaries, []replica.Summary{*p.summary}) {
			return &replica.QueryReply{Header: reply.Header}, nil
		}
	}
	request := &replica.QueryRequest{Background: true, Keys: make([]record.KeyVersion, len(indexes))}
	for position, index := range indexes {
		request.Keys[position] = p.getWrite(index)
	}
	return Call(ctx, p.Puller, member, replica.Replica.Query, request)
}
