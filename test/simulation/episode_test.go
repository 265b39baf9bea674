package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/testcluster"
	"plenum/test/history"
)

// progressBounds allow the first request to wait until a lost message times out.
var progressBounds = history.ProgressBounds{First: 8 * time.Second, Next: 2 * time.Second}

// diskCopy is a backup of a node's disk.
type diskCopy struct {
	disk testcluster.Disk
	corruption
}

// corruption stays set until the disk is replaced, because it can stay undetected.
type corruption struct{ hasCorruptBodies, hasCorruptIndex bool }

// member is what the injector knows about one node.
type member struct {
	*testcluster.Node
	corruption
	// hasLostData is set by a wipe or rollback until the node has caught up. A node with
	// a full disk votes before that, with a mark for each record that it lacks.
	hasLostData bool
	// hasFailingSync is set from FailNextSync until the store has stopped.
	hasFailingSync bool
	// repairStops has the calls of StopRepair that may be waiting for descriptors.
	repairStops sync.WaitGroup
	// These last until the end of the episode. isImpaired covers every fault.
	isImpaired, isPaused, isDiskFilled, hasDescriptorLimit bool
	copies                                                 []diskCopy
}

// injector applies faults in episodes. Any number of nodes may be down, paused
// or cut off, but at most a minority has lost or corrupted data at a time, since
// no promise covers more.
type injector struct {
	*run
	random   *rand.Rand
	baseLink testcluster.Link
	members  []*member
	// scope has the indexes of the members that the episode's faults may impair.
	scope []int
	// delayed may hold messages until a later episode.
	delayed []*testcluster.Rule
}

func newInjector(r *run, random *rand.Rand) *injector {
	f := &injector{run: r, random: random}
	f.baseLink = testcluster.Link{
		Delay: 100 * time.Microsecond, Jitter: f.drawDuration(200*time.Microsecond, 30*time.Millisecond),
		Duplication: 0.05 * random.Float64(), DuplicateDelay: f.drawDuration(time.Second, 10*time.Second),
	}
	for _, node := range r.cluster.Nodes {
		f.members = append(f.members, &member{Node: node})
	}
	r.cluster.SetAllLinks(f.baseLink)
	return f
}

func (f *injector) drawDuration(low, high time.Duration) time.Duration {
	return history.DrawDuration(f.random, low, high)
}

func (f *injector) sleepBetween(low, high time.Duration) { time.Sleep(f.drawDuration(low, high)) }

func (f *injector) getMajority() int { return len(f.members)/2 + 1 }

