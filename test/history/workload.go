package history

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Keys under "overwritten/" are never deleted, so no 404 for them has an
	// explanation. Those under "deleted/" are, so their common prefixes come and go.
	overwrittenKeyCount, deletedDirectoryCount, keysPerDeletedDirectory = 3, 3, 2
	// keysPerGroup write-once keys share a common prefix.
	keysPerGroup = 32
	burstLength  = 3
	// failureBackoff limits the number of writes with an unknown outcome.
	failureBackoff = 200 * time.Millisecond
)

// Workload shapes the load of Run.
type Workload struct {
	Seed uint64
	// ClientsPerEndpoint defaults to 2. A client keeps its endpoint, so that a
	// paused node does not stop the load on the others.
	ClientsPerEndpoint int
	// Interval separates the bursts of three actions that all clients start at
	// the same instant, to make them race. Default 100 ms.
	Interval time.Duration
}

// client is one sequential source of requests.
type client struct {
	*Recorder
	endpoint int
	random   *rand.Rand
	// keyCount is the number of write-once keys, shared by all clients.
	keyCount *atomic.Int64
	// completed is an acknowledged upload whose Complete has not been repeated.
	completed *upload
}

// Run applies the workload to the history's bucket, which must exist, until ctx
// ends. It lets the requests in flight finish.
func (r *Recorder) Run(ctx context.Context, workload Workload) {
	interval := cmp.Or(workload.Interval, 100*time.Millisecond)
	var clients sync.WaitGroup
	var keyCount atomic.Int64
	for index := range cmp.Or(workload.ClientsPerEndpoint, 2) * len(r.options.Endpoints) {
		c := &client{Recorder: r, endpoint: index % len(r.options.Endpoints), keyCount: &keyCount}
		c.random = rand.New(rand.NewPCG(workload.Seed, uint64(index)))
		clients.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(interval - r.GetTime()%interval) {
				for range burstLength {
					if operation := c.runAction(context.WithoutCancel(ctx)); operation != nil && !operation.isAnswer() {
						time.Sleep(failureBackoff)
						break
					}
				}
			}
		})
	}
	clients.Wait()
}

// runAction makes one random request or sequence, and returns its last request, if any.
func (c *client) runAction(ctx context.Context) *Operation {
	switch choice := c.random.IntN(1000); {
	case choice < 160:
		return c.Put(ctx, c.getTarget(c.chooseHotKey()), c.chooseSize())
	case choice < 260:
		return c.Put(ctx, c.getTarget(formatOnceKey(c.keyCount.Add(1)-1)), c.chooseSize())
	case choice < 320:
		return c.Delete(ctx, c.getTarget(c.chooseDeletedKey()))
	case choice < 345:
		return c.Delete(ctx, c.getTarget(c.chooseOnceKey()))
	case choice < 360:
		return c.DeleteKeys(ctx, c.endpoint, []string{c.chooseDeletedKey(), c.chooseOnceKey(), c.chooseOnceKey()})
	case choice < 380:
		return c.runUpload(ctx)
	case choice < 385:
		return c.raceBucketDeletion(ctx)
	case choice < 440:
		return c.runListing(ctx)
	case choice < 800:
		return c.readKey(ctx, c.chooseHotKey())
	default:
		return c.readKey(ctx, c.chooseOnceKey())
	}
}

func (c *client) getTarget(key string) Target { return Target{Endpoint: c.endpoint, Key: key} }

func formatGroup(index int64) string { return fmt.Sprintf("once/%05d/", index/keysPerGroup) }

func formatOnceKey(index int64) string { return fmt.Sprintf("%s%d", formatGroup(index), index) }

// chooseOnceIndex prefers recent keys, whose writes may still be in flight.
func (c *client) chooseOnceIndex() int64 {
	count := c.keyCount.Load()
	if c.random.IntN(2) == 0 {
		return max(0, count-c.random.Int64N(16))
	}
	return c.random.Int64N(count + 1)
}

func (c *client) chooseOnceKey() string { return formatOnceKey(c.chooseOnceIndex()) }

func (c *client) chooseDeletedKey() string {
	return fmt.Sprintf("deleted/%d/%d", c.random.IntN(deletedDirectoryCount), c.random.IntN(keysPerDeletedDirectory))
}

