package simulation

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"plenum/internal/testcluster"
)

// drawDuration returns a log-uniform duration between low and high.
func drawDuration(random *rand.Rand, low, high time.Duration) time.Duration {
	return time.Duration(float64(low) * math.Pow(float64(high)/float64(low), random.Float64()))
}

// diskCopy is a backup of a node's disk.
type diskCopy struct {
	disk      testcluster.Disk
	corrupted bool
}

// injector applies faults in episodes. Any number of nodes may be down, paused
// or cut off, but at most a minority has lost or corrupted data at a time, since
// no promise covers more.
type injector struct {
	*run
	random   *rand.Rand
	baseLink testcluster.Link
	// lostData is set by a wipe or rollback until the node votes again. corrupted
	// stays set until the disk is replaced, because corruption can stay undetected.
	lostData, corrupted []bool
	copies              [][]diskCopy
	// These rules may hold messages until a later episode: delayed those between
	// nodes, and delayedLocally a node's calls to its own store.
	delayed, delayedLocally []*testcluster.Rule
}

func newInjector(r *run, random *rand.Rand) *injector {
	size := len(r.cluster.Nodes)
	f := &injector{
		run: r, random: random,
		lostData: make([]bool, size), corrupted: make([]bool, size), copies: make([][]diskCopy, size),
		baseLink: testcluster.Link{
			Delay: 100 * time.Microsecond, Jitter: drawDuration(random, 200*time.Microsecond, 30*time.Millisecond),
			Duplication: 0.05 * random.Float64(), DuplicateDelay: drawDuration(random, time.Second, 10*time.Second),
		},
	}
	r.cluster.SetAllLinks(f.baseLink)
	return f
}

// runEpisode applies a few overlapping faults and then ends them.
func (f *injector) runEpisode() {
	for member, node := range f.cluster.Nodes {
		if f.random.IntN(3) == 0 {
			f.copies[member] = append(f.copies[member], diskCopy{node.CopyDisk(), f.corrupted[member]})
		}
	}
	faults := []func(){
		f.partitionNodes, f.partitionNodes, f.cutRandomLinks, f.degradeLinks, f.dropWrites, f.dropWrites, f.delayMessages,
		f.pauseNode, f.killNodes, f.cutPower, f.cutAllPower, f.failSync, f.stopRepair, f.jumpClock,
		f.wipeDisk, f.rollBackDisk, f.rollBackDisk, f.corruptBodies, f.startNodes, f.isolateLaggards, f.isolateLaggards,
	}
	for range 1 + f.random.IntN(4) {
		faults[f.random.IntN(len(faults))]()
		time.Sleep(drawDuration(f.random, 20*time.Millisecond, 3*time.Second))
	}
	if f.random.IntN(2) == 0 {
		f.startNodes()
		time.Sleep(drawDuration(f.random, 20*time.Millisecond, 2*time.Second))
	}
	f.endFaults()
	time.Sleep(drawDuration(f.random, 200*time.Millisecond, 5*time.Second))
	if f.random.IntN(2) == 0 {
		f.releaseMessages(&f.delayed)
		f.releaseMessages(&f.delayedLocally)
	}
}

func (f *injector) endFaults() {
	f.addNote("FAULT end: heal the network, resume and start all nodes")
	f.cluster.SetAllLinks(f.baseLink)
	for _, rule := range slices.Concat(f.delayed, f.delayedLocally) {
		rule.Disable()
	}
	for _, node := range f.cluster.Nodes {
		node.Resume()
		node.StartRepair()
	}
	f.startNodes()
}

// endAllFaults delivers the held messages only after every tombstone has been
// purged, when nothing but the epoch check keeps old records out.
func (f *injector) endAllFaults() {
	for _, node := range f.cluster.Nodes {
		node.SetDiskHook(nil)
	}
	f.endFaults()
	// A local call has no timeout, so holding one is a disk stall, not a delay.
	f.releaseMessages(&f.delayedLocally)
	f.cluster.WaitUntilCollected()
	f.releaseMessages(&f.delayed)
	f.cluster.SetAllLinks(testcluster.Link{Delay: time.Millisecond})
	time.Sleep(time.Second)
}

func (f *injector) releaseMessages(rules *[]*testcluster.Rule) {
	for _, rule := range *rules {
		f.addNote("FAULT end: release a rule that selected %d messages", len(rule.GetMessages()))
		rule.Release()
	}
	*rules = nil
}

