package simulation

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"plenum/test/history"
)

const (
	// Seeds from firstReproposalSeed to firstExpirySeed repropose even one idle record as a batch, so that
	// batches race the conditional writes of the workload.
	firstReproposalSeed = 500_000
	missedKeyCount      = 40
)

func TestReproposalSeeds(t *testing.T) { runSeeds(t, firstReproposalSeed, *seedCount/3) }

func isReproposalSeed(seed uint64) bool { return firstReproposalSeed <= seed && seed < firstExpirySeed }

func (f *injector) runReproposalEpisodes() {
	for range 3 {
		f.scope = f.random.Perm(len(f.members))
		f.stopMemberDuringCatchUp()
		var listings sync.WaitGroup
		for range 3 {
			delay, endpoint := f.drawDuration(500*time.Millisecond, 4*time.Second), f.drawEndpoint(f.random)
			listings.Go(func() {
				time.Sleep(delay)
				f.recorder.List(f.t.Context(), history.Operation{Endpoint: endpoint}, "", 1000)
			})
		}
		f.sleepBetween(500*time.Millisecond, 4*time.Second)
		f.injectAnyFaults()
		listings.Wait()
		f.endFaults()
		f.sleepBetween(200*time.Millisecond, 5*time.Second)
	}
}

// stopMemberDuringCatchUp leaves objects and tombstones for which too few of the running members have voted.
func (f *injector) stopMemberDuringCatchUp() {
	f.waitUntilVoting()
	voters, laggards := f.scope[:f.getMajority()], f.scope[f.getMajority():]
	f.addNote("FAULT kill %v, write, kill node %d and start the others", laggards, voters[0])
	for _, index := range laggards {
		f.impair(index).Kill()
	}
	var writes sync.WaitGroup
	for index := range missedKeyCount {
		target := history.Target{Endpoint: voters[index%len(voters)], Key: fmt.Sprint("missed/", index)}
		if size := drawSize(f.random); f.random.IntN(2) == 0 {
			writes.Go(func() { f.recorder.Put(f.t.Context(), target, size) })
		} else {
			writes.Go(func() { f.recorder.Delete(f.t.Context(), target) })
		}
	}
	writes.Wait()
	f.sleepBetween(100*time.Millisecond, 2*time.Second)
	f.impair(voters[0]).Kill()
	for _, index := range laggards {
		f.members[index].Start()
	}
}