// selectMembers returns the indexes of the members that satisfy condition.
func (f *injector) selectMembers(condition func(*member) bool) (indexes []int) {
	for index, m := range f.members {
		if condition(m) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (f *injector) runEpisodes() {
	episodes := append(slices.Repeat([]func(){f.injectAnyFaults}, 6), f.impairMinority, f.impairMinority)
	if f.random.IntN(3) == 0 {
		episodes = append(episodes, f.fillAllDisks)
	}
	if f.random.IntN(10) == 0 {
		episodes = append(episodes, f.writeSequencesDuringOutage)
	}
	for _, index := range f.random.Perm(len(episodes)) {
		for _, m := range f.members {
			if f.random.IntN(3) == 0 {
				m.copies = append(m.copies, diskCopy{m.CopyDisk(), m.corruption})
			}
		}
		f.scope = f.random.Perm(len(f.members))
		episodes[index]()
		f.endFaults()
		f.sleepBetween(200*time.Millisecond, 5*time.Second)
		if f.random.IntN(2) == 0 {
			f.releaseMessages()
		}
	}
}

// getNodeFaults returns the faults that impair only members in scope.
func (f *injector) getNodeFaults() []func() {
	return append(f.getBodyDiskFaults(),
		f.partitionNodes, f.partitionNodes, f.dropWrites, f.dropWrites, f.delayMessages, f.pauseNode, f.pauseNode,
		f.killNodes, f.cutPower, f.failSync, f.jumpClock, f.jumpClock, f.fillDisks, f.limitDescriptors, f.startNodes,
		f.wipeDisk, f.rollBackDisk, f.rollBackDisk, f.corruptBodies, f.corruptIndex, f.stallDisks,
	)
}

// injectFaults applies a few overlapping faults, and calls hold after each.
func (f *injector) injectFaults(faults []func(), hold func()) {
	for range 1 + f.random.IntN(4) {
		faults[f.random.IntN(len(faults))]()
		hold()
	}
}

func (f *injector) injectAnyFaults() {
	faults := append(f.getNodeFaults(),
		f.cutRandomLinks, f.degradeLinks, f.cutAllPower, f.stopRepair, f.isolateLaggards, f.isolateLaggards,
		f.isolateLaggards, f.isolateFailedWrites, f.isolateFailedWrites, f.dropSomeWrites, f.dropSomeWrites, f.dropSomeWrites)
	f.injectFaults(faults, func() { f.sleepBetween(20*time.Millisecond, 3*time.Second) })
	f.checkProgress()
	if f.random.IntN(2) == 0 {
		f.startNodes()
		f.sleepBetween(20*time.Millisecond, 2*time.Second)
	}
}

// impairMinority confines the faults to a minority, so that the others must serve throughout.
func (f *injector) impairMinority() {
	f.waitUntilVoting()
	// The members whose disks may fail by themselves belong to that minority.
	unhealthy := f.selectMembers(func(m *member) bool { return !m.isHealthy() })
	f.scope = slices.DeleteFunc(f.scope, func(index int) bool { return slices.Contains(unhealthy, index) })
	f.scope = append(unhealthy, f.scope...)[:len(f.members)-f.getMajority()]
	f.addNote("FAULT only %v", f.scope)
	f.injectFaults(f.getNodeFaults(), func() {
		f.sleepBetween(time.Millisecond, time.Second)
		f.checkProgress()
	})
}

func (m *member) isHealthy() bool {
	return !m.isImpaired && !m.hasFailingSync && m.corruption == corruption{} && m.IsVoting()
}

// checkProgress requires the healthy members to serve, if they are a majority.
func (f *injector) checkProgress() {
	if healthy := f.selectMembers((*member).isHealthy); len(healthy) >= f.getMajority() {
		f.addNote("CHECK progress through %v", healthy)
		f.requireProgress(func() error { return f.recorder.CheckProgress(f.t.Context(), healthy, progressBounds) })
	}
}

// holdPurges makes purges wait. Most seeds have a grace period that is shorter
// than a write, so that purges fence writes as they never do in production.
func (f *injector) holdPurges() *testcluster.Rule {
	return f.cluster.Hold(testcluster.Requests("Purge"))
}

// requireProgress runs check while purges wait.
func (f *injector) requireProgress(check func() error) {
	defer f.holdPurges().Release()
	if err := check(); err != nil {
		require.FailNow(f.t, "no progress", "%v\n%s", err, f.cluster.DescribeNodes())
	}
}

// checkRefusal requires the members, which certainly have no majority, to say so in time.
func (f *injector) checkRefusal(indexes []int) {
	indexes = slices.DeleteFunc(slices.Clone(indexes), func(index int) bool { return f.members[index].isPaused })
	if len(indexes) == 0 || f.hasGateway || f.random.IntN(2) == 0 {
		return
	}
	f.addNote("CHECK refusal through %v", indexes)
	start := f.recorder.GetTime()
	var requests sync.WaitGroup
	for _, index := range indexes {
		target := history.Target{Endpoint: index, Key: "refused"}
		requests.Go(func() { f.recorder.Put(f.t.Context(), target, 1000) })
		requests.Go(func() {
			f.recorder.Read(f.t.Context(), history.Operation{Kind: history.KindGet, Endpoint: index, Key: target.Key})
		})
	}
	requests.Wait()
	f.recorder.AddOutage(start, indexes)
}

// fillAllDisks leaves the nodes with different records and no space, and may then
// reboot them. They must still vote, and serve the requests that add no content.
func (f *injector) fillAllDisks() {
	f.waitUntilVoting()
	var keys []string
	for index := range f.members {
		keys = append(keys, fmt.Sprintf("full/%d", index))
		f.recorder.Put(f.t.Context(), history.Target{Endpoint: index, Key: keys[index]}, 3000)
	}
	for _, index := range f.scope {
		f.fillDisk(f.members[index])
		f.sleepBetween(10*time.Millisecond, time.Second)
	}
	[]func(){f.cutAllPower, f.cutPower, f.killNodes, func() {}}[f.random.IntN(4)]()
	f.waitUntilVoting()
	f.addNote("CHECK progress with full disks")
	f.requireProgress(func() error { return f.recorder.CheckProgressWithFullDisks(f.t.Context(), keys, progressBounds) })
}

// writeSequencesDuringOutage lets a node miss several ascending sequences of keys.
// Each flush of an index then overlaps the others, but no key has many versions.
func (f *injector) writeSequencesDuringOutage() {
	const writerCount, keyCount, keyBytes = 3, 120, 400
	f.waitUntilVoting()
	f.addNote("FAULT kill node %d during sequential writes", f.scope[0])
	f.impair(f.scope[0]).Kill()
	var writers sync.WaitGroup
	for writer := range writerCount {
		writers.Go(func() {
			for index := range keyCount {
				key := fmt.Sprintf("sequence/%d/%0*d", writer, keyBytes, index)
				f.recorder.Put(f.t.Context(), history.Target{Endpoint: f.scope[1+writer%2], Key: key}, 0)
			}
		})
	}
	writers.Wait()
}

func (f *injector) endFaults() {
	f.addNote("FAULT end: heal the network, free all resources, resume and start all nodes")
	f.cluster.SetAllLinks(f.baseLink)
	for _, rule := range f.delayed {
		rule.Disable()
	}
	for _, m := range f.members {
		m.isImpaired, m.isPaused, m.isDiskFilled, m.hasDescriptorLimit = false, false, false, false
		m.FreeDisk()
		m.ReleaseDescriptors()
		m.Resume()
		m.repairStops.Wait()
		m.StartRepair()
		f.endBodyDiskFaults(m)
	}
	f.startNodes()
}

// endAllFaults delivers the held messages only after every tombstone has been
// purged, when nothing but the epoch check keeps old records out. Those include a
// node's calls to its own store, which background work must not wait for forever.
func (f *injector) endAllFaults() {
	for _, m := range f.members {
		m.SetDiskHook(nil)
	}
	f.endFaults()
	f.waitUntil("all nodes converge without a client's request", f.cluster.IsConverged)
	f.waitUntilCollected()
	f.releaseMessages()
	f.cluster.SetAllLinks(testcluster.Link{Delay: time.Millisecond})
	time.Sleep(time.Second)
}

func (f *injector) releaseMessages() {
	for _, rule := range f.delayed {
		f.addNote("FAULT end: release a rule that selected %d messages", len(rule.GetMessages()))
		rule.Release()
	}
	f.delayed = nil
}

// startNodes does a supervisor's work: it restarts what has exited or failed. Only
// a failed sync or a corrupt index may stop a store; a lack of a resource may not.
func (f *injector) startNodes() {
	for _, m := range f.members {
		if m.IsRunning() {
			err := m.GetStore().Err()
			if err == nil {
				continue
			}
			require.True(f.t, m.hasFailingSync || m.hasCorruptIndex, "the store of node %d has stopped: %v", m.Member, err)
			m.SetDiskHook(nil)
			m.hasFailingSync = false
		}
		f.addNote("FAULT end: start node %d", m.Member)
		m.isPaused = false
		m.Restart()
	}
	f.detectUndecidableWrites()
}

// waitUntil fails unless condition holds within five minutes. Only undecidable writes get an operator.
func (f *injector) waitUntil(description string, condition func() bool) {
	revertTime := time.Now().Add(revertDelay)
	f.cluster.WaitUntil(description, func() bool {
		f.startNodes()
		if f.mayHaveUndecidableWrites() && time.Now().After(revertTime) {
			f.revertDamagedWrites()
			revertTime = time.Now().Add(revertDelay)
		}
		return condition()
	})
}

func (f *injector) waitUntilVoting() {
	f.waitUntil("all nodes vote", func() bool { return len(f.selectMembers((*member).IsVoting)) == len(f.members) })
}

func (f *injector) waitUntilCollected() {
	f.waitUntil("all nodes converge and purge their tombstones", func() bool {
		return f.cluster.IsConverged() && f.members[0].GetStatus().TombstoneCount == 0
	})
}
