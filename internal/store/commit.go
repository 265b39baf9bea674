package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"plenum/internal/replica"
	"plenum/internal/store/commitlog"
	"plenum/internal/store/lifecycle"
	"plenum/internal/store/schema"
)

const (
	// The cost of a request is its bytes plus recordCost for each key.
	recordCost = 1 << 10
	// maxQueueCost bounds each of the two commit queues.
	maxQueueCost = 512 << 20
	// maxGroupCost ends a group. Background requests join a group only below
	// maxBackgroundGroupCost, or half of it beside foreground requests, which
	// bounds how long they delay those.
	maxGroupCost           = 16 << 20
	maxBackgroundGroupCost = 2 << 20
	// A group of maxBackgroundGroupCost takes the committer about twice fastSyncTime. If syncs are slower, the keys of background
	// applies count for less, down to minRecordCost, so that a catch-up does not get one fetch for each sync (journal/catch-up.md).
	fastSyncTime             = 2 * time.Millisecond
	minRecordCost            = recordCost / 16
	syncTimeSmoothingDivisor = 16
	// maxBypassCount is how many groups in a row may exclude a waiting background
	// request, if foreground requests fill them.
	maxBypassCount = 8
	// maxTailSegments bounds the log that a replay has to read.
	maxTailSegments = 4
)

// commitRequest is one atomic step of the committer, or several if decide returns errUnfinished.
type commitRequest struct {
	// The changes that decide makes are committed even if it returns an error.
	decide func(*transaction) error
	// finish, if set, runs exactly once, after the request's changes are visible
	// or have been abandoned, even if the caller no longer waits. It gets the error
	// that abandoned them.
	finish     func(error)
	cost       int64
	background bool
	// keyCount is the number of keys in the cost of an apply or of updateKeys.
	keyCount int64
	// seal makes the group start a new segment.
	seal bool
	// spaceDeadline is set once decide has returned errAwaitsSpace.
	spaceDeadline time.Time

	err  error
	done chan struct{}
}

func (r *commitRequest) complete(err error) {
	r.err = cmp.Or(err, r.err)
	if r.finish != nil {
		r.finish(err)
	}
	close(r.done)
}

type requestList struct {
	requests []*commitRequest
	cost     int64
}

// moveTo appends requests to group while its cost is below limit. There each key of a keyCount costs keyDiscount less.
func (l *requestList) moveTo(group *requestList, limit, keyDiscount int64) {
	for len(l.requests) > 0 && group.cost < limit {
		request := l.requests[0]
		l.requests[0] = nil
		l.requests, l.cost = l.requests[1:], l.cost-request.cost
		group.requests, group.cost = append(group.requests, request), group.cost+request.cost-request.keyCount*keyDiscount
	}
}

type commitQueue struct {
	mutex                  sync.Mutex
	foreground, background requestList
	bypassCount            int
	ready                  chan struct{}
}

// committer is the state that only the committer's goroutine uses, and before it
// starts, the replay.
type committer struct {
	recentChanges recentChanges
	groupCount    uint64
	// pending maps keys to their last change in the current group, for findChange.
	pending map[string]int
	buffer  []byte
	changes []schema.Change
	// syncTime is the moving average of the time that the log takes to write and sync a frame.
	syncTime time.Duration
	deletes  deleteSpace
	// lastUncoveringCommit is that of the last uncoverPeers since Open.
	lastUncoveringCommit uint64
	// collected may be read by any goroutine.
	collected collectedTombstones
}

func (c *committer) getKeyDiscount() int64 {
	return recordCost - max(minRecordCost, int64(recordCost*fastSyncTime/max(c.syncTime, fastSyncTime)))
}

// commit queues request and waits until its outcome is durable and visible. If
// ctx ends first, the request may still take effect.
func (s *Store) commit(ctx context.Context, request *commitRequest) error {
	request.done, request.cost = make(chan struct{}), request.cost+recordCost
	if err := s.enqueue(request); err != nil {
		request.complete(err)
		return err
	}
	if request.background {
		defer lifecycle.BeginWait(ctx, commitCause)()
	}
	select {
	case <-request.done:
		return request.err
	case <-ctx.Done():
		return errors.Join(ctx.Err(), s.Err())
	}
}

// update commits a change that needs no preparation.
func (s *Store) update(decide func(*transaction) error) error {
	return s.commit(context.Background(), &commitRequest{decide: decide})
}

func (s *Store) enqueue(request *commitRequest) error {
	q := &s.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	list := &q.foreground
	if request.background {
		list = &q.background
	}
	if err := s.Err(); err != nil {
		return err
	} else if list.cost >= maxQueueCost {
		return fmt.Errorf("commit queue has %d requests: %w", len(list.requests), replica.ErrOverloaded)
	}
	list.requests, list.cost = append(list.requests, request), list.cost+request.cost
	lifecycle.Notify(q.ready)
	return nil
}

