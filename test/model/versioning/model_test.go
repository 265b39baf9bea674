package versioning

import (
	"flag"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

var (
	seedCount      = flag.Uint64("seeds", 10_000, "the number of seeds that run the complete protocol")
	firstSeed      = flag.Uint64("first-seed", 0, "the first of those seeds")
	searchFromZero = flag.Bool("search-from-zero", false, "search for each mutation's counterexample from seed 0")
	logTraces      = flag.Bool("log-traces", false, "log the steps of each mutation's counterexample")
)

// maxSearchSeedCount bounds the search for the counterexample of one mutation.
const maxSearchSeedCount = 200_000

func formatTrace(seed uint64, mutation mutation) string {
	var trace []string
	for _, found := range runSeed(seed, mutation, new(statistics), &trace) {
		trace = append(trace, found.String())
	}
	return strings.Join(trace, "\n")
}

func TestProtocolKeepsItsPromises(t *testing.T) {
	var totals statistics
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		if len(runSeed(seed, noMutation, &totals, nil)) > 0 {
			t.Fatalf("seed %d has a violation:\n%s", seed, formatTrace(seed, noMutation))
		}
	}
	t.Logf("%d seeds: %+v", *seedCount, totals)
	counts := append(totals.acknowledgedCounts[:], totals.promotionCount, totals.currentPurgeCount, totals.historyPurgeCount,
		totals.crashCount, totals.handoffCount, totals.foundHandoffCount, totals.earlyLossCount)
	if minCount := int(*seedCount / 200); slices.Min(counts) < minCount {
		t.Errorf("the event counts are %+v, expected at least %d of each", totals, minCount)
	}
}

func TestRemovingEachRuleCausesAViolation(t *testing.T) {
	for _, test := range counterexamples {
		t.Run(string(test.mutation), func(t *testing.T) {
			startSeed := test.firstSeed
			if *searchFromZero {
				startSeed = 0
			}
			for seed := startSeed; seed < startSeed+maxSearchSeedCount; seed++ {
				violations := runSeed(seed, test.mutation, new(statistics), nil)
				if len(violations) == 0 || violations[0].kind != test.expected {
					continue
				}
				t.Logf("%s at seed %d: %s", test.mutation, seed, violations[0])
				if *logTraces {
					t.Log(formatTrace(seed, test.mutation))
				}
				return
			}
			t.Errorf("no violation %q in %d seeds from %d", test.expected, maxSearchSeedCount, startSeed)
		})
	}
}

// runRefusalAfterSend runs a delete whose first attempt finds a retention expired, and is stored on one replica of three.
// Its retry meets a slow clock and not that replica. A later listing meets the replica again.
func runRefusalAfterSend(mutation mutation) *oracle {
	m := newModel(rand.New(rand.NewPCG(0, 0)), 3, mutation, new(statistics))
	first, second, slow := m.replicas[0], m.replicas[1], m.replicas[2]
	slow.clockOffset, m.spreadRate = -100, 1000
	m.newOperation(&request{kind: putRequest}).runRequest()
	m.newOperation(&request{kind: retainRequest, target: 1, retainUntil: 10}).runRequest()
	m.now, m.spreadRate, slow.isLost = 20, 0, true

	removal := m.newOperation(m.newRequest(deleteVersionRequest))
	m.startOperation(removal)
	for removal.lastSent == 0 {
		removal.resume()
	}
	// The send has chosen first and second, and each step delivers it to one.
	second.isLost, slow.isLost = true, false
	removal.resume()
	removal.resume()
	first.isLost, second.isLost = true, false
	for isRunning := true; isRunning; {
		_, isRunning = removal.resume()
	}

	first.isLost, second.isLost = false, true
	m.checkIdleKey()
	m.oracle.checkRefusals()
	return &m.oracle
}

func TestRefusalAfterSendNeedsAReproposal(t *testing.T) {
	if result := runRefusalAfterSend(noMutation); result.refusedOperations == 0 || len(result.violations) > 0 {
		t.Errorf("the refused operations are %b and the violations %v, expected a refusal and no violation", result.refusedOperations, result.violations)
	}
	expected := []violation{{kind: refusedWriteApplied}}
	if result := runRefusalAfterSend(refuseWithoutReproposal); !slices.Equal(result.violations, expected) {
		t.Errorf("without the reproposal, the violations are %v, expected %v", result.violations, expected)
	}
}

func TestSeedDeterminesTheRun(t *testing.T) {
	for seed := range uint64(100) {
		if first, second := formatTrace(seed, noMutation), formatTrace(seed, noMutation); first != second {
			t.Fatalf("seed %d has two traces:\n%s\n\n%s", seed, first, second)
		}
	}
}
