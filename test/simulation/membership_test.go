package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/cluster"
	"plenum/internal/testcluster"
	"plenum/test/history"
)

const (
	// Seeds from firstMembershipSeed to firstBackupSeed add and remove members during the faults.
	firstMembershipSeed = 50_000
	// membershipNodeCount includes the spare nodes.
	membershipNodeCount    = 7
	membershipEpisodeCount = 8
	operatorCount          = 2
)

func TestMembershipSeeds(t *testing.T) { runSeeds(t, firstMembershipSeed, *seedCount/3) }

func isMembershipSeed(seed uint64) bool { return firstMembershipSeed <= seed && seed < firstBackupSeed }

func getMembershipClusterSize(seed uint64) int {
	if isTransferSeed(seed) {
		return []int{5, 3}[seed%2]
	}
	return []int{3, 5, 4, 3, 5, 2, 7, 1}[seed%8]
}

// membershipRun injects faults into any node that has ever been started, be it a member or not.
type membershipRun struct {
	*injector
	// images has, for each index, copies of the disk of the node's present identity.
	images [membershipNodeCount][]testcluster.Disk
}

func (r *run) simulateMembership(seed uint64, b *backend) {
	s := &membershipRun{injector: newInjector(r, rand.New(rand.NewPCG(seed, 1<<32)))}
	creation := r.recorder.CreateBucket(r.t.Context(), history.Target{})
	require.True(r.t, creation.IsSuccess(), "%s", creation)
	if isTransferSeed(seed) {
		s.runTransferRounds()
	} else {
		s.runEpisodes(seed)
	}
	s.finishChanges(s.cluster.IsConverged)
	b.finalMembers = r.cluster.ListMembers()
	s.t.Logf("membership %d has %d members", s.cluster.GetMembership().Number, len(b.finalMembers))
	s.members = slices.DeleteFunc(s.members, func(m *member) bool { return !slices.Contains(b.finalMembers, m.Node) })
	s.endAllFaults()
	s.checkFinalState()
}

func (s *membershipRun) runEpisodes(seed uint64) {
	ctx, stopClients := context.WithCancel(s.t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stopClients()
	workload := history.Workload{
		Seed: seed, ClientCount: clientCount, DrawEndpoint: s.drawEndpoint, DrawSize: drawSize,
		Interval: s.drawDuration(300*time.Millisecond, 1500*time.Millisecond), Contention: []float64{0, 0.3, 0.7}[s.random.IntN(3)],
	}
	clients.Go(func() { s.recorder.Run(ctx, workload) })
	for operator := range uint64(operatorCount) {
		clients.Go(func() { s.runOperator(ctx, rand.New(rand.NewPCG(seed, 5<<32+operator))) })
	}
	for range membershipEpisodeCount {
		s.runEpisode()
	}
}

// runOperator runs commands on any node, and knows nothing about the faults or the other operator.
func (s *membershipRun) runOperator(ctx context.Context, random *rand.Rand) {
	removalPercent := 30 + random.IntN(40)
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(history.DrawDuration(random, 100*time.Millisecond, 20*time.Second)):
		}
		node := s.cluster.Nodes[s.drawEndpoint(random)]
		changer, lifetime, names := node.GetChanger(), node.GetServer().GetLifetime(), node.GetView().GetMembership().GetNames()
		if len(names) == 0 {
			continue
		}
		command, name := "remove", names[random.IntN(len(names))]
		var err error
		switch choice := random.IntN(110); {
		case choice < removalPercent:
			err = changer.Remove(lifetime, name)
		case choice < 95:
			command, name = "add", fmt.Sprint("added", random.Uint32())
			_, _, err = changer.Add(lifetime, name, name+":9100")
		case choice < 105:
			if changes := changer.ListChanges(lifetime); len(changes) > 0 {
				name = changes[0].Name
			}
			command, err = "keep", changer.Keep(lifetime, name)
		default:
			command, err = "set-address", changer.SetAddress(lifetime, name, fmt.Sprint("host", random.Uint32(), ":9100"))
		}
		s.addNote("OPERATOR member %s %s on node %d: %v", command, name, node.Member, err)
	}
}

// installMembers starts the added members. A removed node runs on until its index is needed.
func (s *membershipRun) installMembers() {
	membership := s.cluster.GetMembership()
	for index := range membership.Members.All() {
		if slot, m := membership.Slots[index], s.members[index]; m.ID != slot.ID {
			s.addNote("OPERATOR install %s as node %d", slot.Name, index)
			m.Reinstall(testcluster.Identity{Name: slot.Name, ID: slot.ID})
			m.hasLostData, s.images[index] = false, nil
			m.Start()
		}
	}
}

// drawNodes returns some of the nodes that have been started, and often exactly one.
func (s *membershipRun) drawNodes() []int {
	nodes := s.selectMembers(func(m *member) bool { return m.Name != "" })
	s.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes[:1+s.random.IntN(2)*s.random.IntN((len(nodes)+1)/2)]
}

