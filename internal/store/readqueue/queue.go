// Package readqueue orders the reads of one disk, and predicts how long another would take. The reads wait in this
// process and not in the kernel, so that one can be dropped, and a tile can pass a copy. See journal/cold-reads.md.
package readqueue

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"plenum/internal/replica"
)

const (
	// The disk gets another read while its current ones are expected to take less than maxRunningTime. A fast or
	// parallel device thus reaches maxDepth, which also bounds the threads and buffers that a hung disk keeps.
	minDepth, maxDepth = 2, 32
	maxRunningTime     = 50 * time.Millisecond
	// A disk has stalled if no read has ended for minStallTime plus stallFactor times the expected time.
	minStallTime = 250 * time.Millisecond
	stallFactor  = 3
	// The speed of a disk is unknown after it has been idle for minIdleTime. That time doubles, up to maxIdleDoublings
	// times in a row, whenever the next read then takes longer than minIdleTime.
	minIdleTime      = 500 * time.Millisecond
	maxIdleDoublings = 4
)

// load is an amount of reads.
type load struct{ count, bytes int64 }

func (l *load) add(count, bytesEach int64) {
	l.count += count
	l.bytes += count * bytesEach
}

// request is a read that waits for its turn.
type request struct {
	bytes int64
	// A piece is background work that also waits for running reads.
	isBackground, isPiece bool
	// isAlone means that the piece began on an idle disk.
	isAlone bool
	// deadline orders the requests. It is when the read would end on an idle disk.
	deadline time.Time
	// admitted is closed when the read may start.
	admitted chan struct{}
}

// Queue belongs to one disk. The zero value is ready, and is safe for concurrent use.
type Queue struct {
	mutex sync.Mutex
	model serviceModel
	// waiting is ordered by deadline. foreground sums its requests that are not background work.
	waiting             []*request
	foreground, running load
	// progressTime is when a read last ended, or began on the idle disk.
	progressTime time.Time
	// foregroundTime is when a read for a client last entered, or was planned.
	foregroundTime time.Time
	// wasIdle means that the next read to end replaces all samples of model.
	wasIdle           bool
	idleDoublingCount int
	pieces            pieceState
	// lastStall is nil unless the reads after a stall have yet to show whether the disk is still slow.
	lastStall *stall
}

// Run calls read, which reads the given number of bytes, when it is its turn. Reads for clients pass a background
// read for up to replica.MaxBackgroundReadDelay. If ctx ends first, Run returns its error instead.
func (q *Queue) Run(ctx context.Context, bytes int64, isBackground bool, read func()) error {
	return q.run(ctx, &request{bytes: bytes, isBackground: isBackground}, read)
}

func (q *Queue) run(ctx context.Context, r *request, read func()) error {
	if !q.enter(r) {
		if r.isPiece {
			defer time.AfterFunc(time.Until(r.deadline), q.admitOverdue).Stop()
		}
		select {
		case <-r.admitted:
		case <-ctx.Done():
			if q.withdraw(r) {
				return ctx.Err()
			}
		}
	}
	if r.isPiece {
		defer q.finishPiece(r, time.Now())
	} else {
		defer q.finish(r.bytes)
	}
	read()
	return nil
}

// enter reports whether r has started. Otherwise r waits.
func (q *Queue) enter(r *request) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := time.Now()
	r.deadline = now.Add(q.model.predict(load{1, r.bytes}))
	if r.isBackground {
		r.deadline = r.deadline.Add(replica.MaxBackgroundReadDelay)
	} else {
		q.foregroundTime = now
	}
	if len(q.waiting) == 0 && q.tryStart(r, now) {
		return true
	}
	r.admitted = make(chan struct{})
	if !r.isBackground {
		q.foreground.add(1, r.bytes)
	}
	index := len(q.waiting)
	for index > 0 && q.waiting[index-1].deadline.After(r.deadline) {
		index--
	}
	q.waiting = slices.Insert(q.waiting, index, r)
	q.admitWaiting(now)
	return false
}

// withdraw reports whether r was still waiting.
func (q *Queue) withdraw(r *request) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	index := slices.Index(q.waiting, r)
	if index >= 0 {
		q.removeWaiting(index)
	}
	return index >= 0
}

