package keyindex

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store/schema"
	"plenum/internal/wire"
)

// scopeUsage is the live objects of one scope, or a difference of those.
type scopeUsage struct{ objectCount, bytes int64 }

func (u *scopeUsage) Code(c *wire.Codec) {
	wire.Int(c, &u.objectCount)
	wire.Int(c, &u.bytes)
}

// ScopeSums has a usage for each scope. None is zero.
type ScopeSums map[string]scopeUsage

// add adds usage with sign 1, or subtracts it with sign -1. The map retains scope.
func (sums ScopeSums) add(scope string, usage scopeUsage, sign int64) {
	sum := sums[scope]
	sum.objectCount += sign * usage.objectCount
	sum.bytes += sign * usage.bytes
	if sum == (scopeUsage{}) {
		delete(sums, scope)
	} else {
		sums[scope] = sum
	}
}

// addEntry counts the state of key with sign 1, or takes it back with sign -1.
func (sums ScopeSums) addEntry(key string, f *schema.Summary, sign int64) {
	if f.Version.IsZero() || f.Tombstone {
		return
	}
	switch scope, _, _ := strings.Cut(key[1:], "/"); key[0] {
	case record.ObjectKeySpace:
		if sums.add(scope, scopeUsage{1, f.Size}, sign); f.IsPromoted {
			sums.add(scope+replica.HistoryScopeSuffix, scopeUsage{1, f.Size}, -sign)
		}
	case record.HistoryKeySpace:
		sums.add(scope+replica.HistoryScopeSuffix, scopeUsage{1, f.Size}, sign)
	}
}

// scopeTable is the content of scopeSpace.
type scopeTable struct {
	// mutex guards sums, which only writes change.
	mutex sync.Mutex
	sums  ScopeSums
	// changes has what the current write changes.
	changes ScopeSums
}

// writeScopes adds differences to the stored usage, and clears them.
func (u *update) writeScopes(differences ScopeSums) {
	t := &u.index.scopes
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for scope, difference := range differences {
		t.sums.add(strings.Clone(scope), difference, 1)
		if usage, found := t.sums[scope]; found {
			u.set(appendRecordKey(u.key, scopeSpace, scope), &usage)
		} else {
			u.write(-1, appendRecordKey(u.key, scopeSpace, scope), nil)
		}
	}
	clear(differences)
}

func (r Reader) readScopes() (ScopeSums, error) {
	sums := ScopeSums{}
	return sums, r.scanSpace(scopeSpace, func(key, value []byte) error {
		var usage scopeUsage
		err := r.decode(value, &usage)
		sums[string(key)] = usage
		return err
	})
}

// ListScopes returns the usage of each scope with a live object, in the order of the scopes.
// It reads only memory, and returns nothing unless isCounted.
func (x *Index) ListScopes() (scopes []replica.ScopeUsage, isCounted bool) {
	if !x.GetOverview().AreScopesCounted {
		return nil, false
	}
	x.scopes.mutex.Lock()
	defer x.scopes.mutex.Unlock()
	for _, scope := range slices.Sorted(maps.Keys(x.scopes.sums)) {
		usage := x.scopes.sums[scope]
		scopes = append(scopes, replica.ScopeUsage{Scope: scope, ObjectCount: usage.objectCount, Bytes: usage.bytes})
	}
	return scopes, true
}

// CountScopes scans all objects, and returns what the stored usage lacks: the objects from
// before an upgrade from format 1. Later writes do not change that result.
func (x *Index) CountScopes(ctx context.Context, recordProgress func()) (ScopeSums, error) {
	view := x.TakeSnapshot()
	defer view.Release()
	stored, err := view.readScopes()
	if err != nil {
		return nil, err
	}
	missing := ScopeSums{}
	for scope, usage := range stored {
		missing.add(scope, usage, -1)
	}
	count := func(e *schema.Entry) error {
		missing.addEntry(e.Key, new(e.GetSummary()), 1)
		recordProgress()
		return ctx.Err()
	}
	if err := view.ScanEntries(string(record.HistoryKeySpace), count); err != nil {
		return nil, err
	}
	return missing, view.ScanEntries(string(record.ObjectKeySpace), count)
}

// CompleteScopes adds the result of CountScopes, and sets Overview.AreScopesCounted. It is a write.
func (x *Index) CompleteScopes(missing ScopeSums) error {
	u := x.beginUpdate()
	u.writeScopes(missing)
	u.AreScopesCounted = true
	return x.writeBatch(u.batch, &u.Overview)
}
