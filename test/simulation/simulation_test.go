package simulation

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"plenum/internal/catalog"
	"plenum/internal/quorum"
	"plenum/internal/repair"
	"plenum/internal/store"
	"plenum/internal/testcluster"
	"plenum/test/history"
)

var (
	seedCount    = flag.Uint64("seeds", 60, "number of seeds to run")
	firstSeed    = flag.Uint64("first-seed", 1, "first seed to run")
	printHistory = flag.Bool("history", false, "log the history of passing seeds too")
	nodeLogs     = flag.Bool("node-logs", false, "include the nodes' logs in the history")
)

const (
	clientCount = 5
	mainBucket  = "main"
	// requestTimeout is short enough that paused nodes do not stop all clients.
	requestTimeout = 4 * time.Second
	// diskBytes holds a run's data many times over.
	diskBytes = 256 << 20
)

// run is the state of one seed.
type run struct {
	// resumesPasses ends the effect of suspendPasses.
	resumesPasses bool
	t             *testing.T
	cluster       *testcluster.Cluster
	recorder      *history.Recorder
	// hasGateway means that another node than an operation's endpoint may answer it.
	hasGateway bool
	// undecidablePeriods are the times in the history during which a damaged failed write may block its key.
	undecidablePeriods []period

	// backupReads stand for the checkpoints of a backup.
	backupReads []history.Operation

	mutex  sync.Mutex
	notes  []note
	expiry history.ExpiryModel
}

// note is a line of the printed history.
type note struct {
	time time.Duration
	text string
}

func (r *run) addNote(format string, arguments ...any) {
	// Reading the recorder's clock would advance it, and the logs would change the history.
	now := time.Since(r.recorder.GetHistory().StartTime)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.notes = append(
		r.notes,
		note{now, fmt.Sprintf("%11.6f %11s  ", now.Seconds(), "") + fmt.Sprintf(format, arguments...)},
	)
}

// Write adds a log line to the history.
func (r *run) Write(line []byte) (int, error) {
	r.addNote("LOG %s", line[:len(line)-1])
	return len(line), nil
}

// printNotes shows the faults of a run that the test's timeout is about to end.
func (r *run) printNotes(seed uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, n := range r.notes {
		fmt.Printf("seed %d: %s\n", seed, n.text)
	}
}

// formatHistory returns one line for each note and operation, in the order of their starts.
func (r *run) formatHistory() string {
	lines := slices.Clone(r.notes)
	for _, operation := range slices.Concat(r.recorder.GetHistory().Operations, r.backupReads) {
		lines = append(lines, note{operation.Start, operation.String()})
	}
	slices.SortStableFunc(lines, func(a, b note) int { return cmp.Compare(a.time, b.time) })
	var text strings.Builder
	for _, line := range lines {
		fmt.Fprintln(&text, line.text)
	}
	return text.String()
}

func TestMain(m *testing.M) {
	// A run's live heap is small, so the default would spend a third of the time
	// in the garbage collector.
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(400)
	}
	m.Run()
}

func TestSeeds(t *testing.T) { runSeeds(t, *firstSeed, *seedCount) }

func runSeeds(t *testing.T, first, count uint64) {
	for seed := first; seed < first+count; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := &run{}
			defer func() {
				text := r.formatHistory()
				t.Logf("seed %d has %d nodes and the history digest %016x", seed, getClusterSize(seed), xxh3.HashString(text))
				if t.Failed() || *printHistory {
					t.Logf("\n%s", text)
				}
			}()
			if deadline, hasDeadline := t.Deadline(); hasDeadline {
				defer time.AfterFunc(time.Until(deadline)-2*time.Second, func() { r.printNotes(seed) }).Stop()
			}
			synctest.Test(t, func(t *testing.T) { r.simulate(t, seed) })
			if seed >= firstRecoverySeed {
				return // The restore of a cluster is not linearizable.
			}
			// The search runs outside the bubble, where its timeout is in real time.
			report := history.Check(r.expiry.AddTo(r.excuseUndecidableWrites(addBackupReads(r.recorder.GetHistory(), r.backupReads))))
			require.True(t, len(report.Violations) == 0, "%s", report)
		})
	}
}

func getClusterSize(seed uint64) int {
	if seed >= firstRecoverySeed {
		return getRecoveryClusterSize(seed)
	}
	if isMembershipSeed(seed) {
		return getMembershipClusterSize(seed)
	}
	return 3 + 2*int(seed%3)
}

