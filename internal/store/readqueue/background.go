package readqueue

import (
	"cmp"
	"context"
	"io"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"plenum/internal/store/filesystem"
)

// A device cannot be preempted. While it has had a read for a client within sharingTimeout, background transfers
// therefore reach it in pieces that take about pieceTime, and only while it has room. See journal/scheduler.md.
const (
	sharingTimeout = 10 * time.Second
	pieceTime      = 5 * time.Millisecond
	// A piece ends at a multiple of minPieceBytes, so that it shares no folio of the page cache with the next.
	minPieceBytes, maxPieceBytes = 128 << 10, 2 << 20
	// One piece in smallPiecePeriod has the least size. Others may take twice as long, so that a disk that is limited
	// by seeks or operations keeps its rate.
	smallPiecePeriod = 8
	// Each piece moves an estimate by this factor. It thus follows the median, which other I/O does not distort.
	estimateStep = 1.125
	// A disk works in parallel if a piece beside other transfers takes at most overlapFactor times as long as alone.
	// One piece in depthProbePeriod tests that.
	overlapFactor, depthProbePeriod = 1.25, 128
	// A transfer that has taken splitTimeout continues in the largest pieces, so that it ends on a saturated disk.
	splitTimeout = 2 * time.Second
)

// pieceState has the background transfers of a disk that clients use too.
type pieceState struct {
	runningCount, plannedCount int64
	// The idle disk transfers pieceBytes in the time of a piece, and minPieceBytes in smallSeconds.
	pieceBytes, smallSeconds float64
	// extraDepth is the number of other transfers beside which a piece may start.
	extraDepth float64
}

// IsShared reports whether clients have lately read from the disk.
func (q *Queue) IsShared() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return time.Since(q.foregroundTime) < sharingTimeout
}

// MarkShared records that a client needs content of the disk. Another member may serve it while this one is busy.
func (q *Queue) MarkShared() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.foregroundTime = time.Now()
}

// planPiece returns the end of a piece that begins at start.
func (q *Queue) planPiece(start int64) int64 {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	bytes := max(int64(q.pieces.pieceBytes), minPieceBytes)
	if q.pieces.plannedCount++; q.pieces.plannedCount%smallPiecePeriod == 1 {
		bytes = minPieceBytes
	}
	return (start + bytes + minPieceBytes/2) &^ (minPieceBytes - 1)
}

// tryStartPiece starts a piece if the disk has room for it, or if it has waited until its deadline.
func (q *Queue) tryStartPiece(r *request, now time.Time) bool {
	p := &q.pieces
	otherCount := q.running.count + p.runningCount
	if p.runningCount >= maxDepth || otherCount > int64(p.extraDepth) && now.Before(r.deadline) {
		return false
	}
	p.runningCount++
	r.isAlone = otherCount == 0
	return true
}

// admitOverdue starts the pieces that wait for a transfer that hangs.
func (q *Queue) admitOverdue() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.admitWaiting(time.Now())
}

func (q *Queue) finishPiece(r *request, started time.Time) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.pieces.runningCount--
	if r.isAlone && q.model.sample.count == 0 {
		// The running reads have waited for this piece. As time per operation, that would keep tiles from being divided.
		q.model.sampleStart = time.Now()
	}
	q.pieces.recordPiece(float64(r.bytes), time.Since(started).Seconds(), r.isAlone)
	q.admitWaiting(time.Now())
}

// recordPiece learns the size of pieces from those that began on the idle disk, and their depth from the others.
func (p *pieceState) recordPiece(bytes, seconds float64, isAlone bool) {
	p.smallSeconds, p.pieceBytes = cmp.Or(p.smallSeconds, seconds), max(p.pieceBytes, minPieceBytes)
	pieceSeconds := max(pieceTime.Seconds(), 2*p.smallSeconds)
	expectedSeconds := max(p.smallSeconds, pieceSeconds*bytes/p.pieceBytes)
	switch {
	case isAlone:
		p.extraDepth = max(p.extraDepth, min(p.extraDepth+1.0/depthProbePeriod, 1))
		if bytes > minPieceBytes/2 && bytes < minPieceBytes*3/2 {
			p.smallSeconds = approach(p.smallSeconds, seconds)
		}
		// The time of a much smaller transfer, such as the end of a body, is mostly that of the operation.
		if bytes >= min(p.pieceBytes/2, 4*minPieceBytes) {
			p.pieceBytes = min(approach(p.pieceBytes, bytes*pieceSeconds/(seconds+1e-9)), maxPieceBytes)
		}
	case seconds <= max(overlapFactor*expectedSeconds, pieceTime.Seconds()/2):
		p.extraDepth = min(p.extraDepth+estimateStep-1, maxDepth)
	default:
		p.extraDepth = max(p.extraDepth-0.5, 0)
	}
}

// approach returns the value nearest to sample that is within estimateStep of estimate.
func approach(estimate, sample float64) float64 {
	return min(max(sample, estimate/estimateStep), estimate*estimateStep)
}

// RunInPieces calls transfer for consecutive parts of the range from start to end, as background work.
func (q *Queue) RunInPieces(ctx context.Context, start, end int64, transfer func(start, end int64) error) (err error) {
	for started := time.Now(); start < end && err == nil; {
		pieceEnd, isShared := start+maxPieceBytes, q.IsShared()
		if isShared && time.Since(started) < splitTimeout {
			pieceEnd = q.planPiece(start)
		}
		if end-pieceEnd < minPieceBytes/2 {
			pieceEnd = end
		}
		piece := &request{bytes: pieceEnd - start, isBackground: true, isPiece: isShared}
		if queueError := q.run(ctx, piece, func() { err = transfer(start, pieceEnd) }); queueError != nil {
			return queueError
		}
		start = pieceEnd
	}
	return err
}

// WriteBack sends the dirty pages from start to end of file to a shared disk, as background work. They are not durable
// then. A later sync through file does not repeat an error.
func (q *Queue) WriteBack(file vfs.File, start, end int64) error {
	if !q.IsShared() {
		return nil
	}
	return q.RunInPieces(context.Background(), start, end, func(start, end int64) error {
		return filesystem.WaitForWriteback(file, start, end)
	})
}

// Reader reads File from Queue, in pieces if that is background work.
type Reader struct {
	Context      context.Context
	Queue        *Queue
	File         io.ReaderAt
	IsBackground bool
}

// ReadAt implements io.ReaderAt.
func (r Reader) ReadAt(data []byte, offset int64) (count int, err error) {
	if !r.IsBackground {
		return Read(r.Context, r.Queue, int64(len(data)), false, func() (int, error) { return r.File.ReadAt(data, offset) })
	}
	err = r.Queue.RunInPieces(r.Context, offset, offset+int64(len(data)), func(start, end int64) error {
		pieceCount, err := r.File.ReadAt(data[start-offset:end-offset], start)
		count += pieceCount
		return err
	})
	return count, err
}
