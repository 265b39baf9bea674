// Package admission bounds the work in progress and divides its memory, so that no group of clients can exhaust the
// node for the others. A request is refused once it has queued for too long. journal/admission.md has the reasons.
//
// A request holds one Reservation. While the node decides how long that lasts, it is in a class that queues when it is
// full. While a client decides, it is in a paced class if that has room, and otherwise the transfer continues with a
// small buffer. So a slow client is never refused for being slow, and never makes another one wait.
package admission

import (
	"cmp"
	"container/list"
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"plenum/internal/s3/transport"
)

// ErrOverloaded is wrapped by every refusal.
var ErrOverloaded = errors.New("reduce the request rate")

// A refusal also wraps one of these errors, unless it is for lack of memory.
var (
	ErrQueueDelay = fmt.Errorf("the request has waited for %v; %w", maxQueueDelay, ErrOverloaded)
	ErrSpool      = errors.New("the node cannot spool a slow transfer")
)

// Class is a kind of work. No class has a fixed share: each may grow to a multiple of the memory that is still free,
// so a class alone gets much of the budget, and any number of them leave some for the next.
type Class uint8

// The classes that Reservation.Reserve accepts.
const (
	// ClassOther has listings, and other requests that have no body.
	ClassOther Class = iota
	// ClassRead has every GET and HEAD of an object until the length of its response is known.
	ClassRead
	ClassTileDownload
	ClassScanDownload
	ClassWrite
	ClassLargeWrite

	// A window, and not memory, limits classNewRead and classNewWrite.
	classNewRead
	classNewWrite
	classPacedDownload
	classPacedUpload
	// classSmallBuffer is bounded by the number of connections and streams, and is never refused.
	classSmallBuffer
	classCount
)

// pacedHeadroom makes a transfer leave room in its paced class for three more of its size, or for many smaller ones.
const pacedHeadroom = 4

var classes = [classCount]struct {
	name string
	// divisor bounds the class to the free memory / divisor.
	divisor int64
	// minBytes is the least that a request reserves, and so bounds concurrency.
	minBytes int64
	// timeout is how long a request waits in the queue. Clients retry only a few
	// times, so transfers that take seconds wait for seconds.
	timeout time.Duration
}{
	ClassOther:         {"listings and other requests", 10, 512 << 10, maxQueueDelay},
	ClassRead:          {"reads", 10, 32 << 10, maxQueueDelay},
	ClassTileDownload:  {"tile downloads", 1, 0, maxQueueDelay},
	ClassScanDownload:  {"large downloads", 4, 0, 10 * time.Second},
	ClassWrite:         {"writes", 1, 320 << 10, maxQueueDelay},
	ClassLargeWrite:    {"large uploads", 4, 0, 20 * time.Second},
	classNewRead:       {name: "reads", timeout: maxQueueDelay},
	classNewWrite:      {name: "writes", timeout: maxQueueDelay},
	classPacedDownload: {divisor: 3},
	classPacedUpload:   {divisor: 3},
}

// Budget is the memory of one node.
type Budget struct {
	// ObserveOverload is called for each read of a tile that has waited for overloadDelay, so that other work can stop
	// before a viewer is refused. It must be set before the first request.
	ObserveOverload func()
	// Sampler, unless nil, enables the limit on reads that saturate the CPUs. It must be set before the first request.
	Sampler Sampler

	spool         spool
	capacityBytes int64

	mutex         sync.Mutex
	freeBytes     int64
	usedBytes     [classCount]int64
	reads, writes window
	readLimit     readLimit
	// arrivedWrites and admittedWrites sum Reservation.writeWeight.
	arrivedWrites, admittedWrites decayingSum
	// queues have the *waiter of each class in order of arrival.
	queues      [classCount]list.List
	waiterCount int
}

type waiter struct {
	reservation *Reservation
	size        int64
	// granted is closed once the reservation holds size bytes.
	granted chan struct{}
}

// NewBudget returns a budget of capacityBytes. Slow transfers use an unnamed file in spoolDirectory, which is
// os.TempDir if empty.
func NewBudget(capacityBytes int64, spoolDirectory string) *Budget {
	return &Budget{ObserveOverload: func() {}, capacityBytes: capacityBytes, freeBytes: capacityBytes, spool: spool{
		directory: cmp.Or(spoolDirectory, os.TempDir()), operations: make(chan struct{}, maxOperationCount), statFS: unix.Statfs,
	}}
}

// Close frees the spool file. No reservation may be in use.
func (b *Budget) Close() { b.spool.close() }

// getFreeBytes requires the mutex. It charges classSmallBuffer with at most half of the capacity: clients decide
// how large that class is, and must not be able to stop the others.
func (b *Budget) getFreeBytes() int64 {
	return b.freeBytes + max(b.usedBytes[classSmallBuffer]-b.capacityBytes/2, 0)
}

// hasRoom requires the mutex.
func (b *Budget) hasRoom(class Class, size int64) bool {
	return (b.usedBytes[class]+size)*classes[class].divisor <= b.getFreeBytes()-size
}

// canAdmit requires the mutex. It lets each class run one request, however small the budget is.
func (b *Budget) canAdmit(class Class, size int64) bool {
	if b.getWindow(class) != nil {
		return b.isWindowOpen(class)
	}
	return b.usedBytes[class] == 0 || b.hasRoom(class, size)
}

// assign replaces what r holds. It requires the mutex.
func (b *Budget) assign(r *Reservation, class Class, size int64) {
	b.usedBytes[r.class] -= r.size
	b.usedBytes[class] += size
	b.freeBytes += r.size - size
	r.class, r.size = class, size
}

