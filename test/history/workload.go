package history

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Keys under "overwritten/" are never deleted, so no 404 for them has an
	// explanation. Those under "deleted/" are, so their common prefixes come and go.
	overwrittenKeyCount, deletedDirectoryCount, keysPerDeletedDirectory = 3, 3, 2
	// Keys under "swapped/" get only conditional writes.
	swappedKeyCount = 2
	// keysPerGroup write-once keys share a common prefix. No later write conceals
	// the loss or the resurrection of such a key.
	keysPerGroup = 32
	burstLength  = 3
	// failureBackoff limits the number of writes with an unknown outcome.
	failureBackoff = 200 * time.Millisecond
)

var (
	// skewedKeys are written the more rarely the later they are listed, so that some
	// stay unchanged across several faults. Their names are hard cases for listings.
	skewedKeys = []string{"b", "d/1", "e/1", "a", "d/2", "f", "d", "g/x/1", "h", "i", "j", "k"}
	// volatileKeys are the keys of a bucket that is emptied, deleted and created again.
	volatileKeys = []string{"a", "b"}
)

// Workload shapes the load of Run.
type Workload struct {
	Seed uint64
	// ClientCount defaults to two per endpoint.
	ClientCount int
	// Interval separates the bursts of three actions that all clients start at
	// the same instant, to make them race. Default 100 ms.
	Interval time.Duration
	// Contention is the fraction of the actions that go to one and the same key.
	Contention float64
	// DrawEndpoint, unless nil, selects the endpoint of each request. By default a
	// client keeps its endpoint, so that a paused node does not stop the load on the others.
	DrawEndpoint func(*rand.Rand) int
	// DrawSize, unless nil, selects the size of each object. The default has bodies
	// that a node keeps in its index, in a segment and in blobs.
	DrawSize func(*rand.Rand) int64
	// IsVersioned enables versioning in the history's bucket under the load, and adds requests for versions.
	IsVersioned bool
}

// DrawDuration returns a log-uniform duration between low and high.
func DrawDuration(random *rand.Rand, low, high time.Duration) time.Duration {
	return time.Duration(float64(low) * math.Pow(float64(high)/float64(low), random.Float64()))
}

func drawDefaultSize(random *rand.Rand) int64 {
	switch choice := random.IntN(1000); {
	case choice < 350:
		return minBodySize + random.Int64N(256)
	case choice < 970:
		return 256 + random.Int64N(32<<10)
	case choice < 996:
		return 32<<10 + random.Int64N(1<<20)
	case choice < 998:
		return partSize + random.Int64N(1<<20)
	default:
		return 8<<20 + random.Int64N(1<<20)
	}
}

// DrawTileSize returns a size from 16 KiB to 8 MiB, with a mean of about 150 KiB.
func DrawTileSize(random *rand.Rand) int64 {
	low, high := 16<<10, 64<<10
	if choice := random.IntN(100); choice < 2 {
		low, high = 1<<20, 8<<20
	} else if choice < 15 {
		low, high = 64<<10, 1<<20
	}
	return int64(float64(low) * math.Pow(float64(high/low), random.Float64()))
}

// client is one sequential source of requests.
type client struct {
	*Recorder
	workload Workload
	index    int
	random   *rand.Rand
	// keyCount is the number of write-once keys, shared by all clients.
	keyCount *atomic.Int64
	// completed is an acknowledged Complete that has not been repeated.
	completed *Operation
	// lastSeen has the condition that held when the client last read an object.
	lastSeen map[objectName]Condition
	// versions is shared by all clients.
	versions *versionWorkload
}

