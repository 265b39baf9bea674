package simulation

import (
	"fmt"
	"time"

	"plenum/test/history"
)

// listOverMinorityTombstone leaves an object on a bare majority, and its tombstone on one of those. That
// member and those that lack the object then answer a listing, and the others a read.
func (f *injector) listOverMinorityTombstone() {
	f.impairAll()
	order := f.random.Perm(len(f.members))
	holder, laggards, others := order[0], order[1:f.getMajority()], order[f.getMajority():]
	target := history.Target{Endpoint: holder, Key: fmt.Sprintf("minority/%d", f.random.Uint32())}
	deliverToLaggards := f.dropWritesTo(laggards)
	f.recorder.Put(f.t.Context(), target, 1000)
	deliverToOthers := f.dropWritesTo(others)
	f.recorder.Delete(f.t.Context(), target)
	f.sleepBetween(time.Second, 3*time.Second)

	f.addNote("FAULT partition %v, and then node %d", others, holder)
	f.cluster.Partition(others...)
	deliverToLaggards()
	deliverToOthers()
	f.recorder.List(f.t.Context(), history.Operation{Endpoint: holder, Key: target.Key}, "", 1000)
	f.cluster.SetAllLinks(f.baseLink)
	f.cluster.Partition(holder)
	f.recorder.Read(f.t.Context(), history.Operation{Kind: history.KindGet, Endpoint: others[0], Key: target.Key})
}
