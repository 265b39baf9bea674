package quorum

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"plenum/internal/cluster"
	"plenum/internal/members"
	"plenum/internal/record"
	"plenum/internal/replica"
)

// maxSharedKeys is the size above which a query gets a round of its own, so that
// its lookups do not delay tile reads.
const maxSharedKeys = 16

// errDeferred means that a majority answered a query, but not all of its proposals.
var errDeferred = errors.New("a proposal must wait for a commit")

// query is one caller's question to a majority.
type query struct {
	// values holds the local state of each key, and receives the winners.
	values []Value
	// proposals belong to the first values, and are fenced by origin.
	proposals []replica.Proposal
	origin    replica.Origin
	available bool
	// needsOwnRound means that a reply with these keys has exceeded replica.MaxMessageSize, or that origin is another
	// member's, whose epochs cannot be compared with those of this one.
	needsOwnRound bool

	// localIncarnation is the incarnation under which this member has voted, or 0 if it has not.
	localIncarnation uint64
	localOutcome     replica.ProposalOutcome
	localStanding    cluster.Standing

	// The round sets these and then signals done.
	indexes       []int // Of each key in the round's request.
	firstProposal int   // Its index in the round's request.
	err           error
	done          sync.WaitGroup
}

// runQuery looks up keys locally and on enough peers. It takes no context,
// because the round writes to q.values until it ends, within its timeout.
func (c *Coordinator) runQuery(q *query, keys []string) error {
	err := c.runQueryOnce(q, keys)
	switch {
	case !errors.Is(err, replica.ErrTooLarge):
		return err
	case q.isShared(): // The records of other queries may be the cause.
		return c.runQuery(q.selectKeys(0, len(keys)), keys)
	case len(keys) == 1:
		return fmt.Errorf("%w: the record of key %q exceeds the size of a message", ErrNoQuorum, keys[0])
	}
	middle := len(keys) / 2
	if err := c.runQuery(q.selectKeys(0, middle), keys[:middle]); err != nil {
		return err
	}
	return c.runQuery(q.selectKeys(middle, len(keys)), keys[middle:])
}

// selectKeys returns a query with a round of its own for the keys of q with an index in [start, end).
func (q *query) selectKeys(start, end int) *query {
	return &query{
		values: q.values[start:end], proposals: q.proposals[min(start, len(q.proposals)):min(end, len(q.proposals))],
		origin: q.origin, available: q.available, needsOwnRound: true,
	}
}

// isShared reports whether q shares its round with other queries.
func (q *query) isShared() bool { return len(q.values) <= maxSharedKeys && !q.needsOwnRound }

func (c *Coordinator) runQueryOnce(q *query, keys []string) error {
	if len(q.proposals) > maxSharedKeys && q.proposals[0].Mode == replica.ModePrepare {
		// One of so many prepares usually has to wait, and they would delay tile reads on the lane of queries.
		if c.lookUpKeys(keys, q.values) != nil {
			q.clearLocalState(keys)
		}
		return c.runWaitingQuery(q)
	}
	hasBypassedDisk := errors.Is(c.voteLocally(q, keys), errDiskSlow)
	rounds := c.queries
	if q.localIncarnation == 0 {
		q.clearLocalState(keys)
		rounds = c.remoteQueries
	}
	if hasBypassedDisk {
		defer c.members.IndexGuard.ObserveBypass(time.Now())
		for index := range keys {
			q.values[index].HasBypassedDisk = true
		}
	}
	q.done.Add(1)
	if q.isShared() {
		rounds.Add(q)
	} else {
		c.runRound([]*query{q})
	}
	q.done.Wait()
	if errors.Is(q.err, errDeferred) {
		// Shared rounds never wait for a disk, because tile reads are in them.
		return c.runWaitingQuery(q)
	}
	return q.err
}

func (c *Coordinator) runWaitingQuery(q *query) error {
	q.withdrawLocalVote()
	q.done.Add(1)
	c.runWaitingRound(q)
	return q.err
}