// Run applies the workload to the history's bucket, which must exist, and to buckets
// whose names start with that one's, until ctx ends. It lets the requests in flight finish.
func (r *Recorder) Run(ctx context.Context, workload Workload) {
	interval := cmp.Or(workload.Interval, 100*time.Millisecond)
	if workload.DrawSize == nil {
		workload.DrawSize = drawDefaultSize
	}
	var clients sync.WaitGroup
	var keyCount atomic.Int64
	var versions versionWorkload
	for index := range cmp.Or(workload.ClientCount, 2*r.endpointCount) {
		c := &client{
			Recorder: r, workload: workload, index: index, random: rand.New(rand.NewPCG(workload.Seed, uint64(index))),
			keyCount: &keyCount, lastSeen: map[objectName]Condition{}, versions: &versions,
		}
		clients.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(interval - time.Since(r.origin)%interval) {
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

// action is one request or sequence. It returns its last request, if any.
type action struct {
	weight int
	run    func(*client, context.Context) *Operation
}

// runAction runs a random action, and sometimes gives up on it early.
func (c *client) runAction(ctx context.Context) *Operation {
	if c.random.IntN(12) == 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, DrawDuration(c.random, 200*time.Microsecond, time.Second))
		defer cancel()
	}
	if c.workload.IsVersioned && c.random.IntN(2) == 0 {
		return c.runVersionAction(ctx)
	}
	if c.random.Float64() < c.workload.Contention {
		return c.runContendedAction(ctx)
	}
	totalWeight := 0
	for _, a := range actions {
		totalWeight += a.weight
	}
	index := 0
	for choice := c.random.IntN(totalWeight); choice >= actions[index].weight; index++ {
		choice -= actions[index].weight
	}
	return actions[index].run(c, ctx)
}

func (c *client) drawEndpoint() int {
	if c.workload.DrawEndpoint != nil {
		return c.workload.DrawEndpoint(c.random)
	}
	return c.index % c.endpointCount
}

func (c *client) drawSize() int64 { return c.workload.DrawSize(c.random) }

func (c *client) getTarget(key string) Target { return Target{Endpoint: c.drawEndpoint(), Key: key} }

// redrawEndpoint returns target for another request.
func (c *client) redrawEndpoint(target Target) Target {
	target.Endpoint = c.drawEndpoint()
	return target
}

func formatGroup(index int64) string { return fmt.Sprintf("once/%05d/", index/keysPerGroup) }

func formatOnceKey(index int64) string { return fmt.Sprintf("%s%d", formatGroup(index), index) }

func (c *client) newOnceKey() string { return formatOnceKey(c.keyCount.Add(1) - 1) }

// drawOnceIndex prefers recent keys, whose writes may still be in flight.
func (c *client) drawOnceIndex() int64 {
	count := c.keyCount.Load()
	if c.random.IntN(2) == 0 {
		return max(0, count-c.random.Int64N(16))
	}
	return c.random.Int64N(count + 1)
}

func (c *client) drawOnceKey() string { return formatOnceKey(c.drawOnceIndex()) }

func (c *client) drawVolatileTarget() Target {
	key := volatileKeys[c.random.IntN(len(volatileKeys))]
	return Target{Endpoint: c.drawEndpoint(), Bucket: c.bucket + "-volatile", Key: key}
}

func (c *client) drawSwappedTarget() Target {
	return c.getTarget(fmt.Sprintf("swapped/%d", c.random.IntN(swappedKeyCount)))
}

// drawDeletableTarget returns a key that gets many writes of every kind.
func (c *client) drawDeletableTarget() Target {
	switch choice := c.random.IntN(5); {
	case choice == 0:
		return c.drawVolatileTarget()
	case choice < 3:
		return c.getTarget("skewed/" + skewedKeys[int(math.Pow(c.random.Float64(), 3)*float64(len(skewedKeys)))])
	default:
		directory, key := c.random.IntN(deletedDirectoryCount), c.random.IntN(keysPerDeletedDirectory)
		return c.getTarget(fmt.Sprintf("deleted/%d/%d", directory, key))
	}
}

func (c *client) drawHotTarget() Target {
	if c.random.IntN(4) > 0 {
		return c.drawDeletableTarget()
	}
	return c.getTarget(fmt.Sprintf("overwritten/%d", c.random.IntN(overwrittenKeyCount)))
}
