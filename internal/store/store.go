// Package store is a member's durable copy of all records: a segment log that
// holds the decisions and small bodies, a Pebble index, body files and blob
// files. docs/disk-format.md describes the files.
package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"plenum/internal/record"
	"plenum/internal/register"
	"plenum/internal/replica"
	"plenum/internal/store/bodies"
	"plenum/internal/store/filecache"
)

// ErrReopen marks a stop that Close and Open heal, by rebuilding the index.
var ErrReopen = errors.New("index is corrupt and must be rebuilt")

var errClosed = fmt.Errorf("%w: closed", replica.ErrFailed)

// Store implements replica.Local.
//
// One goroutine, the committer, decides all changes. It appends each group of
// decisions to the log as one frame, syncs it, updates the witness, and only
// then publishes it to the index. So:
//
//   - Whatever a reader sees is durable.
//   - The log holds outcomes, not requests. Replay publishes them again without
//     deciding anything, and the index is always the result of a prefix of the
//     log, whose end it stores.
//   - A segment is deleted only when a flushed index no longer refers to it, and
//     later segments have its current decisions. The log can thus replace the index.
//   - A large body is durable in a body file before its request reaches the committer,
//     and its space is freed only after the index has ceased to refer to it.
//   - A failed sync is never just repeated. After a transient error the data is
//     written again, and after any other nothing is written or acknowledged.
//
// A goroutine takes these in the order shown, and never waits for an earlier one:
//
//  1. maintenanceSlot.
//  2. The lock of one blob.
//  3. The committer, by waiting for a commit. So decide functions take neither of the above.
//  4. publishMutex.
//  5. Pebble's own locks. Its callbacks and indexFS run under them.
//  6. spare.mutex.
//  7. membershipMutex, which fail takes, or the mutex of one of queue, segments,
//     files, bodies and blobs. These are leaves.
type Store struct {
	options Options
	// fs waits for descriptors and memory. Reads of content and writes of blobs use
	// options.FS, and fail instead, because a peer can serve them.
	fs       vfs.FS
	identity identity
	lock     io.Closer

	db *pebble.DB
	// An offline store modifies no file: overlay receives its index writes.
	offline bool
	overlay *pebble.Batch
	index   indexReader
	// publishMutex makes an index change and that of contents one step for
	// takeSnapshot. Lookups do not take it.
	publishMutex sync.Mutex
	contents     atomic.Pointer[contents]

	// membershipMutex guards updates of membership, history and the witness.
	membershipMutex sync.Mutex
	membership      atomic.Pointer[membership]
	history         uint64

	clock    register.Clock
	promises *register.Promises
	// markDue wakes runMarkUpdates. activeGroup is nil between commit groups.
	markDue     chan struct{}
	activeGroup atomic.Pointer[commitGroupState]

	slots     slotTable
	queue     commitQueue
	committer committer
	segments  segmentTable
	files     *filecache.Cache
	blobs     blobTable
	bodies    *bodies.Set
	// savedMounts is the content of the file bodyDisksName.
	savedMounts []bodies.MountRecord
	// checkedMountCount is the result of GetMountCount that checkBlobs has acted on.
	checkedMountCount int

	listingDeletions, backgroundDeletions deletionRanges
	// maintenanceSlot admits one compaction or file check at a time.
	// It guards rewrite, the manifest and the retirement of segments.
	maintenanceSlot chan struct{}
	rewrite         rewriteState
	// keptChangeCount is the number of dead changes that compactDecisionSegments had to leave.
	keptChangeCount atomic.Int64
	// copiedChangeCount counts the changes of logEntries.
	copiedChangeCount atomic.Uint64
	// compactionBacklog is the dead space that the current compaction pass frees.
	compactionBacklog atomic.Int64

	counters   counters
	indexBytes atomic.Int64

	// headroomBytes is the part of the spare space that is not for compaction.
	headroomBytes                 int64
	spare                         spareSpace
	lastNoSpace, lastTransientLog atomic.Pointer[time.Time]

	// running ends when the store stops. Its cause wraps replica.ErrFailed.
	running context.Context
	stop    context.CancelCauseFunc
	// serving is true from the end of Open to the start of Close.
	serving atomic.Bool
	// abortMutex keeps Open from succeeding between abortOpenOrClose's check and its stop.
	abortMutex sync.Mutex
	// userCount counts the calls that use the index. Close adds closedBias, and
	// the last call to leave then signals drained.
	userCount  atomic.Int64
	drained    chan struct{}
	goroutines sync.WaitGroup
	closed     atomic.Bool
	// closing ends the pauses of indexFS, so that the index can be closed.
	closing chan struct{}
}

