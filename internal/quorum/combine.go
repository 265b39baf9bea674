package quorum

import (
	"context"
	"fmt"
	"slices"
	"time"

	"plenum/internal/members"
	"plenum/internal/replica"
	"plenum/internal/store/extent"
)

const (
	// A write above maxCombinedWriteSize is sent by itself. A batch has at most twice as many bytes.
	maxCombinedWriteSize = members.MaxBatchedWriteBytes
	// maxCombinedWait is how long a slow batch holds back the next one.
	maxCombinedWait = 10 * time.Millisecond
)

// ErrSendWindowFull means that a write timed out before it was sent to any member.
var ErrSendWindowFull = fmt.Errorf("%w: a write was waiting for earlier writes", ErrOverloaded)

// pendingWrite is a small write that waits to share a request with others.
type pendingWrite struct {
	request *replica.ApplyRequest
	size    int
	result  chan []error
}

// replicateCombined is replicate, in one request with concurrent small writes.
func (c *Coordinator) replicateCombined(ctx context.Context, request *replica.ApplyRequest) []error {
	if err := c.space.CheckSpace(request.Items); err != nil {
		return slices.Repeat([]error{err}, len(request.Items))
	}
	results := c.sendOrCombine(ctx, request)
	if len(results) == 1 && request.Items[0].Size > 0 { // Only deletes come in batches.
		results[0] = c.space.ExplainRefusal(results[0])
	}
	return results
}

func (c *Coordinator) sendOrCombine(ctx context.Context, request *replica.ApplyRequest) []error {
	write := &pendingWrite{request: request, result: make(chan []error, 1)}
	isCombinable := true
	for index := range request.Items {
		item := &request.Items[index]
		write.size += len(item.Key) + len(item.Metadata) + len(item.Body)
		if len(item.Body) > maxCombinedWriteSize {
			item.Checksums = extent.ComputeBodyChecksums(item)
		}
		// A combined request can outlive this call, and has no reference to a buffer.
		isCombinable = isCombinable && len(item.Blobs) == 0 && item.Buffer == nil
	}
	if !isCombinable || write.size > maxCombinedWriteSize {
		return c.replicateInWindow(ctx, request, write.size)
	}
	c.writes.Add(write)
	select {
	case results := <-write.result:
		return results
	case <-ctx.Done():
		return slices.Repeat([]error{fmt.Errorf("%w: %w", ErrNoQuorum, ctx.Err())}, len(request.Items))
	}
}

// replicateInWindow is replicate, once sendWindow has size bytes. A burst thus waits here, instead of
// overflowing the queues to the peers and failing after its bodies have been received.
func (c *Coordinator) replicateInWindow(ctx context.Context, request *replica.ApplyRequest, size int) []error {
	cost := int64(min(size, replica.MaxUnacknowledgedBytes))
	if !c.sendWindow.TryAcquire(cost) {
		waitContext, cancel := context.WithTimeout(ctx, members.TransferTimeout)
		defer cancel()
		if err := c.sendWindow.Acquire(waitContext, cost); err != nil {
			err = fmt.Errorf("%w (it has %d bytes): %w", ErrSendWindowFull, size, err)
			return slices.Repeat([]error{err}, len(request.Items))
		}
	}
	defer c.sendWindow.Release(cost)
	return c.replicate(ctx, request)
}

// runWrites sends one request for each group of writes that can share it.
func (c *Coordinator) runWrites(writes []*pendingWrite) {
	finished, groupCount := make(chan struct{}, len(writes)), 0
	for ; len(writes) > 0; groupCount++ {
		var group []*pendingWrite
		first := writes[0].request
		writes = slices.DeleteFunc(writes, func(write *pendingWrite) bool {
			joins := haveEqualChecks(write.request, first)
			if joins {
				group = append(group, write)
			}
			return joins
		})
		go func() {
			c.replicateGroup(group)
			finished <- struct{}{}
		}()
	}
	for timeout := time.After(maxCombinedWait); groupCount > 0; groupCount-- {
		select {
		case <-finished:
		case <-timeout:
			return
		}
	}
}

func haveEqualChecks(a, b *replica.ApplyRequest) bool {
	return a.Origin == b.Origin && (a.Guard == b.Guard || a.Guard != nil && b.Guard != nil && *a.Guard == *b.Guard)
}

func (c *Coordinator) replicateGroup(group []*pendingWrite) {
	combined := &replica.ApplyRequest{Origin: group[0].request.Origin, Guard: group[0].request.Guard, Items: make([]replica.Item, 0, len(group))}
	for _, write := range group {
		combined.Items = append(combined.Items, write.request.Items...)
	}
	if len(group) > 1 && c.cluster.Size() > 2 {
		combined.EncodeOnce()
	}
	results := c.replicate(c.members.Lifetime, combined)
	for _, write := range group {
		itemCount := len(write.request.Items)
		write.result <- results[:itemCount:itemCount]
		results = results[itemCount:]
	}
}