// grant is assign for a request that canAdmit has accepted. It requires the mutex.
func (b *Budget) grant(r *Reservation, class Class, size int64) {
	b.assign(r, class, size)
	if window := b.getWindow(class); window != nil {
		r.work = &work{window: window}
		r.work.resize(size)
	}
	if class == classNewWrite {
		b.admittedWrites.add(r.writeWeight)
	}
}

// unlock admits the waiters for which there is now room, and releases the mutex.
func (b *Budget) unlock() {
	for class := Class(0); b.waiterCount > 0 && class < classCount; class++ {
		queue := &b.queues[class]
		for queue.Len() > 0 && b.canAdmit(class, queue.Front().Value.(*waiter).size) {
			next := queue.Remove(queue.Front()).(*waiter)
			b.waiterCount--
			b.grant(next.reservation, class, next.size)
			close(next.granted)
		}
	}
	b.mutex.Unlock()
}

// Reservation is the memory of one request. Its methods must not be called concurrently.
type Reservation struct {
	budget *Budget
	// queuedBytes is charged while the request waits.
	queuedBytes int64
	class       Class
	size        int64
	// requestedBytes is what the last Reserve or move has asked for, before the minBytes of its class.
	requestedBytes int64
	// readDelay is how long a read has waited in all of its queues, which share one timeout.
	readDelay   time.Duration
	writeWeight float64
	// work is nil unless the request is in a window.
	work *work
	// spooled is nil until the request has used the spool.
	spooled *spoolSlot
}

// NewReservation returns an empty reservation for a request that occupies queuedBytes even while it waits.
func (b *Budget) NewReservation(queuedBytes int64) Reservation {
	return Reservation{budget: b, queuedBytes: queuedBytes}
}

// Reserve replaces what r holds by size bytes of class. It waits for at most the timeout of that class.
func (r *Reservation) Reserve(ctx context.Context, class Class, size int64) error {
	return r.reserveWithin(ctx, class, size, classes[class].timeout)
}

func (r *Reservation) reserveWithin(ctx context.Context, class Class, size int64, timeout time.Duration) error {
	b := r.budget
	r.requestedBytes, size = size, max(size, classes[class].minBytes)
	if class == r.class && size == r.size {
		return nil
	}
	b.mutex.Lock()
	defer b.unlock()
	// A request that grows within its class has had its turn.
	hasTurn := r.class == class && r.size > 0 || b.queues[class].Len() == 0
	b.assign(r, class, 0)
	if hasTurn && b.canAdmit(class, size) {
		b.grant(r, class, size)
		return nil
	}
	cause := ErrOverloaded
	if r.queuedBytes == 0 || r.queuedBytes <= b.freeBytes/2 {
		b.assign(r, classSmallBuffer, r.queuedBytes)
		w := &waiter{reservation: r, size: size, granted: make(chan struct{})}
		element := b.queues[class].PushBack(w)
		b.waiterCount++
		b.unlock()
		if class == classNewRead || class == ClassRead || class == ClassTileDownload {
			defer time.AfterFunc(overloadDelay, b.ObserveOverload).Stop()
			startTime := time.Now()
			defer func() { r.readDelay += time.Since(startTime) }()
			timeout -= r.readDelay
		}
		select {
		case <-w.granted:
		case <-time.After(timeout):
		case <-ctx.Done():
		}
		b.mutex.Lock()
		if r.class == class {
			return nil
		}
		b.queues[class].Remove(element)
		b.waiterCount--
		b.assign(r, class, 0)
		if b.getWindow(class) != nil {
			cause = ErrQueueDelay
		}
	}
	return fmt.Errorf("the node has too many concurrent %s; %w", classes[class].name, cause)
}

// move replaces what r holds, even if that exceeds the limit of class.
func (r *Reservation) move(class Class, size int64) {
	r.budget.mutex.Lock()
	defer r.budget.unlock()
	r.requestedBytes = size
	r.budget.assign(r, class, max(size, classes[class].minBytes))
}

// moveToPaced moves size bytes to a paced class and returns true, or else reduces r to a small buffer.
func (r *Reservation) moveToPaced(class Class, size int64) bool {
	b := r.budget
	b.mutex.Lock()
	defer b.unlock()
	b.assign(r, classSmallBuffer, transport.SmallBufferBytes)
	hasRoom := b.hasRoom(class, size*pacedHeadroom)
	if hasRoom {
		b.assign(r, class, size)
	}
	return hasRoom
}

// YieldDownload reports whether a response may hold size bytes for as long as its client takes. Otherwise the caller
// must continue in chunks of transport.SmallChunkBytes. It may ask again later.
func (r *Reservation) YieldDownload(size int64) (mayKeep bool) {
	return r.moveToPaced(classPacedDownload, size)
}

// KeepDownload charges size bytes that YieldDownload has refused, and that cannot be read again.
func (r *Reservation) KeepDownload(size int64) { r.move(classPacedDownload, size) }

// KeepSmallBuffer reduces r to what a response of at most transport.SmallChunkBytes needs.
func (r *Reservation) KeepSmallBuffer() { r.move(classSmallBuffer, transport.SmallBufferBytes) }

// Release frees what r holds. It may be repeated.
func (r *Reservation) Release() {
	r.FinishWork()
	if r.size > 0 {
		r.move(classSmallBuffer, 0)
	}
	if r.spooled != nil {
		r.spooled.release()
		r.spooled = nil
	}
}
