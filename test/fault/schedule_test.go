package fault

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/test/history"
)

var (
	firstSeed  = flag.Uint64("seed", 1, "first seed of the fault schedule and the workload")
	seedCount  = flag.Uint64("seeds", 2, "number of seeds, each on a new cluster; the even ones use versioning")
	roundCount = flag.Int("rounds", 1, "number of times that each seed injects every fault")
	holdTime   = flag.Duration("hold", time.Second, "least duration of each fault")
	interval   = flag.Duration("interval", 100*time.Millisecond, "time between a client's bursts of requests")
)

// progressBounds leave room for a loaded machine. A node needs about 2 s to notice
// that a peer has gone silent.
var progressBounds = history.ProgressBounds{First: 15 * time.Second, Next: 5 * time.Second}

// clockOffsets are the errors of the wall clock, one of which each process start draws.
var clockOffsets = []time.Duration{0, 3 * time.Second, -3 * time.Second, 40 * time.Second, 5 * time.Hour, -5 * time.Hour}

// schedule injects faults into a cluster under load. The seed fixes their order
// and their targets, but not their timing relative to the requests.
type schedule struct {
	*cluster
	random *rand.Rand
	// badDisks are the only nodes whose files are damaged. With one more disk
	// replaced, a majority still includes an intact copy.
	badDisks []int
	// damagedNodes are the nodes in badDisks whose files have been damaged.
	damagedNodes []int
}

type fault struct {
	name string
	// inject receives the node indexes in random order, and undoes what it does.
	inject func(s *schedule, nodes []int)
}

func TestPromisesHoldUnderFaults(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			s := &schedule{cluster: newCluster(t, nodeCount, nil), random: rand.New(rand.NewPCG(seed, 0))}
			s.badDisks = s.random.Perm(nodeCount)[:2]
			stopLoad := s.startLoad(func(ctx context.Context) {
				s.recorder.Run(ctx, history.Workload{Seed: seed, Interval: *interval, Contention: 0.1, IsVersioned: seed%2 == 0})
			})
			s.checkProgress(getIndexes(nodeCount))
			faults := slices.Concat(processFaults, networkFaults, diskFaults)
			for range *roundCount {
				for _, index := range s.random.Perm(len(faults)) {
					nodes := s.random.Perm(nodeCount)
					t.Logf("%6.1fs %s %v", s.recorder.GetTime().Seconds(), faults[index].name, nodes)
					faults[index].inject(s, nodes)
					// The next fault starts before anti-entropy has caught up.
					s.waitUntilVoting()
					s.checkProgress(getIndexes(nodeCount))
				}
			}
			stopLoad()
			t.Logf("%6.1fs final reads", s.recorder.GetTime().Seconds())
			t.Logf("\n%s", s.checkHistory(slices.Compact(slices.Sorted(slices.Values(s.damagedNodes)))...))
		})
	}
}

// watchOperations returns a function that reports whether each endpoint has
// since served a request that satisfies condition.
func (s *schedule) watchOperations(endpoints []int, condition func(*history.Operation) bool) (isDone func() bool) {
	start, position, remaining := s.recorder.GetTime(), len(s.recorder.GetHistory().Operations), slices.Clone(endpoints)
	return func() bool {
		for operations := s.recorder.GetHistory().Operations; position < len(operations); position++ {
			if operation := &operations[position]; operation.Start > start && condition(operation) {
				remaining = slices.DeleteFunc(remaining, func(endpoint int) bool { return endpoint == operation.Endpoint })
			}
		}
		return len(remaining) == 0
	}
}

func isRefused(operation *history.Operation) bool {
	return operation.Status == http.StatusServiceUnavailable
}

