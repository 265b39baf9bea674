package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"plenum/internal/testcluster"
	"plenum/test/history"
)

// impair returns a member, which counts as unhealthy for the rest of the episode.
func (f *injector) impair(index int) *member {
	f.members[index].isImpaired = true
	return f.members[index]
}

func (f *injector) impairAll() {
	for index := range f.members {
		f.impair(index)
	}
}

// drawMember impairs and returns a member in scope.
func (f *injector) drawMember() *member { return f.impair(f.scope[f.random.IntN(len(f.scope))]) }

// drawMembers impairs between one and all but one members in scope, and returns their indexes.
func (f *injector) drawMembers() (indexes []int) {
	count := 1 + f.random.IntN(min(len(f.scope), len(f.members)-1))
	for _, position := range f.random.Perm(len(f.scope))[:count] {
		indexes = append(indexes, f.impair(f.scope[position]).Member)
	}
	return indexes
}

func (f *injector) getOtherMembers(indexes []int) []int {
	return f.selectMembers(func(m *member) bool { return !slices.Contains(indexes, m.Member) })
}

// checkRefusalOfMinority calls checkRefusal if group, which hears from no one else, is a minority.
func (f *injector) checkRefusalOfMinority(group []int) {
	if len(group) < f.getMajority() {
		f.checkRefusal(group)
	}
}

func (f *injector) drawBrokenLink() testcluster.Link {
	return []testcluster.Link{{Cut: true}, {Loss: 1}}[f.random.IntN(2)]
}

func (f *injector) partitionNodes() {
	indexes, link, isOneWay := f.drawMembers(), f.drawBrokenLink(), f.random.IntN(2) == 0
	f.addNote("FAULT partition %v, one way %t, silent %t", indexes, isOneWay, !link.Cut)
	for _, index := range indexes {
		for _, other := range f.getOtherMembers(indexes) {
			f.cluster.SetLink(index, other, link)
			if !isOneWay {
				f.cluster.SetLink(other, index, link)
			}
		}
	}
	// A call needs both directions, so neither side can count the other.
	f.checkRefusalOfMinority(indexes)
	f.checkRefusalOfMinority(f.getOtherMembers(indexes))
}

func (f *injector) cutRandomLinks() {
	var links [][2]int
	for range len(f.members) * len(f.members) / 4 {
		from, to := f.drawMember().Member, f.drawMember().Member
		f.cluster.SetLink(from, to, f.drawBrokenLink())
		links = append(links, [2]int{from, to})
	}
	f.addNote("FAULT cut links %v", links)
}

func (f *injector) degradeLinks() {
	link := f.baseLink
	link.Loss, link.Duplication = 0.3*f.random.Float64(), 0.3*f.random.Float64()
	link.Jitter = f.drawDuration(5*time.Millisecond, time.Second)
	f.addNote("FAULT all links %+v", link)
	f.impairAll()
	f.cluster.SetAllLinks(link)
}

// dropWrites lets queries pass and keeps records from some members, which leaves
// writes on a bare majority or on a minority.
func (f *injector) dropWrites() { f.dropWritesTo(f.drawMembers()) }

// dropWritesTo returns the function that ends the fault early.
func (f *injector) dropWritesTo(indexes []int) (end func()) {
	f.addNote("FAULT drop writes to and pulls by %v", indexes)
	rules := []*testcluster.Rule{
		f.cluster.Drop(testcluster.Requests("Apply").To(indexes...)),
		f.cluster.Drop(testcluster.Requests("Fetch").From(indexes...)),
	}
	f.delayed = append(f.delayed, rules...)
	return func() {
		for _, rule := range rules {
			rule.Disable()
		}
	}
}

// dropSomeWrites keeps each record from each member by chance, and restarts members
// meanwhile. Reads and conditional writes then meet votes and promises that are divided.
func (f *injector) dropSomeWrites() {
	probability := 0.2 + 0.4*f.random.Float64()
	f.addNote("FAULT drop each write with probability %.2f", probability)
	f.impairAll()
	isDropped := func(*testcluster.Message) bool { return rand.Float64() < probability }
	f.delayed = append(f.delayed, f.cluster.Drop(testcluster.Requests("Apply").And(isDropped)))
	for range f.random.IntN(8) {
		f.sleepBetween(20*time.Millisecond, 600*time.Millisecond)
		f.drawMember().Kill()
		f.startNodes()
	}
}

