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
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"plenum/internal/content"
	"plenum/internal/members"
	"plenum/internal/record"
	"plenum/internal/replica"
)

// Errors of quorum operations. A write that fails may still take effect.
var (
	ErrNoQuorum    = members.ErrNoQuorum
	ErrOverloaded  = replica.ErrOverloaded
	ErrDiskFull    = replica.ErrDiskFull
	ErrDamaged     = replica.ErrDamaged
	ErrGuardFailed = replica.ErrGuardFailed
	// ErrAbandoned means that a write stopped because its client had disconnected.
	ErrAbandoned = members.ErrAbandoned
	// ErrConflict means that concurrent writes kept a conditional write from being
	// sent until its timeout. It has not taken effect, and never will.
	ErrConflict = errors.New("concurrent writes to the key conflict")
	// ErrDisksBusy refuses a GET before its first byte.
	ErrDisksBusy = content.ErrDisksBusy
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

// availableTimeout is how long an available read waits for a majority.
const availableTimeout = 250 * time.Millisecond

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
	cluster *members.Cluster
	members *members.Client
	content *content.Reader
	space   *content.Space
	logger  *slog.Logger
	now     func() time.Time
	// writer is the Writer field of every version that this process stamps.
	writer      uint64
	keyLocks    keyLocks
	hungMembers hungMembers
	// passClocks has the clock at each of the latest multiples of tentativeInterval, newest first.
	passClocks   [minIdlePasses + record.MaxMembers]atomic.Uint64
	clockHistory clockHistory
	// minReproposalBatchSize is the fewest idle records of one read that are reproposed together.
	minReproposalBatchSize int
	tombstoneGrace         time.Duration
	// remoteQueries have no local vote, and so need one more peer than queries.
	queries, remoteQueries *members.Batcher[*query]
	writes                 *members.Batcher[*pendingWrite]
	// sendWindow has replica.MaxUnacknowledgedBytes for the writes that are not combined.
	sendWindow *semaphore.Weighted

	writeBackWindows writeBackWindows
	writeBacks       singleflight.Group
	readRepairs      chan readRepair
	// unchargedListSteps has an element for each abandoned step of a listing.
	unchargedListSteps chan struct{}

	randomMutex sync.Mutex
	random      io.Reader

	counters struct {
		queries, rounds, hedgedRounds, widenedRounds atomic.Uint64
		writeBacks, readRepairs                      atomic.Uint64
		waitingRounds, retries, reproposals          atomic.Uint64
	}
}

// New starts a Coordinator.
func New(view *members.Cluster, options Options) *Coordinator {
	c := &Coordinator{
		cluster:          view,
		writeBackWindows: newWriteBackWindows(),
		now:              options.Now,
		keyLocks:         keyLocks{locks: map[string]*keyLock{}},
		logger:           cmp.Or(options.Logger, slog.Default()),
		random:           cmp.Or(options.Random, rand.Reader),
		sendWindow:       semaphore.NewWeighted(replica.MaxUnacknowledgedBytes),
		readRepairs:      make(chan readRepair, readRepairQueueSize),
	}
	if c.now == nil {
		c.now = time.Now
	}
	c.members = members.NewClient(view, c.now)
	c.content, c.space = content.NewReader(c.members), content.NewSpace(c.members)
	c.queries, c.remoteQueries = members.NewQueryBatcher(c.members, c.runRound), members.NewQueryBatcher(c.members, c.runRound)
	c.writes = members.NewWriteBatcher(c.members, c.runWrites, func(write *pendingWrite) int { return write.size })
	c.unchargedListSteps = make(chan struct{}, maxUnchargedListSteps)
	c.minReproposalBatchSize = cmp.Or(options.MinReproposalBatchSize, maxParallelWriteBacks+1)
	c.tombstoneGrace = cmp.Or(options.TombstoneGrace, replica.DefaultTombstoneGrace)
	var writer [8]byte
	c.readRandom(writer[:])
	c.writer = record.NewWriter(binary.BigEndian.Uint64(writer[:]), view.Self)

	interval := cmp.Or(options.HeartbeatInterval, 200*time.Millisecond)
	c.members.Start(interval, c.content.DecayLinkTime)
	c.members.StartPeriodicTask(interval, c.recordClock)
	c.members.StartPeriodicTask(tentativeInterval, c.sampleClock)
	c.members.StartPeriodicTask(tentativeInterval, c.resolveTentative)
	c.members.StartPeriodicTask(tentativeInterval, c.clearProvisional)
	c.members.StartTask(c.runReadRepairs)
	c.members.StartPeriodicTask(hideInterval, c.hideTombstones)
	return c
}

// Close fails the operations in progress and stops the background work.
func (c *Coordinator) Close() { c.members.Close() }

// IsReady reports whether a majority was voting at the last contact. This member counts unless its disk is hung.
func (c *Coordinator) IsReady() bool { return c.members.IsReady() }

// GetJobStates implements replica.JobReporter.
func (c *Coordinator) GetJobStates() []replica.JobState { return c.members.GetJobStates() }

// HasWrongClock reports whether this member's wall clock is minutes away from those of a majority.
func (c *Coordinator) HasWrongClock() bool { return c.members.HasWrongClock() }

// ReadWallTime returns a current time that no single fast clock makes late. It costs a round trip to a majority.
func (c *Coordinator) ReadWallTime(ctx context.Context) (time.Time, error) {
	return c.members.ReadWallTime(ctx)
}

// GetMetrics returns the event counts.
func (c *Coordinator) GetMetrics() Metrics {
	reads := c.content.GetMetrics()
	return Metrics{
		Queries:           c.counters.queries.Load(),
		Rounds:            c.counters.rounds.Load(),
		HedgedRounds:      c.counters.hedgedRounds.Load(),
		WidenedRounds:     c.counters.widenedRounds.Load(),
		WriteBacks:        c.counters.writeBacks.Load(),
		ReadRepairs:       c.counters.readRepairs.Load(),
		RemoteBodyReads:   reads.RemoteReads,
		BypassedLookups:   c.members.IndexGuard.GetBypassCount(),
		BypassedBodyReads: reads.BypassedReads,
		EstimatedReads:    reads.EstimatedReads,
		RepeatedBodyReads: reads.RepeatedReads,
		WaitingRounds:     c.counters.waitingRounds.Load(),
		Retries:           c.counters.retries.Load(),
		Reproposals:       c.counters.reproposals.Load(),
	}
}

func (c *Coordinator) readRandom(output []byte) {
	c.randomMutex.Lock()
	defer c.randomMutex.Unlock()
	if _, err := io.ReadFull(c.random, output); err != nil {
		panic("quorum: Options.Random failed: " + err.Error())
	}
}
