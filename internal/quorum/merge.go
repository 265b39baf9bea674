package quorum

import (
	"plenum/internal/cluster"
	"plenum/internal/record"
	"plenum/internal/register"
	"plenum/internal/replica"
)

// maxDisputedKeys bounds the keys that one listing step reads one by one.
const maxDisputedKeys = 1024

// step is the verified stretch of a listing that one round of pages yields.
type step struct {
	// records are live. Several may share a common prefix.
	records []*record.Record
	// next is the smallest key not covered, or "" at the end of the listing.
	next string
	// inOutdatedGroup means that some replica held the last key live, although
	// it is deleted.
	inOutdatedGroup bool
	possiblyStale   bool
}

// merger combines the pages of several members.
type merger struct {
	request       *replica.ListRequest
	pages         [record.MaxMembers][]replica.Entry
	voters        cluster.Set
	configuration cluster.Configuration
	// last, unless empty, is the last key that every page covers.
	last string
}

// candidate is a key that is live on some page, or disputed.
type candidate struct {
	// winner is nil if the key is disputed, and a quorum read must decide.
	winner *record.Record
	// newestLive is nil if no page has the key live.
	newestLive *record.Record
}

func (m *merger) cutAfter(key string) {
	if m.last == "" || key < m.last {
		m.last = key
	}
}

// merge walks the pages in key order. A page that lacks a key votes "absent".
// That is wrong where the page skipped the rest of a group, but resolve then
// either has the group's prefix already or stops before the key.
func (m *merger) merge() (candidates []candidate, disputedKeys []string) {
	absent := &replica.Entry{}
	for {
		key := ""
		for member := range m.voters.All() {
			if page := m.pages[member]; len(page) > 0 && (key == "" || page[0].Key < key) {
				key = page[0].Key
			}
		}
		if key == "" || m.last != "" && key > m.last {
			return candidates, disputedKeys
		}
		var entries register.Entries
		var next candidate
		for member := range m.voters.All() {
			entries[member] = absent
			if page := m.pages[member]; len(page) > 0 && page[0].Key == key {
				entry := &page[0]
				entries[member], m.pages[member] = entry, page[1:]
				if entry.IsLive() && (next.newestLive == nil || next.newestLive.Version.Less(entry.Version)) {
					next.newestLive = &entry.Record
				}
			}
		}
		t := entries.Count(m.voters, m.configuration)
		if t.Certainty == register.Committed || !m.configuration.IsMajority(m.voters) {
			next.winner = &t.Winner.Record
		} else {
			disputedKeys = append(disputedKeys, key)
		}
		if len(disputedKeys) == maxDisputedKeys {
			m.cutAfter(key)
		}
		if next.winner == nil || next.newestLive != nil {
			candidates = append(candidates, next)
		}
	}
}

// resolve builds the step from candidates and the values of the disputed keys.
func (m *merger) resolve(candidates []candidate, values []Value) *step {
	result := &step{records: make([]*record.Record, 0, len(candidates))}
	if m.last != "" {
		result.next = m.last + "\x00"
	}
	livePrefix := ""
	for _, next := range candidates {
		winner := next.winner
		if winner == nil {
			winner, values = &values[0].Record, values[1:]
		}
		// A write that a guarded member stored may still gain a majority.
		if m.request.Guard != nil && next.newestLive != nil && winner.Version.Less(next.newestLive.Version) {
			winner = next.newestLive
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
