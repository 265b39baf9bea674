package quorum

import (
	"iter"
	"slices"

	"plenum/internal/cluster"
	"plenum/internal/record"
	"plenum/internal/register"
	"plenum/internal/replica"
)

const (
	// maxDisputedKeys bounds the keys of one read of a listing step.
	maxDisputedKeys = 1024
	// A record counts as one more key for each disputedBytesPerKey of content, which may be a dozen parts.
	disputedBytesPerKey = 64 << 20
)

// step is the verified stretch of a listing that one round of pages yields.
type step struct {
	// records are live, except as in ListOptions.IncludesPending. Several may share a common prefix.
	records []*record.Record
	// next is the smallest key not covered, or "" at the end of the listing.
	next string
	// inOutdatedGroup means that some replica held the last key live, although
	// it is deleted.
	inOutdatedGroup bool
	possiblyStale   bool
}

// pageSet has one reply from each of voters.
type pageSet struct {
	voters cluster.Set
	pages  [record.MaxMembers]*replica.ListReply
}

// withoutLocalState returns entries as a peer with an equal digest holds them.
func withoutLocalState(entries []replica.Entry) []replica.Entry {
	if !slices.ContainsFunc(entries, func(entry replica.Entry) bool { return !entry.IsVote() }) {
		return entries
	}
	copied := make([]replica.Entry, len(entries))
	for index := range entries {
		copied[index] = replica.Entry{Record: entries[index].Record, Provisional: entries[index].Provisional}
	}
	return copied
}

// findLastKey returns the last key that every page covers, or "" if none is truncated.
func (s *pageSet) findLastKey() (last string) {
	for member := range s.voters.All() {
		if page := s.pages[member]; page.Truncated {
			if key := page.Entries[len(page.Entries)-1].Key; last == "" || key < last {
				last = key
			}
		}
	}
	return last
}

// walkKeys yields each key up to findLastKey with its entries, which the next iteration replaces.
// A page that lacks a key votes "absent". That is wrong where the page skipped the rest of a
// group, but resolve then either has the group's prefix already or stops before the key.
func (s *pageSet) walkKeys() iter.Seq2[string, *register.Entries] {
	return func(yield func(string, *register.Entries) bool) {
		var remaining [record.MaxMembers][]replica.Entry
		for member := range s.voters.All() {
			remaining[member] = s.pages[member].Entries
		}
		var entries register.Entries
		for absent, last := new(replica.Entry), s.findLastKey(); ; {
			key := ""
			for member := range s.voters.All() {
				if page := remaining[member]; len(page) > 0 && (key == "" || page[0].Key < key) {
					key = page[0].Key
				}
			}
			if key == "" || last != "" && key > last {
				return
			}
			for member := range s.voters.All() {
				entries[member] = absent
				if page := remaining[member]; len(page) > 0 && page[0].Key == key {
					entries[member], remaining[member] = &page[0], page[1:]
				}
			}
			if !yield(key, &entries) {
				return
			}
		}
	}
}

// selectClosest keeps no more voters than a majority needs, and returns s. It repeatedly drops the voter that
// differs most from the others, whose page may be the one that hides the differences of the next.
func (s *pageSet) selectClosest(configuration cluster.Configuration) *pageSet {
	for {
		spares := slices.DeleteFunc(slices.Collect(s.voters.All()), func(member int) bool { return !configuration.IsMajority(s.voters &^ cluster.NewSet(member)) })
		if len(spares) == 0 {
			return s
		}
		var differences [record.MaxMembers]int
		for _, entries := range s.walkKeys() {
			for member := range s.voters.All() {
				for other := range s.voters.All() {
					if entries[member].Version != entries[other].Version || !entries[member].IsVote() {
						differences[member]++
					}
				}
			}
		}
		s.voters.Remove(slices.MaxFunc(spares, func(a, b int) int { return differences[a] - differences[b] }))
	}
}

// merger combines the pages of several members.
type merger struct {
	*pageSet
	request    *replica.ListRequest
	candidates []candidate
	// isMajority describes the voters.
	isMajority bool
	// disputed are the candidates that a quorum read must decide.
	disputed []*candidate
}

// candidate is a key that is live on some page, or disputed.
type candidate struct {
	key string
	// winner is nil while the key is disputed.
	winner *record.Record
	// newestLive is nil if no page has the key live.
	newestLive *record.Record
}

// setWinner prefers the record of a page, which has no long list of blobs.
func (c *candidate) setWinner(winner record.Record) {
	if c.winner = &winner; c.newestLive != nil && c.newestLive.Version == winner.Version {
		c.winner = c.newestLive
	}
}

func newMerger(request *replica.ListRequest, pages *pageSet, configuration cluster.Configuration) *merger {
	m := &merger{isMajority: configuration.IsMajority(pages.voters), pageSet: pages, request: request}
	if pages.voters != 0 {
		m.candidates = make([]candidate, 0, len(pages.pages[pages.voters.First()].Entries))
	}
	for key, entries := range pages.walkKeys() {
		next := candidate{key: key}
		for member := range m.voters.All() {
			if entry := entries[member]; entry.IsLive() && (next.newestLive == nil || next.newestLive.Version.Less(entry.Version)) {
				next.newestLive = &entry.Record
			}
		}
		// Without a majority the newest entry wins, unless it is provisional or an absent one may stand for a hidden tombstone.
		t := entries.Count(m.voters, configuration)
		if t.Certainty == register.Committed || !configuration.IsMajority(m.voters) && !t.Winner.Provisional && (!t.HasAbsentEntry || !t.Winner.IsLive()) {
			next.winner = &t.Winner.Record
		}
		if next.winner == nil || next.newestLive != nil || m.isListedTombstone(next.winner) {
			m.candidates = append(m.candidates, next)
		}
	}
	for index := range m.candidates {
		if m.candidates[index].winner == nil {
			m.disputed = append(m.disputed, &m.candidates[index])
		}
	}
	return m
}

func (m *merger) isListedTombstone(winner *record.Record) bool {
	return m.request.IncludesTombstones && winner.Tombstone && len(winner.GetPending()) > 0
}

// splitDisputed returns as many of disputed as one read may hold in memory, and the others.
func splitDisputed(disputed []*candidate) (batch, rest []*candidate) {
	count := 0
	for weight := int64(0); count < len(disputed) && weight < maxDisputedKeys; count++ {
		if weight++; disputed[count].newestLive != nil {
			weight += disputed[count].newestLive.Size / disputedBytesPerKey
		}
	}
	return disputed[:count], disputed[count:]
}

// resolve builds the step, once every candidate has a winner.
func (m *merger) resolve() *step {
	result := &step{records: make([]*record.Record, 0, len(m.candidates))}
	if last := m.findLastKey(); last != "" {
		result.next = last + "\x00"
	}
	livePrefix := ""
	for _, next := range m.candidates {
		winner := next.winner
		// A write that a guarded member stored may still gain a majority.
		if m.request.Guard != nil && next.newestLive != nil && winner.Version.Less(next.newestLive.Version) {
			winner = next.newestLive
		}
		if m.isListedTombstone(winner) {
			result.records = append(result.records, winner)
		}
		if winner.IsLive() {
			result.records, livePrefix = append(result.records, winner), m.request.GetCommonPrefix(winner.Key)
			result.inOutdatedGroup = false
		} else if next.newestLive != nil {
			key := next.newestLive.Key
			result.inOutdatedGroup = true
			if prefix := m.request.GetCommonPrefix(key); prefix != "" && prefix != livePrefix {
				result.next = key + "\x00"
				break
			}
		}
	}
	return result
}