var _ replica.Local = (*Store)(nil)

const closedBias = -1 << 40

func newStore(options Options, isOffline bool) *Store {
	s := &Store{options: options.withDefaults(), drained: make(chan struct{}, 1), maintenanceSlot: make(chan struct{}, 1)}
	s.fs, s.closing, s.headroomBytes = transientFS{s.options.FS, s}, make(chan struct{}), maxHeadroomBytes
	s.running, s.stop = context.WithCancelCause(context.Background())
	s.membership.Store(&membership{})
	s.contents.Store(&contents{})
	s.queue.ready, s.markDue = make(chan struct{}, 1), make(chan struct{}, 1)
	s.listingDeletions.ready, s.backgroundDeletions.ready = make(chan struct{}, 1), make(chan struct{}, 1)
	s.segments.entries = map[uint64]*segment{}
	s.blobs.entries = map[record.BlobID]*blobState{}
	s.committer.lastChange = make([][8]uint64, s.options.MemTableBytes/1024)
	s.committer.pending = map[string]int{}
	s.offline = isOffline
	s.createFileSets()
	return s
}

// Open opens or creates the store in options.Directory and replays its log.
func Open(options Options) (*Store, error) {
	if options.Member < 0 || options.Member >= options.MemberCount || options.MemberCount > record.MaxMembers {
		return nil, fmt.Errorf("open store: member %d of %d is invalid; a cluster has 1 to %d members",
			options.Member, options.MemberCount, record.MaxMembers)
	}
	s, err := openWithRetries(options)
	if errors.Is(err, ErrReopen) {
		s, err = openWithRetries(options)
	}
	if err != nil {
		return nil, fmt.Errorf("open store in %s: %w", options.Directory, err)
	}
	return s, nil
}

func openWithRetries(options Options) (*Store, error) {
	for deadline := time.Now().Add(openRetryTimeout); ; time.Sleep(transientRetryInterval) {
		if s, err := openOnce(options); !bodies.IsTransient(err) || time.Now().After(deadline) {
			return s, err
		}
	}
}

func openOnce(options Options) (*Store, error) {
	s := newStore(options, false)
	if err := s.start(); err != nil {
		s.stop(errClosed)
		_ = s.Close() // The error of start is the cause.
		return nil, err
	}
	return s, nil
}

func (s *Store) start() error {
	steps := []func() error{s.prepareDirectory, s.openIndex, s.replayLog, s.restoreManifest, s.restorePromises}
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	truncations, err := s.mountBodyDisks()
	if err != nil {
		return err
	}
	s.startSlotBuild()
	s.goroutines.Go(s.runCommitter)
	if err := s.restoreMembership(); err != nil {
		return err
	}
	s.logFailure("marking damage", s.markTruncatedBodies(truncations)) // The next check tries again.
	s.restoreSpareSpace()
	s.abortMutex.Lock()
	s.serving.Store(true)
	s.abortMutex.Unlock()
	s.measureIndex()
	s.goroutines.Go(s.runMarkUpdates)
	s.goroutines.Go(s.runSpareUpdates)
	s.goroutines.Go(s.runCompactions)
	s.goroutines.Go(s.runDecisionCompactions)
	s.goroutines.Go(s.runFileChecks)
	s.goroutines.Go(s.runBodyDiskChecks)
	s.goroutines.Go(s.runBodyReclaims)
	s.goroutines.Go(func() { s.runIndexCompactions(&s.listingDeletions, maxListingPause) })
	s.goroutines.Go(func() { s.runIndexCompactions(&s.backgroundDeletions, maxBackgroundPause) })
	return s.Err()
}

