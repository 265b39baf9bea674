package repair

import (
	"context"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"plenum/internal/cluster"
	"plenum/internal/pull"
	"plenum/internal/record"
)

// Collection needs the vote of every member. It also waits for a catch-up that restores the copies of objects, but not for a member
// that is merely slower than a mass delete: the first step sends that the tombstones which it lacks, and each step waits for it.

const (
	// minOutage exceeds a restart, and the timeout of a status call to a slow member.
	minOutage = 30 * time.Second
	// A catch-up belongs to an outage if it starts within maxCatchUpPause of its end, or of such a catch-up.
	maxCatchUpPause = 2 * startTime
)

// outageTracker finds the members that are returning from an outage. They may lack objects whatever their object count.
type outageTracker struct {
	absentSince, returningAt [record.MaxMembers]time.Time
	// returning is a cluster.Set that any goroutine may read.
	returning atomic.Uint64
}

func (t *outageTracker) observe(absent, catchingUp cluster.Set) {
	var returning cluster.Set
	for member := range record.MaxMembers {
		if !absent.Contains(member) {
			t.absentSince[member] = time.Time{}
		} else if t.absentSince[member].IsZero() {
			t.absentSince[member] = time.Now()
		}
		wasReturning := time.Since(t.returningAt[member]) < maxCatchUpPause
		if absent.Contains(member) && time.Since(t.absentSince[member]) >= minOutage || wasReturning && (absent|catchingUp).Contains(member) {
			t.returningAt[member] = time.Now()
		}
		if time.Since(t.returningAt[member]) < maxCatchUpPause {
			returning.Add(member)
		}
	}
	t.returning.Store(uint64(returning))
}

func (c *collector) selectAbsent() cluster.Set {
	absent := cluster.NewSet(c.puller.SelectPeers(func(peer pull.Peer) bool { return !peer.IsVoter() })...)
	if !c.isVoting() {
		absent.Add(c.cluster.Self)
	}
	return absent
}

func (c *collector) selectCatchingUp() cluster.Set {
	catchingUp := cluster.NewSet(c.puller.SelectPeers(func(peer pull.Peer) bool { return peer.IsVoter() && !peer.IsDonor() })...)
	if c.isCatchingUp() {
		catchingUp.Add(c.cluster.Self)
	}
	return catchingUp
}

// selectWithFewerObjects returns those of catchingUp that have fewer objects than each other member.
func (c *collector) selectWithFewerObjects(catchingUp cluster.Set) (selected cluster.Set) {
	members := c.puller.GetPeers()
	members[c.cluster.Self].Status, _ = c.getLocalStatus(context.Background()) // A store never fails this call.
	currentObjectCount := uint64(math.MaxUint64)
	for member, state := range members {
		if state.IsReachable() && !catchingUp.Contains(member) {
			currentObjectCount = min(currentObjectCount, state.Status.ObjectCount)
		}
	}
	for member := range catchingUp.All() {
		if members[member].IsReachable() && members[member].Status.ObjectCount < currentObjectCount {
			selected.Add(member)
		}
	}
	return selected
}

// findBlocker returns why no collection may start now, or "".
func (c *collector) findBlocker() string {
	blocking := c.selectAbsent()
	if catchingUp := c.selectCatchingUp(); catchingUp != 0 {
		blocking |= catchingUp&cluster.Set(c.outages.returning.Load()) | c.selectWithFewerObjects(catchingUp)
	}
	if blocking == 0 {
		return ""
	}
	return fmt.Sprintf("Tombstones are kept until all members vote and have caught up. Waiting for %s.", c.joinNames(blocking))
}

func (c *collector) setBlocker(blocker string) {
	c.tracker.update(func(state *trackedState) { state.collectionBlocker = blocker })
}