// startNodes does a supervisor's work: it restarts what has exited or failed.
func (f *injector) startNodes() {
	for _, node := range f.cluster.Nodes {
		if !node.IsRunning() || node.GetStore().Err() != nil {
			f.addNote("FAULT end: start node %d", node.Member)
			node.Restart()
		}
	}
}

func (f *injector) drawNode() *testcluster.Node {
	return f.cluster.Nodes[f.random.IntN(len(f.cluster.Nodes))]
}

// drawMembers returns between one and all but one member indexes.
func (f *injector) drawMembers() []int {
	size := len(f.cluster.Nodes)
	return f.random.Perm(size)[:1+f.random.IntN(size-1)]
}

func (f *injector) drawBrokenLink() testcluster.Link {
	return []testcluster.Link{{Cut: true}, {Loss: 1}}[f.random.IntN(2)]
}

func (f *injector) partitionNodes() {
	members, link, oneWay := f.drawMembers(), f.drawBrokenLink(), f.random.IntN(2) == 0
	f.addNote("FAULT partition %v, one way %t, silent %t", members, oneWay, !link.Cut)
	for _, member := range members {
		for other := range f.cluster.Nodes {
			if slices.Contains(members, other) {
				continue
			}
			f.cluster.SetLink(member, other, link)
			if !oneWay {
				f.cluster.SetLink(other, member, link)
			}
		}
	}
}

func (f *injector) cutRandomLinks() {
	var links [][2]int
	for range len(f.cluster.Nodes) * len(f.cluster.Nodes) / 4 {
		from, to := f.drawNode().Member, f.drawNode().Member
		f.cluster.SetLink(from, to, f.drawBrokenLink())
		links = append(links, [2]int{from, to})
	}
	f.addNote("FAULT cut links %v", links)
}

func (f *injector) degradeLinks() {
	link := f.baseLink
	link.Loss, link.Duplication = 0.3*f.random.Float64(), 0.3*f.random.Float64()
	link.Jitter = drawDuration(f.random, 5*time.Millisecond, time.Second)
	f.addNote("FAULT all links %+v", link)
	f.cluster.SetAllLinks(link)
}

// dropWrites lets queries pass and keeps records from some members, which leaves
// writes on a bare majority or on a minority.
func (f *injector) dropWrites() { f.dropWritesTo(f.drawMembers()) }

func (f *injector) dropWritesTo(members []int) []*testcluster.Rule {
	f.addNote("FAULT drop writes to and pulls by %v", members)
	rules := []*testcluster.Rule{
		f.cluster.Drop(testcluster.Requests("Apply").To(members...)),
		f.cluster.Drop(testcluster.Requests("Fetch").From(members...)),
	}
	f.delayed = append(f.delayed, rules...)
	return rules
}

// delayMessages holds one kind of message, often until tombstones that did not
// exist yet have been purged.
func (f *injector) delayMessages() {
	method := []string{"Apply", "Apply", "Apply", "Fetch", "Query", "Confirm", "Purge", "GetStatus", "Summarize"}[f.random.IntN(9)]
	filter, isReply, members := testcluster.Requests(method), f.random.IntN(2) == 0, f.drawMembers()
	if isReply {
		filter = testcluster.Replies(method)
	}
	f.addNote("FAULT hold %s calls to %v, replies %t", method, members, isReply)
	filter = filter.To(members...)
	f.delayed = append(f.delayed, f.cluster.Hold(filter.And(func(m *testcluster.Message) bool { return m.From != m.To })))
	f.delayedLocally = append(f.delayedLocally, f.cluster.Hold(filter.And(func(m *testcluster.Message) bool { return m.From == m.To })))
}

func (f *injector) pauseNode() {
	node := f.drawNode()
	f.addNote("FAULT pause node %d", node.Member)
	node.Pause()
}

func (f *injector) killNodes() {
	members := f.drawMembers()
	f.addNote("FAULT kill %v", members)
	for _, member := range members {
		f.cluster.Nodes[member].Kill()
	}
}

func (f *injector) cutPower() { f.cutPowerOf(f.drawMembers()) }

func (f *injector) cutAllPower() { f.cutPowerOf(f.random.Perm(len(f.cluster.Nodes))) }

