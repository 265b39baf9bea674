// Package quorum runs client operations against a majority of the members. A write
// proposes a version to a majority and stores its record on a majority. A read
// returns only a version for which a majority has voted, and commits it first if
// necessary. Package register makes the decisions.
package quorum

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"plenum/internal/cluster"
	"plenum/internal/record"
	"plenum/internal/replica"
)

// Errors of quorum operations. A write that fails may still take effect.
var (
	ErrNoQuorum    = errors.New("no majority completed the request")
	ErrOverloaded  = replica.ErrOverloaded
	ErrDiskFull    = replica.ErrDiskFull
	ErrDamaged     = replica.ErrDamaged
	ErrGuardFailed = replica.ErrGuardFailed
	// ErrAbandoned means that a write stopped because its client had disconnected.
	ErrAbandoned = errors.New("the client has disconnected, or may have done so while the node was stalled; repeat the request")
	// ErrConflict means that concurrent writes kept a conditional write from being
	// sent until its timeout. It has not taken effect, and never will.
	ErrConflict = errors.New("concurrent writes to the key conflict")
	// ErrBodyGone means that the version was overwritten. Read the key again.
	ErrBodyGone = replica.ErrGone
)

// Consistency selects what a read does without a majority.
type Consistency uint8

// The values are part of the disk format.
const (
	// ConsistencyDefault acts as ConsistencyQuorum in this package.
	ConsistencyDefault Consistency = iota
	// ConsistencyQuorum fails with ErrNoQuorum.
	ConsistencyQuorum
	// ConsistencyAvailable answers from the voting members that it can reach.
	ConsistencyAvailable
)

// ParseConsistency returns the consistency that users call name, or the default for "".
func ParseConsistency(name string) (Consistency, error) {
	switch name {
	case "":
		return ConsistencyDefault, nil
	case "quorum":
		return ConsistencyQuorum, nil
	case "available":
		return ConsistencyAvailable, nil
	default:
		return ConsistencyDefault, fmt.Errorf("expected quorum or available, got %q", name)
	}
}

const (
	// queryTimeout keeps a refusal within 2 s even if peers stay silent.
	queryTimeout = 1500 * time.Millisecond
	// availableTimeout is how long an available read waits for a majority.
	availableTimeout = 250 * time.Millisecond
	// transferTimeout bounds calls that wait for a disk. The transport reports
	// an unreachable member much sooner.
	transferTimeout = 10 * time.Second
	// These are the busy periods of the two batchers.
	queryPeriod = 500 * time.Microsecond
	writePeriod = 4 * time.Millisecond
	// Unpaced batches are so short that at 600 writes a second only one in ten has two. extraPacedWrites spans the others.
	extraPacedWrites = 32
)

// Options configure a Coordinator. Zero values select the defaults.
type Options struct {
	// Now is the wall clock for versions. It may be arbitrarily wrong.
	Now func() time.Time
	// Random supplies the writer ID and blob IDs. It must not repeat its output
	// across restarts.
	Random io.Reader
	Logger *slog.Logger
	// HeartbeatInterval is how often each peer's state and latency are sampled.
	HeartbeatInterval time.Duration
	// MinReproposalBatchSize is the number of idle, uncommitted records of one read from which they are reproposed together.
	MinReproposalBatchSize int
	// TombstoneGrace is the minimum age of a purged tombstone.
	TombstoneGrace time.Duration
}

// Metrics count events since the start of the process.
type Metrics struct {
	// Queries were answered by Rounds, of which HedgedRounds timed out on a
	// first-choice peer and WidenedRounds found the first majority divided.
	Queries, Rounds, HedgedRounds, WidenedRounds uint64
	WriteBacks, ReadRepairs, RemoteBodyReads     uint64
	// BypassedLookups and BypassedBodyReads went to peers because this node's disk was slow or busy.
	BypassedLookups, BypassedBodyReads uint64
	// EstimatedReads asked the peers for their queues. RepeatedBodyReads went to a second member before the first answered.
	EstimatedReads, RepeatedBodyReads uint64
	// WaitingRounds had a proposal that waited for a commit. Retries followed a
	// conflict with a promise, and Reproposals gave a record a new version.
	WaitingRounds, Retries, Reproposals uint64
}

// Coordinator runs the client operations of one node.
type Coordinator struct {
	cluster       *replica.Cluster
	configuration cluster.Configuration
	logger        *slog.Logger
	now           func() time.Time
	// writer is that of every version that this process stamps.
	writer   uint64
	keyLocks keyLocks
	// passClocks has the clock at each of the latest multiples of tentativeInterval, newest first.
	passClocks   [minIdlePasses + record.MaxMembers]atomic.Uint64
	clockHistory clockHistory
	// minReproposalBatchSize is that of Options.
	minReproposalBatchSize int
	tombstoneGrace         time.Duration
	health                 health
	// replicas is cluster.Replicas with a boundedReplica for this member.
	replicas []replica.Replica
	// A listing may be slow on a healthy disk, so it has its own guard.
	indexGuard, listGuard diskGuard
	content               contentReader
	// remoteQueries have no local vote, and so need one more peer than queries.
	queries, remoteQueries batcher[*query]
	writes                 batcher[*pendingWrite]
	// sendWindow has replica.MaxUnacknowledgedBytes for the writes that are not combined.
	sendWindow *semaphore.Weighted

	space       spaceState
	writeBacks  singleflight.Group
	readRepairs chan readRepair
	// unchargedListSteps has an element for each abandoned step of a listing.
	unchargedListSteps chan struct{}

	randomMutex sync.Mutex
	random      io.Reader

	counters struct {
		queries, rounds, hedgedRounds, widenedRounds atomic.Uint64
		writeBacks, readRepairs                      atomic.Uint64
		waitingRounds, retries, reproposals          atomic.Uint64
	}

	// lifetime ends at Close. Calls that outlive their request derive from it.
	lifetime context.Context
	cancel   context.CancelFunc
	workers  sync.WaitGroup
	pool     workerPool
}

