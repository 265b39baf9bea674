package store

import (
	"context"
	"fmt"
	"sync"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store/keyindex"
	"plenum/internal/store/schema"
)

// maxPredecessorBytes holds the records that a second of conditional writes replaces, at the highest rates.
const maxPredecessorBytes = 16 << 20

// predecessorTable has, for keys whose record is provisional, the last entry that was not. It is volatile, may lack any
// key, and does not keep bodies from being reclaimed.
type predecessorTable struct {
	mutex     sync.Mutex
	entries   map[string]*schema.Entry
	byteCount int64
}

func getPredecessorSize(e *schema.Entry) int64 {
	const overheadBytes = 256
	return overheadBytes + e.GetRecordSize() + int64(len(e.Location.Inline))
}

// observeChange precedes the publication of next, which replaces base.
func (p *predecessorTable) observeChange(base, next *schema.Entry) {
	if base.Provisional == next.Provisional {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.remove(next.Key)
	if !next.Provisional {
		return
	}
	for key := range p.entries {
		if p.byteCount < maxPredecessorBytes {
			break
		}
		p.remove(key)
	}
	if p.entries == nil {
		p.entries = map[string]*schema.Entry{}
	}
	// An entry of the same commit group aliases the buffer of its request.
	predecessor := keyindex.CloneEntry(base)
	p.entries[predecessor.Key] = &predecessor
	p.byteCount += getPredecessorSize(base)
}

func (p *predecessorTable) remove(key string) {
	if entry := p.entries[key]; entry != nil {
		delete(p.entries, key)
		p.byteCount -= getPredecessorSize(entry)
	}
}

func (p *predecessorTable) get(key string) *schema.Entry {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.entries[key]
}

// LookupNonProvisional implements replica.LocalProposer.
func (s *Store) LookupNonProvisional(key string, result *replica.LocalEntry) error {
	if err := s.Lookup(key, result); err != nil || !result.Provisional {
		return err
	}
	predecessor := s.predecessors.get(key)
	if predecessor == nil {
		return fmt.Errorf("the predecessor of the provisional version %s of key %q: %w", result.Version, key, replica.ErrGone)
	}
	*result = replica.LocalEntry(*predecessor)
	return nil
}

// ListProvisional implements replica.LocalProposer.
func (s *Store) ListProvisional(versions record.VersionRange, limit int) ([]record.KeyVersion, record.Version, error) {
	if err := s.acquireReference(); err != nil {
		return nil, record.Version{}, err
	}
	defer s.releaseReference()
	view := s.index.TakeSnapshot()
	defer view.Release()
	return view.ListProvisional(versions, limit)
}

// ClearProvisional implements replica.LocalProposer.
func (s *Store) ClearProvisional(ctx context.Context, writes []record.KeyVersion) error {
	return s.updateKeys(ctx, writes, nil, func(t *transaction, index int, current *schema.Entry) {
		if current.Provisional && current.Version == writes[index].Version {
			next := *current
			next.Provisional = false
			s.predecessors.observeChange(current, &next)
			t.put(current, next)
		}
	})
}