func (f *injector) cutPowerOf(members []int) {
	percent := []int{0, 0, 50, 90}[f.random.IntN(4)]
	f.addNote("FAULT power loss on %v, %d%% of unsynced blocks survive", members, percent)
	for _, member := range members {
		f.cluster.Nodes[member].LosePowerDuringWriteBack(percent)
	}
}

func (f *injector) failSync() {
	node := f.drawNode()
	f.addNote("FAULT fail the next sync of node %d", node.Member)
	node.FailNextSync()
}

func (f *injector) stopRepair() {
	f.addNote("FAULT stop background repair")
	f.cluster.StopRepair()
}

func (f *injector) jumpClock() {
	node := f.drawNode()
	offset := drawDuration(f.random, 100*time.Millisecond, 48*time.Hour) * time.Duration(2*f.random.IntN(2)-1)
	f.addNote("FAULT clock offset of node %d is %v", node.Member, offset)
	node.SetClockOffset(offset)
}

// drawExpendableNode returns a node that may lose data within the fault model.
func (f *injector) drawExpendableNode() *testcluster.Node {
	var affected []*testcluster.Node
	for member, node := range f.cluster.Nodes {
		f.lostData[member] = f.lostData[member] && !node.IsVoting()
		if f.lostData[member] || f.corrupted[member] {
			affected = append(affected, node)
		}
	}
	if len(affected) < len(f.cluster.Nodes)/2 {
		return f.drawNode()
	}
	return affected[f.random.IntN(len(affected))]
}

// restartAfterDiskChange starts node at once, with or without its witness.
func (f *injector) restartAfterDiskChange(node *testcluster.Node, corrupted bool) {
	f.lostData[node.Member], f.corrupted[node.Member] = true, corrupted
	if f.random.IntN(2) == 0 {
		f.addNote("FAULT node %d loses its witness", node.Member)
		node.LosePower()
	}
	node.Start()
}

func (f *injector) wipeDisk() {
	node := f.drawExpendableNode()
	f.addNote("FAULT wipe node %d", node.Member)
	node.WipeDisk()
	f.restartAfterDiskChange(node, false)
}

func (f *injector) rollBackDisk() {
	node := f.drawExpendableNode()
	copies := f.copies[node.Member]
	if len(copies) == 0 {
		return
	}
	index := f.random.IntN(len(copies))
	f.addNote("FAULT restore node %d from copy %d of %d", node.Member, index+1, len(copies))
	node.RestoreDisk(copies[index].disk)
	f.restartAfterDiskChange(node, copies[index].corrupted)
}

// isolateLaggards combines faults that rarely coincide by chance. A minority
// misses some writes, one holder of those loses them, and these nodes, which are
// a majority, are cut off from the remaining holders.
func (f *injector) isolateLaggards() {
	node := f.drawExpendableNode()
	laggards := slices.DeleteFunc(f.random.Perm(len(f.cluster.Nodes)), func(member int) bool { return member == node.Member })
	laggards = laggards[:len(f.cluster.Nodes)/2]
	disk, corrupted := node.CopyDisk(), f.corrupted[node.Member]
	rules := f.dropWritesTo(laggards)
	time.Sleep(drawDuration(f.random, 500*time.Millisecond, 2*time.Second))

	f.addNote("FAULT roll back node %d and partition it with %v", node.Member, laggards)
	f.cluster.Partition(append(laggards, node.Member)...)
	for _, rule := range rules {
		rule.Disable()
	}
	node.RestoreDisk(disk)
	f.restartAfterDiskChange(node, corrupted)
	time.Sleep(drawDuration(f.random, 100*time.Millisecond, 2*time.Second))
	for _, b := range allBuckets {
		ctx, cancel := context.WithTimeout(f.t.Context(), 200*time.Millisecond)
		f.newNodeRequest(ctx, f.cluster.Nodes[laggards[0]], "LIST").listBucket(b)
		cancel()
	}
}

func (f *injector) corruptBodies() {
	node := f.drawExpendableNode()
	// A marker followed by a digit selects the bodies that one client wrote.
	count := node.CorruptContent(append([]byte(bodyMarker), byte('1'+f.random.IntN(clientCount))))
	f.addNote("FAULT corrupt %d bodies on node %d", count, node.Member)
	f.corrupted[node.Member] = f.corrupted[node.Member] || count > 0
}
