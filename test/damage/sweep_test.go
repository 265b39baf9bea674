package damage

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zeebo/xxh3"
)

var (
	seed      = flag.Uint64("seed", 1, "selects the content of the histories, the flipped bits and the sample of cases")
	caseCount = flag.Int("cases", 1, "the number of cases to run of each class; 0 runs all")
	logsNodes = flag.Bool("node-logs", false, "print the logs of the nodes")
)

// caseTimeout, in real time, ends a case whose goroutines spin or wait for a mutex. Either stops virtual time.
const caseTimeout = 2 * time.Minute

// sweepCase is one fault. The cases of a class differ only in details.
type sweepCase struct {
	class, name string
	run         func(t *testing.T, seed uint64)
}

// runSweep runs some cases of each class in parallel, each in virtual time.
func runSweep(t *testing.T, listCases func(*history) []sweepCase) {
	var cases []sweepCase
	for _, kind := range historyKinds {
		cases = append(cases, listCases(makeHistory(t, kind))...)
	}
	classes := map[string][]sweepCase{}
	for _, c := range cases {
		classes[c.class] = append(classes[c.class], c)
	}
	sampleSize := 0
	for _, class := range slices.Sorted(maps.Keys(classes)) {
		sample := classes[class]
		if *caseCount > 0 {
			random := rand.New(rand.NewPCG(*seed, xxh3.HashString(class)))
			random.Shuffle(len(sample), func(a, b int) { sample[a], sample[b] = sample[b], sample[a] })
			sample = sample[:min(*caseCount, len(sample))]
		}
		sampleSize += len(sample)
		for _, c := range sample {
			t.Run(c.name, func(t *testing.T) { runCase(t, c) })
		}
	}
	t.Logf("the sample has %d of %d cases in %d classes", sampleSize, len(cases), len(classes))
}

func runCase(t *testing.T, c sweepCase) {
	t.Parallel()
	watchdog := time.AfterFunc(caseTimeout, func() {
		debug.SetTraceback("all")
		panic(fmt.Sprintf("%s has not ended after %s", t.Name(), caseTimeout))
	})
	defer watchdog.Stop()
	synctest.Test(t, func(t *testing.T) { c.run(t, xxh3.HashStringSeed(c.name, *seed)) })
}