// delayMessages holds one kind of message, often until tombstones that did not
// exist yet have been purged.
func (f *injector) delayMessages() {
	methods := []string{
		"Apply", "Apply", "Apply", "Propose", "Fetch", "Query", "Confirm", "Purge", "GetStatus", "Summarize",
		"WriteBlob", "MergeGossip",
	}
	method, isReply, indexes := methods[f.random.IntN(len(methods))], f.random.IntN(2) == 0, f.drawMembers()
	filter := testcluster.Requests(method)
	if isReply {
		filter = testcluster.Replies(method)
	}
	f.addNote("FAULT hold %s calls to %v, replies %t", method, indexes, isReply)
	f.delayed = append(f.delayed, f.cluster.Hold(filter.To(indexes...)))
}

// pauseNode also delays the requests of clients, most of which give up meanwhile.
func (f *injector) pauseNode() {
	m := f.drawMember()
	f.addNote("FAULT pause node %d", m.Member)
	m.isPaused = true
	m.Pause()
}

func (f *injector) killNodes() {
	indexes := f.drawMembers()
	f.addNote("FAULT kill %v", indexes)
	for _, index := range indexes {
		f.members[index].Kill()
	}
	f.checkRefusalOfMinority(f.getOtherMembers(indexes))
}

func (f *injector) cutPower() { f.cutPowerOf(f.drawMembers()) }

func (f *injector) cutAllPower() { f.cutPowerOf(f.scope) }

func (f *injector) cutPowerOf(indexes []int) {
	percent := []int{0, 0, 50, 90}[f.random.IntN(4)]
	f.addNote("FAULT power loss on %v, %d%% of unsynced blocks survive", indexes, percent)
	for _, index := range indexes {
		f.impair(index).LosePowerDuringWriteBack(percent)
	}
}

func (f *injector) failSync() {
	m := f.drawMember()
	f.addNote("FAULT fail the next sync of node %d", m.Member)
	m.hasFailingSync = true
	m.FailNextSync()
}

func (f *injector) stopRepair() {
	f.addNote("FAULT stop background repair")
	for _, m := range f.members {
		// Stopping waits for file operations, and those wait for the end of the limit.
		if m.hasDescriptorLimit {
			m.repairStops.Go(m.StopRepair)
		} else {
			m.StopRepair()
		}
	}
}

// jumpClock changes any node's clock, sometimes only briefly. That impairs no node.
func (f *injector) jumpClock() {
	m := f.members[f.random.IntN(len(f.members))]
	offset := f.drawDuration(100*time.Millisecond, 48*time.Hour) * time.Duration(2*f.random.IntN(2)-1)
	f.addNote("FAULT clock offset of node %d is %v", m.Member, offset)
	m.SetClockOffset(offset)
	if f.random.IntN(2) == 0 {
		f.sleepBetween(10*time.Millisecond, time.Second)
		f.addNote("FAULT end: correct the clock of node %d", m.Member)
		m.SetClockOffset(0)
	}
}

func (f *injector) fillDisks() {
	for _, index := range f.drawMembers() {
		f.fillDisk(f.members[index])
	}
}

// fillDisk leaves less than the store's reserve, or nothing. It does so once per
// episode, because no store can free space that is taken from it at once.
func (f *injector) fillDisk(m *member) {
	freeBytes := []int64{0, 64 << 10, diskBytes / 64, diskBytes / 64}[f.random.IntN(4)]
	if !m.isDiskFilled {
		f.addNote("FAULT leave %d bytes free on node %d", freeBytes, m.Member)
		m.isImpaired, m.isDiskFilled = true, true
		m.FillDisk(freeBytes)
	}
}

func (f *injector) limitDescriptors() {
	indexes, freeCount := f.drawMembers(), f.random.IntN(3)
	f.addNote("FAULT leave %d free descriptors on %v", freeCount, indexes)
	for _, index := range indexes {
		if f.members[index].IsRunning() {
			f.members[index].hasDescriptorLimit = true
			f.members[index].LimitDescriptors(freeCount)
		}
	}
}

// selectMemberForDataLoss returns a member that may lose data within the fault model.
func (f *injector) selectMemberForDataLoss() *member {
	for _, m := range f.members {
		m.hasLostData = m.hasLostData && (!m.IsVoting() || m.GetStatus().DamagedCount > 0)
	}
	affected := f.selectMembers(func(m *member) bool { return m.hasLostData || m.corruption != corruption{} })
	if len(affected) < len(f.members)/2 {
		return f.drawMember()
	}
	return f.impair(affected[f.random.IntN(len(affected))])
}

// restartAfterDiskChange starts m at once, with or without its witness.
func (f *injector) restartAfterDiskChange(m *member, c corruption) {
	m.hasLostData, m.corruption, m.isPaused = true, c, false
	if f.random.IntN(2) == 0 {
		f.addNote("FAULT node %d loses its witness", m.Member)
		m.LosePower()
	}
	m.Start()
	f.detectUndecidableWrites()
}

