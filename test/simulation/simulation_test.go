package simulation

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime/debug"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/quorum"
	"plenum/internal/repair"
	"plenum/internal/store"
	"plenum/internal/testcluster"
)

var (
	seedCount    = flag.Uint64("seeds", 60, "number of seeds to run")
	firstSeed    = flag.Uint64("first-seed", 1, "first seed to run")
	printHistory = flag.Bool("history", false, "log the history of passing seeds too")
	nodeLogs     = flag.Bool("node-logs", false, "include the nodes' logs in the history")
)

const (
	clientCount  = 5
	episodeCount = 6
)

// run is the state of one seed.
type run struct {
	history
	t       *testing.T
	cluster *testcluster.Cluster
	values  valueTable
}

// Write adds a log line to the history.
func (r *run) Write(line []byte) (int, error) {
	r.addNote("LOG %s", line[:len(line)-1])
	return len(line), nil
}

func TestMain(m *testing.M) {
	// A run's live heap is small, so the default would spend a third of the time
	// in the garbage collector.
	debug.SetGCPercent(400)
	m.Run()
}

func TestSeeds(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := &run{values: valueTable{byETag: map[[16]byte]*writtenValue{}}}
			defer func() {
				if t.Failed() || *printHistory {
					t.Logf("seed %d, %d nodes; run it again with -first-seed %[1]d -seeds 1\n%[3]s",
						seed, getClusterSize(seed), formatEvents(r.events))
				}
			}()
			synctest.Test(t, func(t *testing.T) { r.simulate(t, seed) })
			// The search runs outside the bubble, where its timeout is in real time.
			require.NoError(t, errors.Join(errors.Join(r.violations...), checkEvents(r.events)))
		})
	}
}

func getClusterSize(seed uint64) int { return 3 + 2*int(seed%3) }

// drawOptions varies the timing of the background work between seeds. A slow
// anti-entropy leaves divergence for reads to meet, and a short grace period
// lets purges overtake operations in progress.
func drawOptions(seed uint64) testcluster.Options {
	random := rand.New(rand.NewPCG(seed, 3<<32))
	grace, passInterval := drawDuration(random, time.Millisecond, time.Second), drawDuration(random, 500*time.Millisecond, 20*time.Second)
	segmentBytes, blobGrace := int64(4<<10)<<random.IntN(5), drawDuration(random, 10*time.Millisecond, 10*time.Second)
	return testcluster.Options{
		Size: getClusterSize(seed), Seed: seed, SyncDelay: drawDuration(random, 100*time.Microsecond, 10*time.Millisecond),
		ConfigureStore: func(options *store.Options) {
			options.SegmentBytes, options.CompactionInterval, options.ReleasedBlobGrace = segmentBytes, 3*time.Second, blobGrace
		},
		ConfigureQuorum: func(options *quorum.Options) { options.HeartbeatInterval = time.Second },
		ConfigureRepair: func(options *repair.Options) {
			options.TombstoneGrace, options.PassInterval = grace, passInterval
			options.CallTimeout, options.StatusInterval, options.RecoveryInterval = 5*time.Second, time.Second, 300*time.Millisecond
		},
	}
}

// simulate runs the clients through the fault episodes, heals everything, and
// checks the final state.
func (r *run) simulate(t *testing.T, seed uint64) {
	r.t, r.start = t, time.Now()
	options := drawOptions(seed)
	if *nodeLogs {
		options.Logger = slog.New(slog.NewTextHandler(r, &slog.HandlerOptions{Level: slog.LevelDebug}))
	}
	r.cluster = testcluster.New(t, options)
	for _, b := range allBuckets {
		require.NoError(t, r.cluster.Nodes[0].GetCatalog().CreateBucket(t.Context(), testcluster.NewRootCaller(), b.name))
	}
	faults := newInjector(r, rand.New(rand.NewPCG(seed, 1<<32)))

	ctx, stopClients := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stopClients()
	for index := range clientCount {
		c := &client{run: r, index: index, random: rand.New(rand.NewPCG(seed, 2<<32+uint64(index)))}
		clients.Go(func() { c.runOperations(ctx.Done()) })
	}
	for range episodeCount {
		faults.runEpisode()
	}
	stopClients()
	clients.Wait()
	faults.endAllFaults()
	r.checkFinalState()
}