func (q *Queue) removeWaiting(index int) *request {
	r := q.waiting[index]
	q.waiting = slices.Delete(q.waiting, index, index+1)
	if !r.isBackground {
		q.foreground.add(-1, r.bytes)
	}
	return r
}

func (q *Queue) finish(bytes int64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := time.Now()
	if now.Sub(q.progressTime) <= minIdleTime {
		q.idleDoublingCount = 0
	} else if q.wasIdle && q.model.weight > 0 {
		q.idleDoublingCount = min(q.idleDoublingCount+1, maxIdleDoublings)
	}
	if q.wasIdle {
		q.model, q.wasIdle = serviceModel{timePerMiB: q.model.timePerMiB, sampleStart: q.model.sampleStart}, false
	}
	if q.lastStall == nil && q.hasStalled(now) {
		q.lastStall = &stall{earlierModel: q.model, end: now, runningCount: q.running.count}
	}
	q.running.add(-1, bytes)
	q.model.recordRead(bytes, now, q.running)
	if q.lastStall != nil && q.lastStall.recordRead(&q.model, bytes, now) {
		q.lastStall = nil
	}
	q.progressTime = now
	q.admitWaiting(now)
}

func (q *Queue) admitWaiting(now time.Time) {
	for index := 0; index < len(q.waiting); {
		switch r := q.waiting[index]; {
		case q.tryStart(r, now):
			close(q.removeWaiting(index).admitted)
		case r.isPiece:
			index++
		default:
			return
		}
	}
}

func (q *Queue) tryStart(r *request, now time.Time) bool {
	switch {
	case r.isPiece:
		return q.tryStartPiece(r, now)
	case q.running.count == 0:
		q.wasIdle, q.progressTime, q.model.sampleStart = q.isOutdated(now), now, now
	case !q.hasRoom(now):
		return false
	case q.hasStalled(now):
		q.model.sampleStart = now
	}
	q.running.add(1, r.bytes)
	return true
}

// hasRoom holds for a stalled disk, because only some of its reads may hang, such as those of a bad sector.
func (q *Queue) hasRoom(now time.Time) bool {
	return q.running.count < minDepth ||
		q.running.count < maxDepth && (q.model.predict(q.running) < maxRunningTime || q.hasStalled(now))
}

func (q *Queue) hasStalled(now time.Time) bool {
	return q.running.count > 0 && now.Sub(q.progressTime) > minStallTime+stallFactor*q.model.predict(q.running)
}

func (q *Queue) isOutdated(now time.Time) bool {
	return q.running.count == 0 && now.Sub(q.progressTime) > minIdleTime<<q.idleDoublingCount
}

// GetEstimate describes a read for a client that would enter the queue now.
func (q *Queue) GetEstimate() replica.ReadEstimate {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := time.Now()
	estimate := replica.ReadEstimate{
		HasBody: true, HasStalled: q.hasStalled(now), IsOutdated: q.isOutdated(now),
		Wait: q.model.predict(q.foreground), TimePerRead: q.model.timePerRead, TimePerMiB: q.model.timePerMiB,
	}
	if q.running.count > 0 {
		// Reads that are overdue are expected to take that long again.
		remaining := q.model.predict(q.running) - now.Sub(q.progressTime)
		estimate.Wait, estimate.Overdue = estimate.Wait+remaining.Abs(), max(0, -remaining)
	}
	return estimate
}

// Read returns the result of read, or the error of ctx if that ends while read waits in queue.
func Read[T any](
	ctx context.Context, queue *Queue, length int64, isBackground bool, read func() (T, error),
) (result T, err error) {
	queueError := queue.Run(ctx, length, isBackground, func() { result, err = read() })
	return result, cmp.Or(queueError, err)
}

// GetWritePieceBytes returns how much the disk can write in about maxRunningTime, or 0 if no client has read lately.
func (q *Queue) GetWritePieceBytes() int64 {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if time.Since(q.foregroundTime) > minIdleTime {
		return 0
	}
	return replica.PieceBytes * max(1, int64(maxRunningTime/max(1, q.model.predict(load{1, replica.PieceBytes}))))
}