func (f *injector) wipeDisk() {
	m := f.selectMemberForDataLoss()
	f.addNote("FAULT wipe node %d", m.Member)
	m.WipeDisk()
	m.FreeDisk()
	f.restartAfterDiskChange(m, corruption{})
}

func (f *injector) restoreDisk(m *member, backup diskCopy) {
	m.RestoreDisk(backup.disk)
	m.FreeDisk()
	f.restartAfterDiskChange(m, backup.corruption)
}

func (f *injector) rollBackDisk() {
	m := f.selectMemberForDataLoss()
	if len(m.copies) > 0 {
		index := f.random.IntN(len(m.copies))
		f.addNote("FAULT restore node %d from copy %d of %d", m.Member, index+1, len(m.copies))
		f.restoreDisk(m, m.copies[index])
	}
}

// isolateLaggards combines faults that rarely coincide by chance. A minority
// misses some writes, one holder of those loses them, and these nodes, which are
// a majority, are cut off from the remaining holders.
func (f *injector) isolateLaggards() {
	m := f.selectMemberForDataLoss()
	f.impairAll()
	laggards := slices.DeleteFunc(f.random.Perm(len(f.members)), func(index int) bool { return index == m.Member })
	laggards = laggards[:len(f.members)/2]
	backup, deliverWrites := diskCopy{m.CopyDisk(), m.corruption}, f.dropWritesTo(laggards)
	f.sleepBetween(500*time.Millisecond, 2*time.Second)

	f.addNote("FAULT roll back node %d and partition it with %v", m.Member, laggards)
	f.cluster.Partition(append(laggards, m.Member)...)
	deliverWrites()
	f.restoreDisk(m, backup)
	f.sleepBetween(100*time.Millisecond, 2*time.Second)
	ctx, cancel := context.WithTimeout(f.t.Context(), 200*time.Millisecond)
	defer cancel()
	f.recorder.List(ctx, history.Operation{Endpoint: laggards[0]}, "", 1000)
}

// isolateFailedWrites is another such combination. Writes reach only one node, whose
// clock is fast, and fail. That node is then cut off while the others, some of them
// restarted, take later writes.
func (f *injector) isolateFailedWrites() {
	m := f.drawMember()
	f.impairAll()
	offset := f.drawDuration(time.Second, time.Hour)
	f.addNote("FAULT clock offset of node %d is %v", m.Member, offset)
	m.SetClockOffset(offset)
	others := f.getOtherMembers([]int{m.Member})
	deliverWrites := f.dropWritesTo(others)
	f.sleepBetween(100*time.Millisecond, time.Second)
	// The later write has no successor that would conceal the outcome.
	target := history.Target{Endpoint: m.Member, Key: fmt.Sprintf("failed/%d", f.random.Uint32())}
	f.recorder.Put(f.t.Context(), target, 1000)

	restarted := others[:f.random.IntN(len(others)+1)]
	f.addNote("FAULT partition node %d, and restart %v", m.Member, restarted)
	f.cluster.Partition(m.Member)
	deliverWrites()
	for _, index := range restarted {
		f.members[index].Kill()
	}
	f.startNodes()
	f.sleepBetween(10*time.Millisecond, time.Second)
	target.Endpoint = others[f.random.IntN(len(others))]
	f.recorder.Delete(f.t.Context(), target)
}

func (f *injector) corruptBodies() {
	m := f.selectMemberForDataLoss()
	count := m.CorruptContent(history.GetBodyMarker(f.random.Uint64()))
	f.addNote("FAULT corrupt %d bodies on node %d", count, m.Member)
	m.hasCorruptBodies = m.hasCorruptBodies || count > 0
}

// corruptIndex flips single bits under a running node, or many while it is down.
func (f *injector) corruptIndex() {
	m := f.selectMemberForDataLoss()
	if f.random.IntN(2) == 0 {
		// The number of tables must not change the faults that follow.
		count := m.CorruptIndexTables(rand.New(rand.NewPCG(f.random.Uint64(), 0)))
		f.addNote("FAULT flip a bit in %d index tables of node %d", count, m.Member)
		m.hasCorruptIndex = m.hasCorruptIndex || count > 0
		return
	}
	m.Kill()
	m.FreeDisk() // A rebuild writes a second index.
	f.addNote("FAULT corrupt %d index files of node %d", m.CorruptIndex(), m.Member)
	f.restartAfterDiskChange(m, corruption{hasCorruptBodies: m.hasCorruptBodies})
}
