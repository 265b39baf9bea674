// Package quorum runs client operations against a majority of the members. Each
// key is a multi-writer ABD register: a write asks a majority for the key's
// version and stores a higher one on a majority, and a read returns only a
// version that a majority holds, writing it back first if necessary.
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
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"plenum/internal/record"
	"plenum/internal/replica"
)

// Errors of quorum operations. A write that fails may still take effect.
var (
	ErrNoQuorum    = errors.New("no majority of nodes is available")
	ErrOverloaded  = replica.ErrOverloaded
	ErrDiskFull    = replica.ErrDiskFull
	ErrDamaged     = replica.ErrDamaged
	ErrGuardFailed = replica.ErrGuardFailed
	// ErrAbandoned means that a write stopped because its client had disconnected.
	ErrAbandoned = errors.New("the client has disconnected")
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
}

// Metrics count events since the start of the process.
type Metrics struct {
	// Queries were answered by Rounds, of which HedgedRounds timed out on a
	// first-choice peer and WidenedRounds found the first majority divided.
	Queries, Rounds, HedgedRounds, WidenedRounds uint64
	WriteBacks, ReadRepairs, RemoteBodyReads     uint64
}

// Coordinator runs the client operations of one node.
type Coordinator struct {
	cluster  *replica.Cluster
	majority int
	logger   *slog.Logger
	clock    clock
	health   health
	latency  latencyWindow
	queries  batcher[*query]
	writes   batcher[*pendingWrite]

	writeBacks  singleflight.Group
	readRepairs chan readRepair

	randomMutex sync.Mutex
	random      io.Reader

	counters struct {
		queries, rounds, hedgedRounds, widenedRounds atomic.Uint64
		writeBacks, readRepairs, remoteBodyReads     atomic.Uint64
	}

	// lifetime ends at Close. Calls that outlive their request derive from it.
	lifetime context.Context
	cancel   context.CancelFunc
	workers  sync.WaitGroup
}

// New starts a Coordinator.
func New(cluster *replica.Cluster, options Options) *Coordinator {
	c := &Coordinator{
		cluster:     cluster,
		majority:    cluster.Majority(),
		logger:      cmp.Or(options.Logger, slog.Default()),
		random:      cmp.Or(options.Random, rand.Reader),
		readRepairs: make(chan readRepair, readRepairQueueSize),
	}
	c.queries = batcher[*query]{run: c.runRound, busyPeriod: queryPeriod, sleep: c.sleep}
	c.writes = batcher[*pendingWrite]{run: c.runWrites, busyPeriod: writePeriod, sleep: c.sleep}
	c.lifetime, c.cancel = context.WithCancel(context.Background())
	if c.clock.now = options.Now; options.Now == nil {
		c.clock.now = time.Now
	}
	var writer [8]byte
	c.readRandom(writer[:])
	c.clock.writer = record.NewWriter(binary.BigEndian.Uint64(writer[:]), cluster.Self)

	interval := cmp.Or(options.HeartbeatInterval, 200*time.Millisecond)
	for member := range cluster.Size() {
		if member != cluster.Self {
			c.workers.Go(func() { c.repeat(interval, func() { c.sendHeartbeat(member) }) })
		}
	}
	c.workers.Go(func() { c.repeat(interval, c.latency.rotate) })
	c.workers.Go(c.runReadRepairs)
	return c
}

// Close fails the operations in progress and stops the background work.
func (c *Coordinator) Close() {
	c.cancel()
	c.workers.Wait()
}

// IsReady reports whether a majority was voting at the last contact.
func (c *Coordinator) IsReady() bool {
	voterCount := 0
	for member := range c.cluster.Size() {
		if c.isVoting(member) {
			voterCount++
		}
	}
	return voterCount >= c.majority
}

// GetForegroundLatency returns the 99th percentile of the reads in the last
// heartbeat interval, or 0 if there were none.
func (c *Coordinator) GetForegroundLatency() time.Duration { return c.latency.getPercentile() }

// GetMetrics returns the event counts.
func (c *Coordinator) GetMetrics() Metrics {
	return Metrics{
		Queries:         c.counters.queries.Load(),
		Rounds:          c.counters.rounds.Load(),
		HedgedRounds:    c.counters.hedgedRounds.Load(),
		WidenedRounds:   c.counters.widenedRounds.Load(),
		WriteBacks:      c.counters.writeBacks.Load(),
		ReadRepairs:     c.counters.readRepairs.Load(),
		RemoteBodyReads: c.counters.remoteBodyReads.Load(),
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