// checkProgress requires each of the endpoints, which reach each other, to answer
// every kind of request within progressBounds.
func (s *schedule) checkProgress(endpoints []int) {
	s.t.Helper()
	// A node may notice earlier damage only now, and must then stop voting.
	// That excuses the others only if they are no longer a majority.
	hasLostMajority := func() bool {
		return len(slices.DeleteFunc(slices.Clone(endpoints), func(index int) bool {
			node := s.Nodes[index]
			return slices.Contains(s.damagedNodes, index) && node.Probe("/-/live") && !node.Probe("/-/voting")
		})) <= nodeCount/2
	}
	if err := s.recorder.CheckProgress(s.t.Context(), endpoints, progressBounds); err != nil && !hasLostMajority() {
		require.NoError(s.t, err)
	}
}

// holdFault keeps the current fault in place until the serving endpoints have made
// progress and the refusing ones have answered 503. It records that the latter had
// no majority, so the checker requires that they refused every request within 2 s.
func (s *schedule) holdFault(serving, refusing []int) {
	s.t.Helper()
	start := s.recorder.GetTime()
	s.WaitUntil(fmt.Sprintf("nodes %v answer 503", refusing), s.watchOperations(refusing, isRefused))
	s.checkProgress(serving)
	time.Sleep(start + *holdTime - s.recorder.GetTime())
	s.recorder.AddOutage(start, refusing)
}

func (s *schedule) startNodes(indexes ...int) {
	for _, index := range indexes {
		s.Nodes[index].ClockOffset = clockOffsets[s.random.IntN(len(clockOffsets))]
		s.Nodes[index].Start()
	}
}

// shutDownHosts kills the nodes and removes their witnesses, as a reboot does.
func (s *schedule) shutDownHosts(indexes ...int) {
	s.killNodes(indexes...)
	for _, index := range indexes {
		s.Nodes[index].RemoveWitness()
	}
}

// splitNetwork refuses all connections between group and the other nodes.
func (s *schedule) splitNetwork(group []int) {
	s.cutLinks(linkRefused, func(from, to int) bool { return slices.Contains(group, from) != slices.Contains(group, to) })
}

func (s *schedule) cutLinks(state linkState, isCut func(from, to int) bool) {
	s.network.setPartition(func(from, to int) linkState {
		if isCut(from, to) {
			return state
		}
		return linkOpen
	})
}