// voteLocally sets the local state of q, or returns why this member has no vote.
func (c *Coordinator) voteLocally(q *query, keys []string) error {
	local := c.cluster.Local
	header := local.GetHeader()
	if !header.Voting {
		return replica.ErrNotVoting
	}
	for index, proposal := range q.proposals {
		q.localOutcome = max(q.localOutcome, local.RecordProposal(keys[index], proposal))
	}
	if err := c.lookUpKeys(keys, q.values); err != nil {
		return err
	}
	// The fence is read last, so it covers each purge that a lookup saw.
	if len(q.proposals) > 0 && local.IsFenced(q.origin) {
		q.localOutcome = replica.ProposalDeferred
	}
	q.localIncarnation, q.localStanding = header.Incarnation, header.Standing
	return nil
}

// withdrawLocalVote keeps the local entries, so that members that vote for the same ones need not send them.
func (q *query) withdrawLocalVote() {
	q.localIncarnation, q.localOutcome, q.err = 0, replica.ProposalAccepted, nil
	for index := range q.values {
		// This member is asked too, and its own digest would pass any entry as a vote.
		if value := &q.values[index]; !value.IsVote() {
			value.SlotDigest = 0
		}
	}
}

func (q *query) clearLocalState(keys []string) {
	q.localIncarnation, q.localOutcome, q.err = 0, replica.ProposalAccepted, nil
	for index, key := range keys {
		q.values[index] = Value{}
		q.values[index].Key = key
	}
}

// needsRecord reports whether the caller needs the winner of the key at position,
// and not only its highest version.
func (q *query) needsRecord(position int) bool {
	return position >= len(q.proposals) || q.proposals[position].Mode != replica.ModePropose
}

var keyIndexMaps = sync.Pool{New: func() any { return map[record.KeyVersion]int{} }}

// buildRequest returns the request for queries, with each key and local version
// once, and sets their indexes.
func buildRequest(queries []*query) *replica.QueryRequest {
	keyCount := 0
	for _, q := range queries {
		keyCount += len(q.values)
	}
	request := &replica.QueryRequest{Keys: make([]record.KeyVersion, 0, keyCount), SlotDigests: make([]uint64, 0, keyCount)}
	indexByKey := keyIndexMaps.Get().(map[record.KeyVersion]int)
	if keyCount <= members.MaxBatchSize { // Clearing a map costs as much as its highest size.
		defer keyIndexMaps.Put(indexByKey)
		defer clear(indexByKey)
	}
	indexes := make([]int, keyCount)
	for _, q := range queries {
		q.indexes, indexes = indexes[:len(q.values)], indexes[len(q.values):]
		for position := range q.values {
			key := q.values[position].KeyVersion()
			if !q.isShared() && !q.needsRecord(position) {
				key.Version = record.MaxVersion
			}
			index, found := indexByKey[key]
			if !found {
				index = len(request.Keys)
				if keyCount <= members.MaxBatchSize || len(queries) > 1 { // One large query rarely repeats a key.
					indexByKey[key] = index
				}
				request.Keys = append(request.Keys, key)
				request.SlotDigests = append(request.SlotDigests, q.values[position].SlotDigest)
			}
			q.indexes[position] = index
		}
		addProposals(request, q)
	}
	return request
}

// addProposals gives request the lowest origin of its queries. If that is fenced, each
// of them finds out in a round of its own whether it is the cause.
func addProposals(request *replica.QueryRequest, q *query) {
	q.firstProposal = len(request.Proposals)
	if len(q.proposals) > 0 && (q.firstProposal == 0 || q.origin.Epoch.Less(request.Origin.Epoch)) {
		request.Origin = q.origin
	}
	for position, proposal := range q.proposals {
		request.Proposals = append(request.Proposals, replica.KeyProposal{Index: q.indexes[position], Proposal: proposal})
	}
}
