// Package store is a member's durable copy of all records: a segment log that
// holds the decisions and small bodies, a Pebble index, body files and blob
// files. docs/disk-format.md describes the files.
package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"plenum/internal/record"
	"plenum/internal/recycle"
	"plenum/internal/register"
	"plenum/internal/replica"
	"plenum/internal/store/blobs"
	"plenum/internal/store/bodies"
	"plenum/internal/store/commitlog"
	"plenum/internal/store/datadir"
	"plenum/internal/store/filecache"
	"plenum/internal/store/filesystem"
	"plenum/internal/store/keyindex"
	"plenum/internal/store/lifecycle"
	"plenum/internal/store/tilecache"
)

// ErrReopen marks a stop that Close and Open heal, by rebuilding the index or by opening a replaced data directory.
var ErrReopen = keyindex.ErrCorrupt

var errClosed = errors.New("closed")

const noSpaceAdvice = "free 1 GiB on that file system, enlarge it, or move the data directory to a larger one, " +
	"and start the node again; delete nothing in the data directory but audit logs and index.corrupt"

// openRetryTimeout is how long Open starts again after transient errors.
const openRetryTimeout = 10 * time.Second

// Store implements replica.Repairable.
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
// The log, the index and the body files are packages that never call the store. They share
// only the data directory and the lifecycle, through which any of them can stop it. Package blobs
// calls it only through blobs.Records.
//
// A goroutine takes these in the order shown, and never waits for an earlier one:
//
//  1. maintenanceSlot, or mountsMutex. Neither is held during an operation on a body disk.
//  2. The lock of one blob.
//  3. The committer, by waiting for a commit. So decide functions take neither of the above.
//  4. The locks of the index, in the order that keyindex.Index states.
//  5. The mutex of the data directory's spare files, or that of bodies.
//  6. votingMutex, or the mutex of one of queue, blobs, files and the log's segment table.
//  7. The mutex of the lifecycle.
type Store struct {
	options   Options
	lifecycle *lifecycle.State
	// running is the context of lifecycle, and fs the file system of directory.
	running   context.Context
	directory *datadir.Directory
	fs        vfs.FS
	identity  identity
	// logInode identifies the directory of the segments at Open.
	logInode filesystem.Inode
	// isLogAbsent means that the last checkLogInodes did not find that directory.
	isLogAbsent atomic.Bool

	// An offline store modifies no file.
	offline bool
	// log, index and blobs are nil until the identity has been read.
	log   *commitlog.Log
	index *keyindex.Index
	blobs *blobs.Set

	// votingMutex guards updates of votingState, history and the witness.
	votingMutex sync.Mutex
	votingState atomic.Pointer[votingState]
	history     uint64

	clock    register.Clock
	promises *register.Promises
	// proposalBoundDue wakes runProposalBoundUpdates. activeGroup is nil between commit groups.
	proposalBoundDue chan struct{}
	activeGroup      atomic.Pointer[commitGroupState]

	predecessors   predecessorTable
	replacedBodies replacedBodyTable

	abandoned abandonedBodies
	queue     commitQueue
	committer committer
	files     *filecache.Cache
	tiles     *tilecache.Cache
	bodies    *bodies.Set
	// readQueues order the reads of content from each disk.
	readQueues readQueues
	// watcher tells the checks which files have changed.
	watcher *filesystem.Watcher
	// bodyDirectories is set once the disks are mounted.
	bodyDirectories []*bodyDirectory
	// mountsMutex guards savedMounts, the content of the file bodyDisksName.
	// It is a channel because it is held during a write, and a wait for a sync.Mutex stops virtual time.
	mountsMutex chan struct{}
	savedMounts []bodies.MountRecord
	// unmarkedMountCount is the result of GetMountCount that unmarkRestoredBlobs has acted on.
	unmarkedMountCount int
	// blobCheckDue wakes runBlobChecks.
	blobCheckDue chan struct{}

	// maintenanceSlot admits one compaction or file check at a time.
	// It guards rewrite, the manifest and the retirement of segments.
	maintenanceSlot chan struct{}
	rewrite         commitlog.RewriteState
	// keptChangeCount is the number of dead changes that compactDecisionSegments had to leave.
	keptChangeCount atomic.Int64
	// copiedChangeCount counts the changes of logEntries.
	copiedChangeCount atomic.Uint64
	// compactionBacklog is the dead space that the current compaction pass frees.
	compactionBacklog atomic.Int64

	// scrubEnd is the result of getScrubEnd, or 0.
	scrubEnd atomic.Uint64

	counters   counters
	indexBytes atomic.Int64

	// referenceCount counts the calls that use the index. Close adds closedBias, and
	// the last call of releaseReference then signals drained.
	referenceCount atomic.Int64
	drained        chan struct{}
	goroutines     sync.WaitGroup
	closed         atomic.Bool
}

