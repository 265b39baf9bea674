package keyindex

import (
	"bytes"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// A writer's new keys fall between two stored ones. If one table of a level spans that gap, each table of new keys is merged with
// it. So such a merge ends its output at the bounds of the new keys, and Pebble moves the next tables into the gap without rewriting them.

// maxSpanningTables is the most tables of the lower level that a compaction of a writer's new keys overlaps. One of scattered keys has more.
const maxSpanningTables = 2

// tableBounds has the keys at which the output of the running compactions ends.
type tableBounds struct {
	mutex sync.Mutex
	byJob map[int][2][]byte
}

func (b *tableBounds) beginCompaction(info pebble.CompactionInfo) {
	if len(info.Input) != 2 || info.Input[0].Level == 0 {
		return
	}
	upper, lowerCount := info.Input[0].Tables, len(info.Input[1].Tables)
	if len(upper) == 0 || lowerCount == 0 || lowerCount > maxSpanningTables {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.byJob == nil {
		b.byJob = map[int][2][]byte{}
	}
	b.byJob[info.JobID] = [2][]byte{upper[0].Smallest.UserKey, append(bytes.Clone(upper[len(upper)-1].Largest.UserKey), 0)}
}

func (b *tableBounds) endCompaction(info pebble.CompactionInfo) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	delete(b.byJob, info.JobID)
}

// findTableSpan ends a table at the next bound. Pebble does not say for which compaction it asks, so a concurrent one may end a table there too.
//
// It also separates the key spaces that are ordered by key from those that are ordered by version. The compactions of the two can then run at the same time.
func (b *tableBounds) findTableSpan(startKey []byte) (policy pebble.SpanPolicy, endKey []byte, _ error) {
	if startKey[0] < tentativeSpace {
		endKey = []byte{tentativeSpace}
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, keys := range b.byJob {
		for _, key := range keys {
			if bytes.Compare(key, startKey) > 0 && (endKey == nil || bytes.Compare(key, endKey) < 0) {
				endKey = key
			}
		}
	}
	return policy, endKey, nil
}
