package s3

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"plenum/internal/record"
	"plenum/internal/replica"
)

// class is a kind of work with its own memory budget, so that no kind can
// starve another. A request reserves an estimate of the bytes that it buffers
// and holds them until its response is sent.
type class uint8

const (
	// classOther has listings, and other requests that have no body.
	classOther class = iota
	// classRead has every GET and HEAD of an object until its response is ready.
	// One with more than smallBodyBytes moves to one of the next three classes
	// once its length is known.
	classRead
	// classTileBody is one chunk, which a socket buffer usually takes at once.
	classTileBody
	classLargeTileBody
	classLargeRead
	classWrite
	classLargeWrite
	classCount
)

const (
	smallBodyBytes = 32 << 10
	maxTileBytes   = record.MaxBodySize
	// streamBytes estimates the buffers of a transfer of several chunks.
	streamBytes = 2 * replica.BlobChunkSize
	// xmlExpansion estimates the memory to decode one byte of XML.
	xmlExpansion = 8
	// shareCount is the sum of the shares of all classes.
	shareCount = 24
)

var classes = [classCount]struct {
	name string
	// share is in units of Limits.BufferBytes / shareCount.
	share int64
	// minBytes is the least that a request reserves, and so bounds concurrency.
	minBytes int64
	// timeout is how long a request waits in the queue. Clients retry only a few
	// times, so transfers that take seconds wait for seconds.
	timeout time.Duration
}{
	classOther:         {"listings and other requests", 2, 512 << 10, time.Second},
	classRead:          {"reads", 2, smallBodyBytes, 50 * time.Millisecond},
	classTileBody:      {"tile downloads", 3, smallBodyBytes, 250 * time.Millisecond},
	classLargeTileBody: {"large tile downloads", 3, replica.BlobChunkSize, time.Second},
	classLargeRead:     {"large downloads", 2, streamBytes, 10 * time.Second},
	classWrite:         {"writes", 10, 320 << 10, time.Second},
	classLargeWrite:    {"large uploads", 2, 2 * streamBytes, 20 * time.Second},
}

type budget struct {
	*semaphore.Weighted
	capacity int64
	// waiterCount tells stalled transfers that their bytes are needed.
	waiterCount atomic.Int32
}

func newBudgets(bufferBytes int64) []budget {
	budgets := make([]budget, classCount)
	for class := range budgets {
		capacity := max(1, bufferBytes/shareCount*classes[class].share)
		budgets[class] = budget{Weighted: semaphore.NewWeighted(capacity), capacity: capacity}
	}
	return budgets
}

// admitRequest precedes authorization, so it reserves nothing for a request body.
func (x *exchange) admitRequest() error {
	class := routes[x.operation].class
	if x.operation == OperationPutObject {
		// The operation reports an invalid length.
		size, _ := x.getContentSize()
		class = x.getUploadClass(size)
	}
	if class == classLargeWrite {
		// Its few slots are for bodies, and admitUpload takes one.
		return nil
	}
	return x.reserveBudget(class, 0)
}

func (x *exchange) getUploadClass(size int64) class {
	if size > maxTileBytes {
		return classLargeWrite
	}
	return routes[x.operation].class
}

// admitUpload runs once the caller is authorized, before size bytes are received or copied.
func (x *exchange) admitUpload(size int64) error {
	if x.getUploadClass(size) == classLargeWrite {
		return x.reserveBudget(classLargeWrite, 0)
	}
	// The catalog holds the whole body of a tile in memory.
	return x.reserveBudget(classWrite, size)
}

// admitResponseBody runs before the first chunk of an object is loaded.
func (x *exchange) admitResponseBody(length int64, isUnchunked bool) error {
	if length <= smallBodyBytes {
		return nil
	}
	switch {
	case length <= replica.BlobChunkSize:
		return x.reserveBudget(classTileBody, length)
	case isUnchunked:
		return x.reserveBudget(classLargeTileBody, length)
	case length <= maxTileBytes:
		return x.reserveBudget(classLargeTileBody, 0)
	default:
		return x.reserveBudget(classLargeRead, 0)
	}
}

// reserveBudget replaces what the request holds.
func (x *exchange) reserveBudget(class class, size int64) error {
	budget := &x.server.budgets[class]
	size = min(max(size, classes[class].minBytes), budget.capacity)
	if class == x.reservedClass && size == x.reservedBytes {
		return nil
	}
	x.releaseBudget(x.reservedClass)
	if !budget.TryAcquire(size) {
		ctx, cancel := context.WithTimeout(x.server.ctx, classes[class].timeout)
		defer cancel()
		budget.waiterCount.Add(1)
		defer budget.waiterCount.Add(-1)
		if budget.Acquire(ctx, size) != nil {
			return codeSlowDown.newError("the node has too many concurrent %s; reduce the request rate", classes[class].name)
		}
	}
	x.reservedClass, x.reservedBytes = class, size
	return nil
}

// releaseBudget does nothing unless the request holds bytes of that class.
func (x *exchange) releaseBudget(class class) {
	if x.reservedBytes > 0 && x.reservedClass == class {
		x.server.budgets[class].Release(x.reservedBytes)
		x.reservedBytes = 0
	}
}