func (q *commitQueue) takeGroup(keyDiscount int64) []*commitRequest {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	var group requestList
	if q.bypassCount >= maxBypassCount {
		q.background.moveTo(&group, 1, keyDiscount)
		q.bypassCount = 0
	}
	q.foreground.moveTo(&group, maxGroupCost, 0)
	limit := int64(maxBackgroundGroupCost)
	if len(group.requests) > 0 {
		limit /= 2
	}
	if group.cost >= limit && len(q.background.requests) > 0 {
		q.bypassCount++
	}
	q.background.moveTo(&group, limit, keyDiscount)
	return group.requests
}

func (s *Store) runCommitter() {
	takeGroup := func() []*commitRequest { return s.queue.takeGroup(s.committer.getKeyDiscount()) }
	for stopped := false; !stopped; {
		stopped = lifecycle.WaitFor(s.running, s.lifecycle, s.queue.ready) != nil
		for group := takeGroup(); len(group) > 0; group = takeGroup() {
			err := s.Err()
			if err == nil {
				s.counters.jobs.commit.BeginStep()
				err = s.commitGroup(group)
				s.counters.jobs.commit.EndStep(nil) // The callers receive the error.
			}
			s.completeGroup(group, err)
		}
	}
}

func (s *Store) commitGroup(group []*commitRequest) error {
	end := s.index.GetOverview().Position
	frame, err := s.log.BeginFrame(end, slices.ContainsFunc(group, func(request *commitRequest) bool { return request.seal }))
	if err != nil {
		return err
	}
	t := s.beginTransaction(frame)
	defer t.finish()
	for _, request := range group {
		request.err = request.decide(t)
	}
	if t.err != nil {
		return t.err
	}
	t.keepScrubPositionInMemory()
	if stateChanged := t.state != s.votingState.Load().MemberState; stateChanged || t.mustLog || len(t.Changes) > 0 {
		if stateChanged || t.mustLog || t.Offset == 0 {
			t.State = &t.state
		}
		earlierSyncTime := s.log.GetCounters().SyncTime
		err := s.index.PrepareDuring(&t.Frame, func() error {
			err := s.log.Append(end, &t.Frame, &t.buffer)
			return cmp.Or(s.checkLogInodes(), err)
		})
		if err != nil {
			return err
		}
		s.committer.syncTime += (s.log.GetCounters().SyncTime - earlierSyncTime - s.committer.syncTime) / syncTimeSmoothingDivisor
		position := end.Advance(&t.Frame)
		position.HasGaps = false
		s.advanceWitness(position.History)
		if err := s.publish(&t.Frame, position); err != nil {
			return s.lifecycle.Fail(err)
		}
	}
	for _, operation := range t.afterPublish {
		if err := operation(); err != nil {
			return s.lifecycle.Fail(err)
		}
	}
	return nil
}

// publish makes a durable frame visible, for commits and replay alike.
func (s *Store) publish(f *commitlog.Frame, position commitlog.Position) error {
	if f.State != nil {
		// Whoever sees a purge must see its clock floor, and whoever sees an epoch
		// must see the records before it.
		s.updateVotingState(func(m *votingState) { m.MergeFences(&f.State.MinEpochs, f.State.ClockFloor) })
	}
	if err := s.index.Publish(f, position); err != nil {
		return err
	}
	if f.State != nil {
		s.updateVotingState(func(m *votingState) { m.MemberState = *f.State })
	}
	if s.lifecycle.IsServing() {
		s.counters.changes.Add(uint64(len(f.Changes)))
		for index := range f.Changes {
			if change := &f.Changes[index]; change.Previous.Version != change.Next.Version {
				s.blobs.MarkReleased(change.Previous.Blobs)
			}
		}
	}
	return s.index.Maintain()
}

// Flush returns when the index files hold every earlier commit, so that the next
// Open has nothing to replay. Commits are durable without it.
func (s *Store) Flush(ctx context.Context) error {
	var flushed <-chan struct{}
	err := s.runInCommitter(ctx, func() (err error) {
		flushed, err = s.index.StartFlush()
		return err
	})
	if err == nil && flushed != nil {
		err = lifecycle.WaitFor(ctx, s.lifecycle, flushed)
	}
	return cmp.Or(err, s.Err())
}

// runInCommitter runs an operation on derived data between two commits.
func (s *Store) runInCommitter(ctx context.Context, operation func() error) error {
	return s.commit(ctx, &commitRequest{decide: func(t *transaction) error {
		t.afterPublish = append(t.afterPublish, operation)
		return nil
	}})
}