var _ replica.Repairable = (*Store)(nil)

const closedBias = -1 << 40

func newStore(options Options, isOffline bool) *Store {
	s := &Store{options: options.withDefaults(), drained: make(chan struct{}, 1), maintenanceSlot: make(chan struct{}, 1)}
	s.lifecycle = lifecycle.New(s.options.Logger, s.options.Witness)
	s.running = s.lifecycle.Context()
	s.votingState.Store(&votingState{})
	s.queue.ready, s.proposalBoundDue = make(chan struct{}, 1), make(chan struct{}, 1)
	s.committer.recentChanges = recycle.MakeTable[[4]recentChange](int(s.options.MemTableBytes / 512))
	s.committer.pending, s.blobCheckDue = map[string]int{}, make(chan struct{}, 1)
	s.offline, s.mountsMutex = isOffline, make(chan struct{}, 1)
	s.tiles = tilecache.New(s.options.TileCacheBytes)
	s.createFileSets()
	return s
}

// Open opens or creates the store in options.Directory and replays its log.
func Open(options Options) (*Store, error) {
	if options.Member < 0 || options.Member >= cmp.Or(options.MemberCount, record.MaxMembers) || options.MemberCount > record.MaxMembers {
		return nil, fmt.Errorf("open store: member %d of %d is invalid; a cluster has 1 to %d members",
			options.Member, options.MemberCount, record.MaxMembers)
	}
	s, err := openWithRetries(options)
	if errors.Is(err, ErrReopen) {
		s, err = openWithRetries(options)
	}
	if errors.Is(err, replica.ErrDiskFull) || filesystem.IsNoSpace(err) {
		err = fmt.Errorf("%w; %s", err, noSpaceAdvice)
	}
	if err != nil {
		return nil, fmt.Errorf("open store in %s: %w", options.Directory, err)
	}
	return s, nil
}

func openWithRetries(options Options) (*Store, error) {
	for deadline := time.Now().Add(openRetryTimeout); ; time.Sleep(datadir.RetryInterval) {
		if s, err := openOnce(options); !filesystem.IsTransient(err) || time.Now().After(deadline) {
			return s, err
		}
	}
}

func openOnce(options Options) (*Store, error) {
	s := newStore(options, false)
	if err := s.start(); err != nil {
		s.lifecycle.Stop(errClosed)
		_ = s.Close() // The error of start is the cause.
		return nil, err
	}
	return s, nil
}

