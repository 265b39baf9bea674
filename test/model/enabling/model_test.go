package enabling

import (
	"flag"
	"iter"
	"math/rand/v2"
	"slices"
	"testing"
)

var seedCount = flag.Uint64("seeds", 20_000, "the number of seeds that run the complete protocol")

// maxSearchSeedCount bounds the search for the counterexample of one mutation.
const maxSearchSeedCount uint64 = 200_000

type violation string

const (
	versionLost      violation = "an acknowledged version is lost"
	nullVersionLost  violation = "the null version is lost without a delete"
	newestNotCurrent violation = "the newest version is not the current one"
)

// maxOperations exceeds the index of every operation.
const maxOperations = 16

type model struct {
	random   *rand.Rand
	mutation mutation
	replicas []*replica
	// lateMessages have the writes that their senders have not waited for.
	lateMessages         []func()
	acknowledgedIDs      []int
	hasUnversionedDelete bool
}

// crash is the panic value that ends an operation.
type crash struct{}

func (m *model) drawClock() int { return m.random.IntN(1000) * maxOperations }

// callMajority delivers a request to a random majority, and yields before each delivery. A write can reach all others later.
func (o *operation) callMajority(isWrite bool, handle func(*replica)) {
	order := o.random.Perm(len(o.replicas))
	majority := len(order)/2 + 1
	for position, index := range order {
		if position >= majority && isWrite {
			o.lateMessages = append(o.lateMessages, func() { handle(o.replicas[index]) })
		}
	}
	for _, index := range order[:majority] {
		if !o.yield(struct{}{}) {
			panic(crash{})
		}
		handle(o.replicas[index])
	}
}

type coroutine struct {
	resume func() (struct{}, bool)
	stop   func()
}

func (m *model) startOperation(index int, run func(*operation)) (c coroutine) {
	c.resume, c.stop = iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			if cause := recover(); cause != nil && cause != (crash{}) {
				panic(cause)
			}
		}()
		run(&operation{model: m, index: index, clock: m.drawClock(), yield: yield})
	})
	return c
}

// runSeed runs some writes of a key that has an object or a tombstone, and one request that enables versioning.
func runSeed(seed uint64, mutation mutation) *model {
	m := &model{random: rand.New(rand.NewPCG(seed, 0)), mutation: mutation}
	m.hasUnversionedDelete = m.random.IntN(2) == 0
	for range 3 + 2*m.random.IntN(3) {
		m.replicas = append(m.replicas, &replica{current: entry{version: 1, isTombstone: m.hasUnversionedDelete}, isVote: true, history: map[int]entry{}})
	}
	running := []coroutine{m.startOperation(0, func(o *operation) { o.enableVersioning() })}
	for index := range 2 + m.random.IntN(5) {
		isTombstone := m.random.IntN(3) == 0
		running = append(running, m.startOperation(index+1, func(o *operation) { o.write(isTombstone) }))
	}
	for len(running) > 0 {
		index, isRunning := m.random.IntN(len(running)), true
		for stepCount := m.random.IntN(1 << m.random.IntN(7)); stepCount >= 0 && isRunning; stepCount-- {
			_, isRunning = running[index].resume()
		}
		if !isRunning || m.random.IntN(20) == 0 {
			running[index].stop()
			running = slices.Delete(running, index, index+1)
		}
		if len(m.lateMessages) > 0 && m.random.IntN(2) == 0 {
			m.lateMessages[m.random.IntN(len(m.lateMessages))]()
		}
	}
	for _, deliver := range m.lateMessages {
		deliver()
	}
	return m
}

func TestEnablingKeepsEveryVersion(t *testing.T) {
	versionCount := 0
	for seed := range *seedCount {
		m := runSeed(seed, noMutation)
		if found := m.findViolation(); found != "" {
			t.Fatalf("seed %d: %s", seed, found)
		}
		versionCount += len(m.acknowledgedIDs)
	}
	if t.Logf("%d acknowledged versions", versionCount); versionCount < int(*seedCount/4) {
		t.Errorf("expected at least %d", *seedCount/4)
	}
}

func TestRemovingEachRuleCausesAViolation(t *testing.T) {
	for mutation, expected := range map[mutation]violation{
		enableInOneCommit: versionLost, restampWithoutBucket: versionLost, stampBelowStart: versionLost, archiveNullInPlace: newestNotCurrent,
	} {
		t.Run(string(mutation), func(t *testing.T) {
			for seed := range maxSearchSeedCount {
				if runSeed(seed, mutation).findViolation() == expected {
					t.Logf("seed %d", seed)
					return
				}
			}
			t.Errorf("no violation %q in %d seeds", expected, maxSearchSeedCount)
		})
	}
}