// New starts a Coordinator.
func New(view *replica.Cluster, options Options) *Coordinator {
	c := &Coordinator{
		cluster:       view,
		configuration: view.GetConfiguration(),
		now:           options.Now,
		keyLocks:      keyLocks{locks: map[string]*keyLock{}},
		logger:        cmp.Or(options.Logger, slog.Default()),
		random:        cmp.Or(options.Random, rand.Reader),
		sendWindow:    semaphore.NewWeighted(replica.MaxUnacknowledgedBytes),
		readRepairs:   make(chan readRepair, readRepairQueueSize),
	}
	c.queries = batcher[*query]{pool: &c.pool, run: c.runRound, busyPeriod: queryPeriod}
	c.remoteQueries = batcher[*query]{pool: &c.pool, run: c.runRound, busyPeriod: queryPeriod}
	c.writes = batcher[*pendingWrite]{pool: &c.pool, run: c.runWrites, busyPeriod: writePeriod, extraPacedCount: extraPacedWrites}
	c.unchargedListSteps = make(chan struct{}, maxUnchargedListSteps)
	c.replicas = slices.Clone(view.Replicas)
	c.lifetime, c.cancel = context.WithCancel(context.Background())
	c.pool.tasks, c.pool.closed = make(chan func()), c.lifetime.Done()
	c.indexGuard.pool, c.listGuard.pool = &c.pool, &c.pool
	c.content.initialize(c)
	c.replicas[view.Self] = newBoundedReplica(view.Replicas[view.Self])
	c.minReproposalBatchSize = cmp.Or(options.MinReproposalBatchSize, maxParallelWriteBacks+1)
	c.tombstoneGrace = cmp.Or(options.TombstoneGrace, replica.DefaultTombstoneGrace)
	if c.now == nil {
		c.now = time.Now
	}
	var writer [8]byte
	c.readRandom(writer[:])
	c.writer = record.NewWriter(binary.BigEndian.Uint64(writer[:]), view.Self)

	interval := cmp.Or(options.HeartbeatInterval, 200*time.Millisecond)
	c.health.gaps.minGapDuration = 2 * interval
	for member := range c.getPeers().All() {
		c.workers.Go(func() { c.repeat(interval, func() { c.sendHeartbeat(member) }) })
	}
	c.workers.Go(func() { c.repeat(interval, c.observeWallClock) })
	c.workers.Go(func() { c.repeat(interval, c.recordClock) })
	c.workers.Go(func() { c.repeat(tentativeInterval, c.sampleClock) })
	c.workers.Go(func() { c.repeat(tentativeInterval, c.resolveTentative) })
	c.workers.Go(func() { c.repeat(diskSampleInterval, c.sampleDisks) })
	c.workers.Go(c.runReadRepairs)
	c.workers.Go(func() { c.repeat(hideInterval, c.hideTombstones) })
	return c
}

// Close fails the operations in progress and stops the background work.
func (c *Coordinator) Close() {
	c.cancel()
	c.workers.Wait()
}

// IsReady reports whether a majority was voting at the last contact. This member counts unless its disk is hung.
func (c *Coordinator) IsReady() bool {
	voters := c.getVoters()
	if c.indexGuard.isHung() || voters&c.getPeers() == 0 && c.content.stalls.isHung() {
		voters.Remove(c.cluster.Self)
	}
	return c.configuration.IsMajority(voters)
}

// getVoters returns the members that were voting at the last contact.
func (c *Coordinator) getVoters() (voters cluster.Set) {
	for member := range c.configuration.Members.All() {
		if c.isVoting(member) {
			voters.Add(member)
		}
	}
	return voters
}

func (c *Coordinator) getPeers() cluster.Set {
	return c.configuration.Members &^ cluster.NewSet(c.cluster.Self)
}

// GetMetrics returns the event counts.
func (c *Coordinator) GetMetrics() Metrics {
	return Metrics{
		Queries:           c.counters.queries.Load(),
		Rounds:            c.counters.rounds.Load(),
		HedgedRounds:      c.counters.hedgedRounds.Load(),
		WidenedRounds:     c.counters.widenedRounds.Load(),
		WriteBacks:        c.counters.writeBacks.Load(),
		ReadRepairs:       c.counters.readRepairs.Load(),
		RemoteBodyReads:   c.content.remoteCount.Load(),
		BypassedLookups:   c.indexGuard.bypassCount.Load(),
		BypassedBodyReads: c.content.bypassCount.Load(),
		EstimatedReads:    c.content.estimateCount.Load(),
		RepeatedBodyReads: c.content.repetitionCount.Load(),
		WaitingRounds:     c.counters.waitingRounds.Load(),
		Retries:           c.counters.retries.Load(),
		Reproposals:       c.counters.reproposals.Load(),
	}
}

// repeat runs step, with interval between runs, until Close.
func (c *Coordinator) repeat(interval time.Duration, step func()) {
	for running := true; running; running = c.sleep(interval) {
		step()
	}
}

// sleep waits for duration, and returns false if Close comes first.
func (c *Coordinator) sleep(duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-c.lifetime.Done():
		return false
	}
}

func (c *Coordinator) readRandom(output []byte) {
	c.randomMutex.Lock()
	defer c.randomMutex.Unlock()
	if _, err := io.ReadFull(c.random, output); err != nil {
		panic("quorum: Options.Random failed: " + err.Error())
	}
}