func (s *membershipRun) runEpisode() {
	faults := []func([]int){
		s.isolateNodes, s.isolateNodes, s.isolateNodes, s.stopNodes, s.stopNodes, s.cutPowerOf, s.pauseNodes, s.holdCalls, s.holdCalls,
		s.dropWritesAtRandom, s.dropWritesAtRandom, s.takeImages, s.replaceDisk, s.replaceDisk, s.cutPowerOfAll,
		func(indexes []int) { s.dropWritesTo(indexes) },
	}
	for range 1 + s.random.IntN(3) {
		faults[s.random.IntN(len(faults))](s.drawNodes())
		s.sleepBetween(time.Second, 15*time.Second)
		s.installMembers()
		membership := s.cluster.GetMembership()
		s.addNote("MEMBERS %+v, leaving %d", membership.Configuration, membership.Leaving)
	}
	// The nodes that were absent often return alone, or with a minority of the others.
	s.endEpisode()
	if s.random.IntN(2) == 0 {
		s.isolateNodes(s.drawNodes())
	}
	s.sleepBetween(200*time.Millisecond, 8*time.Second)
	if s.endEpisode(); s.random.IntN(2) == 0 {
		s.releaseMessages()
	}
}

func (s *membershipRun) endEpisode() {
	s.addNote("FAULT end: heal the network, resume and start all nodes")
	s.cluster.SetAllLinks(s.baseLink)
	for _, rule := range s.delayed {
		rule.Disable()
	}
	for _, m := range s.members {
		if m.IsRunning() {
			m.Resume()
		} else if m.Name != "" {
			m.Start()
		}
	}
	s.installMembers()
}

func (s *membershipRun) isolateNodes(indexes []int) {
	s.addNote("FAULT partition %v", indexes)
	s.cluster.Partition(indexes...)
}

func (s *membershipRun) stopNodes(indexes []int) {
	s.addNote("FAULT kill %v", indexes)
	for _, index := range indexes {
		s.members[index].Kill()
	}
}

func (s *membershipRun) cutPowerOfAll([]int) {
	s.cutPowerOf(s.selectMembers(func(m *member) bool { return m.Name != "" }))
	s.endEpisode()
}

func (s *membershipRun) pauseNodes(indexes []int) {
	s.addNote("FAULT pause %v", indexes)
	for _, index := range indexes {
		s.members[index].Pause()
	}
}

// holdCalls can keep members from adopting a configuration, or from their transfer, while they still serve.
func (s *membershipRun) holdCalls(indexes []int) {
	methods := [][]string{{"Apply"}, {"Apply"}, {"Purge"}, {"Confirm"}, {"Summarize"}, {"GetStatus", "MergeGossip"}, {"GetStatus", "MergeGossip"}}[s.random.IntN(7)]
	s.addNote("FAULT hold %v calls from and to %v", methods, indexes)
	s.delayed = append(s.delayed,
		s.cluster.Hold(testcluster.Requests(methods...).From(indexes...)), s.cluster.Hold(testcluster.Requests(methods...).To(indexes...)))
}

func (s *membershipRun) dropWritesAtRandom([]int) {
	probability := 0.1 + 0.4*s.random.Float64()
	s.addNote("FAULT drop each write with probability %.2f", probability)
	s.delayed = append(s.delayed, s.cluster.Drop(testcluster.Requests("Apply").And(func(*testcluster.Message) bool { return rand.Float64() < probability })))
}

// takeImages skips a disk whose member is the only voter. Such an image forms a cluster by itself.
func (s *membershipRun) takeImages(indexes []int) {
	for _, index := range indexes {
		if m := s.members[index]; m.GetView().GetConfiguration().GetVoters() != cluster.NewSet(index) {
			s.addNote("BACKUP of node %d", index)
			s.images[index] = append(s.images[index], m.CopyDisk())
		}
	}
}

// replaceDisk empties or restores one disk, unless a majority of the old or the new voters could then have lost data.
func (s *membershipRun) replaceDisk(indexes []int) {
	m, membership := s.members[indexes[0]], s.cluster.GetMembership()
	lost := cluster.NewSet(m.Member)
	for _, other := range s.members {
		if other.hasLostData = other.hasLostData && !other.IsVoting(); other.hasLostData {
			lost.Add(other.Member)
		}
	}
	images := s.images[m.Member]
	isRestore := len(images) > 0 && s.random.IntN(3) > 0
	if lost.Count() > 1 || min(membership.OldVoters.Count(), membership.NewVoters.Count()) < 2 || !membership.HasMember(m.Member, m.ID) ||
		!isRestore && len(m.GetView().Names) == 1 {
		return
	}
	s.addNote("FAULT replace the disk of node %d, from an image: %t", m.Member, isRestore)
	if isRestore {
		m.RestoreDisk(images[s.random.IntN(len(images))])
	} else {
		m.WipeDisk()
	}
	s.restartAfterDiskChange(m, corruption{})
}

// finishChanges requires that every change ends without an operator once all members run.
func (s *membershipRun) finishChanges(isSettled func() bool) {
	s.endEpisode()
	var stableTime time.Time
	number := s.cluster.GetMembership().Number
	// A step that is committed may not have been adopted yet.
	s.cluster.WaitUntil("the changes of the members are complete", func() bool {
		s.installMembers()
		if latest := s.cluster.GetMembership(); stableTime.IsZero() || latest.Number != number || latest.SelectChanging() != 0 || !isSettled() {
			number, stableTime = latest.Number, time.Now().Add(15*time.Second)
		}
		return time.Now().After(stableTime)
	})
}