// Close flushes the index, ends all goroutines and releases the directory. It
// keeps the witness, so the member votes again at the next Open.
func (s *Store) Close() error {
	if s.closed.Swap(true) {
		return nil
	}
	if s.serving.Swap(false) {
		_ = s.Flush(context.Background()) // It only shortens the next replay.
	}
	s.stop(errClosed)
	s.goroutines.Wait()
	if s.userCount.Add(closedBias) != closedBias {
		<-s.drained
	}
	s.bodies.Close()
	s.files.EvictAll()
	err := s.committer.closeSegment()
	// Pebble retries in a busy loop from here on, so nothing may block before its Close.
	close(s.closing)
	if s.overlay != nil {
		err = errors.Join(err, s.overlay.Close())
	}
	if s.db != nil {
		// Closing a stopped index reports its refused writes, which lose nothing.
		if closeError := s.db.Close(); closeError != nil {
			s.options.Logger.Debug("index closed with an error", "error", closeError)
		}
	}
	if s.lock != nil {
		err = errors.Join(err, s.lock.Close())
	}
	return err
}

// Stopped is closed when the store has failed or has been closed.
func (s *Store) Stopped() <-chan struct{} { return s.running.Done() }

// Err returns why the store stopped, which wraps replica.ErrFailed, or nil.
func (s *Store) Err() error { return context.Cause(s.running) }

// fail removes the witness and stops the store. It returns Err.
func (s *Store) fail(cause error) error {
	s.updateMembership(func(m *membership) {
		if s.Err() == nil {
			s.options.Logger.Error("store stopped", "error", cause)
			m.stopVoting("the store has stopped: " + cause.Error())
			s.options.Witness.Store(0)
			s.stop(fmt.Errorf("%w: %w", replica.ErrFailed, cause))
		}
	})
	return s.Err()
}

// abortOpenOrClose stops the store if one of those is in progress, since neither may
// wait for cause to end, and reports whether it did. The witness stays, as after a kill.
func (s *Store) abortOpenOrClose(cause error) bool {
	s.abortMutex.Lock()
	defer s.abortMutex.Unlock()
	isAborted := !s.serving.Load()
	if isAborted {
		s.stop(fmt.Errorf("%w: %w", replica.ErrFailed, cause))
	}
	return isAborted
}

func (s *Store) logFailure(operation string, err error) {
	if err != nil && s.Err() == nil {
		s.options.Logger.Warn(operation+" failed", "error", err)
	}
}

// enter keeps the index open until leave, unless it returns an error.
func (s *Store) enter() error {
	for {
		count := s.userCount.Load()
		if s.running.Err() != nil {
			return s.Err()
		}
		if s.userCount.CompareAndSwap(count, count+1) {
			return nil
		}
	}
}

func (s *Store) leave() {
	if s.userCount.Add(-1) == closedBias {
		s.drained <- struct{}{}
	}
}

// serve runs operation, which fills reply, and sets the reply's header.
func serve[R replica.Reply](s *Store, reply R, operation func(reply R) error) (R, error) {
	var none R
	if err := s.enter(); err != nil {
		return none, err
	}
	defer s.leave()
	before := s.membership.Load()
	if err := operation(reply); err != nil {
		return none, err
	}
	*reply.GetReplyHeader() = s.getHeaderSince(before)
	return reply, nil
}

// waitFor blocks until channel delivers or ctx ends. It fails on a stopped store.
func waitFor[T any](ctx context.Context, s *Store, channel <-chan T) error {
	select {
	case <-channel:
		return s.Err()
	case <-ctx.Done():
		return errors.Join(ctx.Err(), s.Err())
	case <-s.running.Done():
		return s.Err()
	}
}

func (s *Store) sleep(ctx context.Context, duration time.Duration) error {
	return waitFor(ctx, s, time.After(duration))
}

// acquire takes a one-element semaphore, which the caller releases by receiving.
func (s *Store) acquire(ctx context.Context, slot chan<- struct{}) error {
	select {
	case slot <- struct{}{}:
		return nil
	case <-ctx.Done():
		return errors.Join(ctx.Err(), s.Err())
	case <-s.running.Done():
		return s.Err()
	}
}

// notify wakes the receiver of a one-element channel.
func notify(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
