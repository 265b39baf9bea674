package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/repair"
	"plenum/internal/replica"
	"plenum/internal/testcluster"
	"plenum/test/history"
)

// The membership seeds from firstTransferSeed on run no anti-entropy and no other clients, which would make up for a missing transfer.
// They leave keys on some of the members, change the members, and only then read each key through those that lack it.
const (
	firstTransferSeed  = 90_000
	transferRoundCount = 3
	transferKeyCount   = 8
)

func TestTransferSeeds(t *testing.T) { runSeeds(t, firstTransferSeed, *seedCount/3) }

func isTransferSeed(seed uint64) bool { return isMembershipSeed(seed) && seed >= firstTransferSeed }

// suspendPasses lets only the processes that start after the faults run anti-entropy.
func (r *run) suspendPasses(options *testcluster.Options) {
	configure := options.ConfigureRepair
	options.ConfigureRepair = func(options *repair.Options) {
		if configure(options); !r.resumesPasses {
			options.PassInterval = 24 * time.Hour
		}
	}
}

// divergentKey is a key whose last write the nodes in missed have not seen.
type divergentKey struct {
	name   string
	missed []int
	// beforeRead are released before the first read, and afterRead before the second.
	beforeRead, afterRead []*testcluster.Rule
}

func (k *divergentKey) selectApplies() testcluster.Filter {
	return testcluster.Requests("Apply").And(func(message *testcluster.Message) bool {
		return slices.ContainsFunc(message.Request.(*replica.ApplyRequest).Items, func(item replica.Item) bool { return strings.HasSuffix(item.Key, k.name) })
	})
}

func (s *membershipRun) drawVoters() []int {
	voters := slices.Collect(s.cluster.GetMembership().OldVoters.All())
	s.random.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	return voters
}

func (s *membershipRun) runTransferRounds() {
	for round := range transferRoundCount {
		s.runTransferRound(round)
	}
	s.resumesPasses = true
	s.stopNodes(s.selectMembers(func(m *member) bool { return m.IsRunning() }))
}

func (s *membershipRun) runTransferRound(round int) {
	var keys []*divergentKey
	writeKeys := func(absent []int, write func(key *divergentKey, others []int)) {
		for range transferKeyCount {
			voters := slices.Concat(absent, slices.DeleteFunc(s.drawVoters(), func(index int) bool { return slices.Contains(absent, index) }))
			if count := max(len(absent), (len(voters)-1)/2); count > 0 && count < len(voters) {
				key := &divergentKey{name: fmt.Sprintf("divergent-%d-%02d", round, len(keys)), missed: voters[:count]}
				keys = append(keys, key)
				write(key, voters[count:])
			}
		}
	}
	writeKeys(nil, s.writeWithoutMissed)
	writeKeys(nil, s.startRivals)
	time.Sleep(2 * requestTimeout)

	// An absent node later takes requests before it learns of the change.
	absent := s.drawVoters()[:s.random.IntN(2)]
	for _, index := range absent {
		s.addNote("FAULT node %d misses the change", index)
		s.cluster.Partition(index)
		gossip := testcluster.Requests("GetStatus", "MergeGossip")
		s.delayed = append(s.delayed, s.cluster.Drop(gossip.From(index)), s.cluster.Drop(gossip.To(index)))
	}
	s.changeVoters(absent)
	writeKeys(absent, s.writeWithoutMissed)
	for _, key := range slices.Backward(keys) {
		s.readDivergentKey(key)
	}
	s.releaseMessages()
	s.finishChanges(func() bool {
		return !slices.ContainsFunc(s.cluster.ListMembers(), func(node *testcluster.Node) bool { return !node.IsVoting() })
	})
}

func (s *membershipRun) writeWithoutMissed(key *divergentKey, others []int) {
	// A node applies the records of its transfer by a call to itself.
	isRemote := func(message *testcluster.Message) bool { return message.From != message.To }
	key.beforeRead = append(key.beforeRead, s.cluster.Drop(key.selectApplies().To(key.missed...).And(isRemote)))
	s.recorder.Put(s.t.Context(), history.Target{Endpoint: others[0], Key: key.name}, 32)
}

// startRivals lets two writes time out that each require the key to be absent. The second is promised without key.missed.
func (s *membershipRun) startRivals(key *divergentKey, others []int) {
	isWriteBack := func(message *testcluster.Message) bool { return message.Request.(*replica.ApplyRequest).WriteBack }
	key.beforeRead = append(key.beforeRead, s.cluster.Drop(key.selectApplies().And(isWriteBack)))
	start := func(endpoint int) *testcluster.Rule {
		rule := s.cluster.Hold(key.selectApplies().From(endpoint))
		s.recorder.Put(s.t.Context(), history.Target{Endpoint: endpoint, Key: key.name, Condition: history.Condition{IfAbsent: true}}, 32)
		rule.Disable()
		return rule
	}
	first := start(key.missed[0])
	prepares := s.cluster.Drop(testcluster.Requests("Query").From(others[0]).To(key.missed...))
	key.afterRead = append(key.afterRead, start(others[0]))
	if prepares.Disable(); s.random.IntN(2) == 0 {
		first.Release()
	} else {
		key.beforeRead = append(key.beforeRead, first)
	}
}

// changeVoters adds or removes up to three members, and gives the change a minute for each.
func (s *membershipRun) changeVoters(absent []int) {
	voters := slices.DeleteFunc(s.drawVoters(), func(index int) bool { return slices.Contains(absent, index) })
	if len(voters) == 0 {
		voters = absent
	}
	size, count := s.cluster.GetMembership().Members.Count(), []int{1, 2, 2, 2, 3}[s.random.IntN(5)]
	isRemoval := size+count > membershipNodeCount || size > 3 && s.random.IntN(4) > 0
	for step := 1; step <= count && (!isRemoval || step < len(voters)); step++ {
		changer, name := s.cluster.Nodes[voters[0]].GetChanger(), fmt.Sprint("added", s.random.Uint32())
		var err error
		if isRemoval {
			name = s.cluster.Nodes[voters[step]].Name
			err = changer.Remove(s.t.Context(), name)
		} else {
			_, _, err = changer.Add(s.t.Context(), name, name+":9100")
		}
		s.addNote("OPERATOR change of %s, removal: %t: %v", name, isRemoval, err)
	}
	s.installMembers()
	for deadline := time.Now().Add(time.Duration(count) * time.Minute); s.cluster.GetMembership().SelectChanging() != 0 && time.Now().Before(deadline); {
		time.Sleep(time.Second)
	}
	require.True(s.t, len(absent) > 0 || s.cluster.GetMembership().SelectChanging() == 0, "the change is incomplete, although all members run")
}

func (s *membershipRun) readDivergentKey(key *divergentKey) {
	read := func(nodes []int, rules []*testcluster.Rule) {
		s.cluster.Heal()
		for _, rule := range rules {
			rule.Release()
		}
		time.Sleep(50 * time.Millisecond)
		s.isolateNodes(nodes)
		s.recorder.Read(s.t.Context(), history.Operation{Kind: history.KindGet, Endpoint: nodes[0], Key: key.name})
	}
	read(key.missed, key.beforeRead)
	if voters := s.drawVoters(); key.afterRead != nil {
		read(voters[:len(voters)/2+1], key.afterRead)
	}
}