func (s *Store) start() error {
	restoreIndex := func() error {
		_, err := s.restoreIndex()
		return err
	}
	for _, step := range []func() error{s.prepareDirectory, restoreIndex, s.restoreManifest, s.restorePromises} {
		if err := step(); err != nil {
			return err
		}
	}
	truncations, err := s.mountBodyDisks()
	if err != nil {
		return err
	}
	s.index.Start(s.recordMaintenanceProgress)
	s.goroutines.Go(s.runCommitter)
	if err := s.restoreVotingState(); err != nil {
		return err
	}
	s.lifecycle.LogFailure("marking damage", s.markTruncatedBodies(truncations)) // The next check tries again.
	mountCount, blobError := s.blobs.CheckAtOpen()
	s.lifecycle.LogFailure("blob check", blobError)
	s.restoreSpareSpace()
	s.lifecycle.SetServing(true)
	s.measureIndex()
	s.goroutines.Go(s.runProposalBoundUpdates)
	s.goroutines.Go(s.directory.RunSpareUpdates)
	s.goroutines.Go(s.runCompactions)
	s.goroutines.Go(s.runDecisionCompactions)
	s.goroutines.Go(s.runSegmentChecks)
	s.goroutines.Go(func() { s.runBlobChecks(mountCount, blobError == nil) })
	s.goroutines.Go(s.runScopeCount)
	s.goroutines.Go(s.runIndexAudit)
	s.goroutines.Go(func() { runFindingsCheck(s) })
	for _, d := range s.bodyDirectories {
		s.goroutines.Go(func() { s.runBodyDiskChecks(d) })
		s.goroutines.Go(func() { s.runBodyReclaims(d) })
		s.goroutines.Go(func() { s.runBlobCollections(d) })
	}
	return s.Err()
}

// Close flushes the index, ends all goroutines and releases the directory. It
// keeps the witness, so the member votes again at the next Open. If a disk hangs, Close returns
// an error within twice Options.CloseTimeout. Only the directory on that disk stays locked until the operation ends.
func (s *Store) Close() error {
	if s.closed.Swap(true) {
		return nil
	}
	if s.lifecycle.SetServing(false) {
		ctx, cancel := context.WithTimeout(context.Background(), s.options.CloseTimeout)
		_ = s.Flush(ctx) // It only shortens the next replay.
		cancel()
	}
	s.lifecycle.Stop(errClosed)
	released := make(chan error, 1)
	go func() { released <- s.releaseFiles() }()
	select {
	case err := <-released:
		return err
	case <-time.After(s.options.CloseTimeout):
		return fmt.Errorf("close store: a file operation in %s has not returned after %s",
			strings.Join(append([]string{s.options.Directory}, s.options.BodyDirectories...), " or "), s.options.CloseTimeout)
	}
}

// releaseFiles waits until nothing uses the stopped store, and closes its files.
func (s *Store) releaseFiles() error {
	s.goroutines.Wait()
	if s.referenceCount.Add(closedBias) != closedBias {
		<-s.drained
	}
	if s.blobs != nil {
		s.blobs.Close()
	}
	s.bodies.Close()
	var err error
	if s.log != nil {
		err = errors.Join(s.log.Close(), s.index.Close())
	}
	err = errors.Join(err, s.directory.Close())
	s.bodies.WaitForCalls()
	s.watcher.Close()
	s.files.EvictAll()
	return err
}

// Stopped is closed when the store has failed or has been closed.
func (s *Store) Stopped() <-chan struct{} { return s.running.Done() }

// Err returns why the store stopped, which wraps replica.ErrFailed, or nil.
func (s *Store) Err() error { return s.lifecycle.Err() }

// acquireReference keeps the index open until releaseReference, unless it returns an error.
func (s *Store) acquireReference() error {
	for {
		count := s.referenceCount.Load()
		if s.running.Err() != nil {
			return s.Err()
		}
		if s.referenceCount.CompareAndSwap(count, count+1) {
			return nil
		}
	}
}

func (s *Store) releaseReference() {
	if s.referenceCount.Add(-1) == closedBias {
		lifecycle.Notify(s.drained) // A read that has suspended its reference may signal again.
	}
}

// serve runs operation, which fills reply, and sets the reply's header.
func serve[R replica.Reply](s *Store, reply R, operation func(reply R) error) (R, error) {
	var none R
	if err := s.acquireReference(); err != nil {
		return none, err
	}
	defer s.releaseReference()
	before := s.votingState.Load()
	if err := operation(reply); err != nil {
		return none, err
	}
	*reply.GetReplyHeader() = s.getHeaderSince(before)
	return reply, nil
}