var processFaults = []fault{
	{"kill a minority", func(s *schedule, nodes []int) {
		s.killNodes(nodes[:3]...)
		s.holdFault(nodes[3:], nil)
		s.startNodes(nodes[:3]...)
	}},
	{"kill a majority", func(s *schedule, nodes []int) {
		s.killNodes(nodes[:4]...)
		s.holdFault(nil, nodes[4:])
		s.startNodes(nodes[:4]...)
	}},
	{"kill all, and start a bare majority first", func(s *schedule, nodes []int) {
		s.killNodes(nodes...)
		s.startNodes(nodes[:4]...)
		s.holdFault(nodes[:4], nil)
		s.startNodes(nodes[4:]...)
	}},
	{"replace one bare majority by another", func(s *schedule, nodes []int) {
		s.killNodes(nodes[:3]...)
		s.holdFault(nodes[3:], nil)
		s.killNodes(nodes[4:]...)
		s.startNodes(nodes[:3]...)
		s.holdFault(nodes[:4], nil)
		s.startNodes(nodes[4:]...)
	}},
	{"pause a minority, then a majority", func(s *schedule, nodes []int) {
		s.pauseNodes(nodes[:3]...)
		s.holdFault(nodes[3:], nil)
		s.pauseNodes(nodes[3])
		s.holdFault(nil, nodes[4:])
		s.resumeNodes(nodes[:4]...)
	}},
	{"abandon writes in the sockets of paused nodes", func(s *schedule, nodes []int) {
		s.pauseNodes(nodes[:3]...)
		s.holdFault(nodes[3:], nil)
		var clients sync.WaitGroup
		for index := range 60 {
			clients.Go(func() { s.recorder.AbandonWrite(s.t.Context(), nodes[index%3], nodes[3+index%4], 50*time.Millisecond) })
		}
		clients.Wait()
		s.resumeNodes(nodes[:3]...)
	}},
	{"restart each node gracefully", func(s *schedule, nodes []int) {
		for _, index := range nodes {
			require.NoError(s.t, s.Nodes[index].Stop(syscall.SIGTERM))
			s.startNodes(index)
			s.waitUntilVoting()
		}
	}},
	{"reboot a minority", func(s *schedule, nodes []int) {
		s.shutDownHosts(nodes[:3]...)
		s.holdFault(nodes[3:], nil)
		s.startNodes(nodes[:3]...)
	}},
	{"reboot all with one dead member and vouch, then again without an operator", func(s *schedule, nodes []int) {
		s.shutDownHosts(nodes...)
		s.startNodes(nodes[1:]...)
		s.holdFault(nil, nodes[1:])
		s.WaitUntil("status reports the wait, and a vouch ends it", func() bool {
			status, _ := runCommand(s.Nodes[nodes[1]], "status")
			if !strings.Contains(status, "resumes by itself") && !strings.Contains(status, "plenum vouch") {
				return false
			}
			_, err := runCommand(s.Nodes[nodes[1]], "vouch")
			return err == nil
		})
		s.waitUntilVoting()
		s.holdFault(nodes[1:], nil)

		s.shutDownHosts(nodes[1:]...)
		for _, index := range nodes[1:] {
			s.Nodes[index].Start()
		}
		s.waitUntilVoting()
		s.holdFault(nodes[1:], nil)
		s.startNodes(nodes[0])
	}},
	{"force the recovery of a member of a bare majority", func(s *schedule, nodes []int) {
		s.splitNetwork(nodes[:4])
		s.holdFault(nodes[:4], nodes[4:])
		_, err := runCommand(s.Nodes[nodes[0]], "recover")
		require.NoError(s.t, err)
		s.holdFault(nil, nodes)
		s.network.heal()
	}},
	{"overlap short kills, pauses and partitions", func(s *schedule, _ []int) {
		for range 12 {
			nodes := s.random.Perm(nodeCount)
			killed, paused, state := nodes[:s.random.IntN(3)], nodes[3:3+s.random.IntN(3)], linkState(s.random.IntN(3))
			isCut := s.random.Uint64() & s.random.Uint64()
			s.cutLinks(state, func(from, to int) bool { return isCut>>(from*nodeCount+to)&1 == 1 })
			s.killNodes(killed...)
			s.pauseNodes(paused...)
			time.Sleep(time.Duration(s.random.Int64N(int64(*holdTime) / 2)))
			s.startNodes(killed...)
			s.resumeNodes(paused...)
			time.Sleep(time.Duration(s.random.Int64N(int64(*holdTime) / 4)))
		}
		s.network.heal()
	}},
}

// newPartition returns a fault that cuts off the first three nodes in one way.
func newPartition(name string, state linkState, isCut func(isFromMinority, isToMinority bool) bool) fault {
	return fault{name, func(s *schedule, nodes []int) {
		s.cutLinks(state, func(from, to int) bool {
			return isCut(slices.Contains(nodes[:3], from), slices.Contains(nodes[:3], to))
		})
		s.holdFault(nodes[3:], nodes[:3])
		s.network.heal()
	}}
}

var networkFaults = []fault{
	newPartition("partition silently", linkSilent, func(from, to bool) bool { return from != to }),
	newPartition("drop what a minority sends", linkSilent, func(from, to bool) bool { return from && !to }),
	newPartition("drop what a minority receives", linkSilent, func(from, to bool) bool { return !from && to }),
	newPartition("refuse the connections that a minority dials", linkRefused, func(from, to bool) bool { return from && !to }),
	{"partition into two majorities that share one node", func(s *schedule, nodes []int) {
		s.cutLinks(linkSilent, func(from, to int) bool {
			return from != nodes[3] && to != nodes[3] && slices.Contains(nodes[:3], from) != slices.Contains(nodes[:3], to)
		})
		s.holdFault(nodes[:4], nil)
		s.holdFault(nodes[3:], nil)
		s.network.heal()
	}},
	{"isolate every node", func(s *schedule, nodes []int) {
		s.cutLinks(linkSilent, func(int, int) bool { return true })
		s.holdFault(nil, nodes)
		s.network.heal()
	}},
}