// drawOptions varies the timing of the background work between seeds. A slow
// anti-entropy leaves divergence for reads to meet, and a short grace period
// lets purges overtake operations in progress.
func drawOptions(seed uint64) testcluster.Options {
	random := rand.New(rand.NewPCG(seed, 3<<32))
	drawDuration := func(low, high time.Duration) time.Duration { return history.DrawDuration(random, low, high) }
	grace, passInterval := drawDuration(time.Millisecond, time.Second), drawDuration(500*time.Millisecond, 20*time.Second)
	segmentBytes, blobGrace := int64(4<<10)<<random.IntN(5), drawDuration(10*time.Millisecond, 10*time.Second)
	memTableBytes, hasProductionIntervals := int64(16<<10)<<random.IntN(3), random.IntN(8) == 0
	return testcluster.Options{
		Size: getClusterSize(seed), Seed: seed, DiskBytes: diskBytes,
		SyncDelay:     drawDuration(100*time.Microsecond, 10*time.Millisecond),
		BodyDiskCount: []int{0, 2, 3}[random.IntN(3)],
		ConfigureStore: func(options *store.Options) {
			options.SegmentBytes, options.MemTableBytes = segmentBytes, memTableBytes
			options.CompactionInterval, options.ReleasedBlobGrace = 3*time.Second, blobGrace
			options.CheckInterval = []time.Duration{2 * time.Second, time.Minute}[seed/3%2]
		},
		ConfigureQuorum: func(options *quorum.Options) {
			options.HeartbeatInterval = time.Second
			if isReproposalSeed(seed) {
				options.MinReproposalBatchSize = 1
			}
		},
		ConfigureRepair: func(options *repair.Options) {
			options.TombstoneGrace, options.PassInterval, options.CallTimeout = grace, passInterval, 5*time.Second
			options.StatusInterval, options.RecoveryInterval = time.Second, 300*time.Millisecond
			if hasProductionIntervals {
				// The five minutes of convergence are promised for these.
				*options = repair.Options{Now: options.Now, Logger: options.Logger, Quarantine: options.Quarantine}
			}
			if seed >= firstRecoverySeed {
				options.MaxUnseenRollbacks = new(getMaxUnseenRollbacks(seed))
			}
		},
	}
}

// drawEndpoint returns a running node, or any if none runs.
func (r *run) drawEndpoint(random *rand.Rand) (member int) {
	for _, member = range random.Perm(len(r.cluster.Nodes)) {
		if r.cluster.Nodes[member].IsRunning() {
			break
		}
	}
	if r.cluster.Nodes[member].Name == "" {
		return 0 // A spare node has never had a process.
	}
	return member
}

// drawSize returns the size of a body that is kept in the index, or more often of
// one in the log or in a body file. Multipart uploads store each as a blob.
func drawSize(random *rand.Rand) int64 {
	if random.IntN(4) == 0 {
		return 32
	}
	return 300 + random.Int64N(4700)
}

// simulate runs the clients through the fault episodes, heals everything, and
// checks the final state.
func (r *run) simulate(t *testing.T, seed uint64) {
	options, b := drawOptions(seed), &backend{isVersioned: isVersioningSeed(seed)}
	if isMembershipSeed(seed) {
		options.SpareCount = membershipNodeCount - options.Size
	}
	if isTransferSeed(seed) {
		r.suspendPasses(&options)
	}
	clientOptions := history.Options{Endpoints: make([]string, options.Size+options.SpareCount), Backend: b, Bucket: mainBucket, Timeout: requestTimeout}
	if isHandoffSeed(seed) {
		clientOptions.Backend, r.hasGateway = gatewayBackend{b, seed}, true
	}
	r.t, r.recorder = t, history.NewRecorder(clientOptions)
	if seed >= firstExpirySeed {
		r.expiry = history.ExpiryModel{DayLength: expiryDay, Tolerance: expiryTolerance}
		options.ConfigureCatalog = func(options *catalog.Options) { options.LifecycleDay = expiryDay }
	}
	if *nodeLogs {
		options.Logger = slog.New(slog.NewTextHandler(r, &slog.HandlerOptions{Level: slog.LevelDebug}))
	}
	t.Cleanup(r.recorder.Close) // It runs after the cluster has stopped, which ends every handler.
	r.cluster = testcluster.New(t, options)
	b.cluster = r.cluster
	if seed >= firstRecoverySeed {
		r.simulateRecoveries(seed)
		return
	}
	if seed >= firstRestoreSeed {
		r.simulateRestores(seed)
		return
	}
	if isMembershipSeed(seed) {
		r.simulateMembership(seed, b)
		return
	}
	creation := r.recorder.CreateBucket(t.Context(), history.Target{})
	require.True(t, creation.IsSuccess(), "%s", creation)
	faults := newInjector(r, rand.New(rand.NewPCG(seed, 1<<32)))

	workload := history.Workload{
		Seed: seed, ClientCount: clientCount, DrawEndpoint: r.drawEndpoint, DrawSize: drawSize, IsVersioned: b.isVersioned,
		Interval:   faults.drawDuration(100*time.Millisecond, 600*time.Millisecond),
		Contention: []float64{0, 0, 0.3, 0.7}[faults.random.IntN(4)],
	}
	ctx, stopClients := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stopClients()
	var backup *backupRun
	if isBackupSeed(seed) {
		backup = newBackupRun(r, seed, options.Logger)
		clients.Go(func() { backup.runProcesses(ctx) })
	}
	if seed >= firstExpirySeed {
		clients.Go(func() { r.runExpiryClients(ctx, seed) })
		faults.runExpiryEpisodes()
	} else {
		clients.Go(func() { r.recorder.Run(ctx, workload) })
		if isReproposalSeed(seed) {
			faults.runReproposalEpisodes()
		} else {
			faults.runEpisodes()
		}
	}
	stopClients()
	clients.Wait()
	if seed >= firstExpirySeed {
		faults.checkExpiryProgress()
	}
	faults.endAllFaults()
	faults.checkFinalState()
	if backup != nil {
		r.backupReads = backup.finish()
	}
}
