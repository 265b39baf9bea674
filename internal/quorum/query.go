package quorum

import (
	"sync"

	"plenum/internal/record"
	"plenum/internal/replica"
)

// maxSharedKeys is the size above which a query gets a round of its own, so that
// its lookups do not delay tile reads.
const maxSharedKeys = 16

// query is one caller's question to a majority.
type query struct {
	// values holds the local state of each key, and receives the winners.
	values []Value
	// The first writeKeyCount values need only their highest version.
	writeKeyCount int
	available     bool
	// localIncarnation is that of the local vote, or 0 if there is none.
	localIncarnation uint64

	// The round sets these and then signals done.
	indexes []int // Of each key in the round's request.
	// floor is the highest version time of the write keys, or clock floor.
	floor uint64
	err   error
	done  sync.WaitGroup
}

// runQuery looks up keys locally and on enough peers. It takes no context,
// because the round writes to q.values until it ends, within queryTimeout.
func (c *Coordinator) runQuery(q *query, keys []string) error {
	c.lookUpLocally(q, keys)
	q.done.Add(1)
	if len(keys) > maxSharedKeys {
		c.runRound([]*query{q})
	} else if err := c.queries.add(q); err != nil {
		return err
	}
	q.done.Wait()
	return q.err
}

func (c *Coordinator) lookUpLocally(q *query, keys []string) {
	header := c.cluster.Local.GetHeader()
	voting := header.Voting
	for index, key := range keys {
		q.values[index] = Value{}
		voting = voting && c.cluster.Local.Lookup(key, &q.values[index].LocalEntry) == nil
	}
	if voting {
		q.localIncarnation = header.Incarnation
	}
	for index, key := range keys {
		if !voting {
			q.values[index].LocalEntry = replica.LocalEntry{}
		}
		q.values[index].Key = key
	}
}

// buildRequest returns the request for queries, with each key and local version
// once, and sets their indexes.
func buildRequest(queries []*query) *replica.QueryRequest {
	keyCount := 0
	for _, q := range queries {
		keyCount += len(q.values)
	}
	request := &replica.QueryRequest{Keys: make([]record.KeyVersion, 0, keyCount), SlotDigests: make([]uint64, 0, keyCount)}
	indexByKey := make(map[record.KeyVersion]int, keyCount)
	indexes := make([]int, keyCount)
	for _, q := range queries {
		q.indexes, indexes = indexes[:len(q.values)], indexes[len(q.values):]
		for position := range q.values {
			key := q.values[position].KeyVersion()
			index, found := indexByKey[key]
			if !found {
				index = len(request.Keys)
				indexByKey[key] = index
				request.Keys = append(request.Keys, key)
				request.SlotDigests = append(request.SlotDigests, q.values[position].SlotDigest)
			}
			q.indexes[position] = index
		}
	}
	return request
}
