package quorum

import (
	"context"
	"fmt"

	"golang.org/x/sync/semaphore"

	"plenum/internal/members"
	"plenum/internal/record"
	"plenum/internal/replica"
)

const (
	// The admission of its request covers a write-back of up to maxUnchargedWriteBackBytes.
	maxUnchargedWriteBackBytes = 64 << 10
	// maxBlobWriteBacks bounds the write-backs that may copy up to maxShortCopyBytes of blobs, and apart from them the
	// larger ones. Each holds one chunk for each member.
	maxBlobWriteBacks, maxShortCopyBytes = 8, 2 * record.MaxBodySize
)

// writeBackWindows bound the memory of a node's write-backs and reproposals. They are apart from each other and from
// the window of writes, so that no tile waits for the copy of a scan.
type writeBackWindows struct{ bodyBytes, shortCopies, longCopies *semaphore.Weighted }

func newWriteBackWindows() writeBackWindows {
	return writeBackWindows{
		semaphore.NewWeighted(replica.MaxUnacknowledgedBytes), semaphore.NewWeighted(maxBlobWriteBacks), semaphore.NewWeighted(maxBlobWriteBacks),
	}
}

// isLargeWriteBack reports whether committing r again may take a transfer of content that its request does not cover.
func isLargeWriteBack(r *record.Record) bool { return r.Size > maxUnchargedWriteBackBytes }

// runInWindow runs commit, which loads and commits the content of r, when there is room for that.
func (w writeBackWindows) runInWindow(ctx context.Context, r *record.Record, commit func() error) error {
	if !isLargeWriteBack(r) {
		return commit()
	}
	window, cost, timeout := w.bodyBytes, r.Size, members.TransferTimeout
	if len(r.Blobs) > 0 {
		window, cost, timeout = w.shortCopies, 1, blobCopyTimeout
		if r.Size > maxShortCopyBytes {
			window = w.longCopies
		}
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if err := window.Acquire(ctx, cost); err != nil {
		return fmt.Errorf("%w: too many objects are being copied to a node that has missed them: %w", ErrOverloaded, err)
	}
	defer window.Release(cost)
	return commit()
}

// Suspender is a request that can give up what it shares with others.
type Suspender interface {
	// SuspendRequest precedes a long wait, on the goroutine that called the Coordinator. The wait ends
	// with the result.
	SuspendRequest() context.Context
}

type suspenderKey struct{}

// WithSuspender returns a context for reads, which suspend request before they wait for a transfer between other nodes.
func WithSuspender(ctx context.Context, request Suspender) context.Context {
	return context.WithValue(ctx, suspenderKey{}, request)
}

// suspendRequest returns a context that ends with ctx or with the client's connection.
func suspendRequest(ctx context.Context) (context.Context, context.CancelFunc) {
	request, ok := ctx.Value(suspenderKey{}).(Suspender)
	ctx, cancel := context.WithCancel(ctx)
	if !ok {
		return ctx, cancel
	}
	stop := context.AfterFunc(request.SuspendRequest(), cancel)
	return ctx, func() {
		stop()
		cancel()
	}
}