func (c *client) chooseHotKey() string {
	if c.random.IntN(2) == 0 {
		return c.chooseDeletedKey()
	}
	return fmt.Sprintf("overwritten/%d", c.random.IntN(overwrittenKeyCount))
}

// chooseSize covers bodies that a node keeps in its index, in a segment and in a blob.
func (c *client) chooseSize() int64 {
	switch choice := c.random.IntN(1000); {
	case choice < 350:
		return minBodySize + c.random.Int64N(256)
	case choice < 970:
		return 256 + c.random.Int64N(32<<10)
	case choice < 998:
		return 32<<10 + c.random.Int64N(1<<20)
	default:
		return 8<<20 + c.random.Int64N(1<<20)
	}
}

func (c *client) readKey(ctx context.Context, key string) *Operation {
	operation := Operation{Kind: KindGet, Endpoint: c.endpoint, Key: key, Available: c.random.IntN(5) == 0}
	switch c.random.IntN(5) {
	case 0:
		operation.Kind = KindHead
	case 1:
		operation.Offset, operation.Length = c.random.Int64N(1<<c.random.IntN(18)), 1+c.random.Int64N(1<<c.random.IntN(18))
	}
	return c.Read(ctx, operation)
}

func (c *client) runListing(ctx context.Context) *Operation {
	listings := []struct {
		prefix, delimiter string
		limit             int
	}{
		{"overwritten/", "", 2},
		{"deleted/", "", 1 + c.random.IntN(6)},
		{"deleted/", "/", 1 + c.random.IntN(3)},
		{formatGroup(c.chooseOnceIndex()), "", 8 + c.random.IntN(keysPerGroup)},
		{"", "/", 1000},
	}
	listing := listings[c.random.IntN(len(listings))]
	template := Operation{Endpoint: c.endpoint, Key: listing.prefix, Available: c.random.IntN(5) == 0}
	return c.List(ctx, template, listing.delimiter, listing.limit)
}

// runUpload completes or aborts a multipart upload. It first repeats the
// previous Complete, whose object has usually been replaced by then.
func (c *client) runUpload(ctx context.Context) *Operation {
	if c.completed != nil {
		c.complete(ctx, KindCompleteAgain, c.completed)
		c.completed = nil
	}
	key, size := c.chooseHotKey(), c.chooseSize()
	if c.random.IntN(2) == 0 {
		key = formatOnceKey(c.keyCount.Add(1) - 1)
	}
	if c.random.IntN(40) == 0 {
		size += partSize
	}
	u := c.uploadParts(ctx, c.getTarget(key), size)
	if u == nil {
		return nil
	}
	if c.random.IntN(6) == 0 {
		abort := c.call(ctx, KindUploadStep, u.target, request{method: http.MethodDelete, query: u.query})
		if !abort.IsSuccess() {
			return abort
		}
		return c.complete(ctx, KindCompleteAborted, u)
	}
	operation := c.complete(ctx, KindComplete, u)
	if operation.IsSuccess() {
		c.completed = u
	}
	return operation
}

// raceBucketDeletion deletes a new bucket while writing its first object. If the
// PUT is acknowledged, the object must be readable.
func (c *client) raceBucketDeletion(ctx context.Context) *Operation {
	target := Target{c.endpoint, fmt.Sprintf("%s-%d", c.bucket, c.lastWriteID.Add(1)), "object"}
	if operation := c.CreateBucket(ctx, target); !operation.IsSuccess() {
		return operation
	}
	var deletion sync.WaitGroup
	deleter := Target{Endpoint: c.random.IntN(len(c.options.Endpoints)), Bucket: target.Bucket}
	deletion.Go(func() { c.call(ctx, KindDeleteBucket, deleter, request{method: http.MethodDelete}) })
	time.Sleep(time.Duration(c.random.Int64N(1<<c.random.IntN(19))) * time.Microsecond)
	c.Put(ctx, target, minBodySize)
	deletion.Wait()
	return c.Read(ctx, Operation{Kind: KindGet, Endpoint: c.endpoint, Bucket: target.Bucket, Key: target.Key})
}
