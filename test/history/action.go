package history

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"
)

var actions = []action{
	{110, func(c *client, ctx context.Context) *Operation { return c.Put(ctx, c.drawHotTarget(), c.drawSize()) }},
	{80, func(c *client, ctx context.Context) *Operation {
		return c.Put(ctx, c.getTarget(c.newOnceKey()), c.drawSize())
	}},
	{50, func(c *client, ctx context.Context) *Operation { return c.Delete(ctx, c.drawDeletableTarget()) }},
	{30, func(c *client, ctx context.Context) *Operation { return c.Delete(ctx, c.getTarget(c.drawOnceKey())) }},
	{15, func(c *client, ctx context.Context) *Operation {
		keys := []string{"deleted/0/0", "skewed/" + skewedKeys[c.random.IntN(len(skewedKeys))], c.drawOnceKey()}
		return c.DeleteKeys(ctx, c.drawEndpoint(), keys)
	}},
	{25, func(c *client, ctx context.Context) *Operation {
		if c.random.IntN(2) == 0 {
			return c.runUpload(ctx, c.getTarget(c.newOnceKey()))
		}
		return c.runUpload(ctx, c.drawHotTarget())
	}},
	{10, func(c *client, ctx context.Context) *Operation { return c.runCopy(ctx, c.drawHotTarget()) }},
	{35, func(c *client, ctx context.Context) *Operation { return c.copyInPlace(ctx, c.drawReadTarget()) }},
	{40, func(c *client, ctx context.Context) *Operation {
		return c.runConditionalWrite(ctx, c.drawSwappedTarget())
	}},
	{60, func(c *client, ctx context.Context) *Operation {
		if c.random.IntN(3) == 0 {
			return c.runConditionalWrite(ctx, c.getTarget(c.drawOnceKey()))
		}
		return c.runConditionalWrite(ctx, c.drawDeletableTarget())
	}},
	{25, func(c *client, ctx context.Context) *Operation {
		timeout := DrawDuration(c.random, time.Millisecond, 200*time.Millisecond)
		return c.AbandonWrite(ctx, c.random.IntN(c.endpointCount), c.drawEndpoint(), timeout)
	}},
	{30, (*client).runBucketRequest},
	{20, func(c *client, ctx context.Context) *Operation {
		return c.raceBucketDeletion(ctx, c.emptyVolatileBucket(ctx))
	}},
	{4, (*client).raceDeletionOfNewBucket},
	{90, (*client).runListing},
	{376, func(c *client, ctx context.Context) *Operation { return c.readKey(ctx, c.drawReadTarget()) }},
}

// drawReadTarget returns any key that may have been written.
func (c *client) drawReadTarget() Target {
	switch choice := c.random.IntN(10); {
	case choice < 3:
		return c.getTarget(c.drawOnceKey())
	case choice < 4:
		return c.drawSwappedTarget()
	default:
		return c.drawHotTarget()
	}
}

func (c *client) readKey(ctx context.Context, target Target) *Operation {
	operation := target.newOperation(KindGet)
	operation.Available = c.random.IntN(5) == 0
	switch c.random.IntN(5) {
	case 0:
		operation.Kind = KindHead
	case 1:
		operation.Offset, operation.Length = c.random.Int64N(1<<c.random.IntN(18)), 1+c.random.Int64N(1<<c.random.IntN(18))
	}
	read := c.Read(ctx, operation)
	if read.isAnswer() {
		c.lastSeen[objectName{target.Bucket, target.Key}] = Condition{read.Status == http.StatusNotFound, read.Value.ETag}
	}
	return read
}

func (c *client) runListing(ctx context.Context) *Operation {
	delimiter := []string{"", "/"}[c.random.IntN(2)]
	listings := []struct {
		bucket, prefix, delimiter string
		limit                     int
	}{
		{"", "overwritten/", "", 2},
		{"", "swapped/", "", 2},
		{"", "deleted/", delimiter, 1 + c.random.IntN(4)},
		{"", "skewed/", delimiter, []int{1, 2, 3, 1000}[c.random.IntN(4)]},
		{"", []string{"skewed/d", "skewed/g/"}[c.random.IntN(2)], delimiter, 1 + c.random.IntN(3)},
		{"", formatGroup(c.drawOnceIndex()), "", 8 + c.random.IntN(keysPerGroup)},
		{"", "", "/", 1000},
		{c.drawVolatileTarget().Bucket, "", "", 1 + c.random.IntN(2)},
	}
	listing := listings[c.random.IntN(len(listings))]
	template := Operation{Bucket: listing.bucket, Key: listing.prefix, Available: c.random.IntN(5) == 0}
	return c.listPages(ctx, template, listing.delimiter, listing.limit, c.drawEndpoint)
}

// runConditionalWrite writes on the condition that the key is as the client last
// saw it. Most such writes follow a fresh read, and the others tend to get 412.
func (c *client) runConditionalWrite(ctx context.Context, target Target) *Operation {
	if c.random.IntN(4) > 0 {
		c.readKey(ctx, target)
	}
	target = c.redrawEndpoint(target)
	target.Condition = cmp.Or(c.lastSeen[objectName{target.Bucket, target.Key}], Condition{IfAbsent: true})
	switch choice := c.random.IntN(10); {
	case choice < 3 && !target.Condition.IfAbsent:
		return c.Delete(ctx, target)
	case choice == 3:
		return c.runCopy(ctx, target)
	case choice == 4:
		return c.runUpload(ctx, target)
	default:
		return c.Put(ctx, target, c.drawSize())
	}
}

// runContendedAction makes plain and conditional writes deny each other their votes.
func (c *client) runContendedAction(ctx context.Context) *Operation {
	switch target, choice := c.getTarget("contended"), c.random.IntN(10); {
	case choice < 4:
		return c.runConditionalWrite(ctx, target)
	case choice < 6:
		return c.Put(ctx, target, c.drawSize())
	case choice < 7:
		return c.copyInPlace(ctx, target)
	default:
		return c.readKey(ctx, target)
	}
}

// runCopy overwrites a key that only this client writes, and copies it to target.
// The copy must see that write, and shares its blobs until the next one.
func (c *client) runCopy(ctx context.Context, target Target) *Operation {
	if target.Bucket != "" {
		return c.Put(ctx, target, c.drawSize()) // A source would keep the bucket from being deleted.
	}
	put := c.Put
	if c.random.IntN(3) == 0 {
		put = c.PutMultipart
	}
	source := put(ctx, c.getTarget(fmt.Sprintf("source/%d", c.index)), c.drawSize())
	if source == nil || !source.IsSuccess() {
		return source
	}
	return c.copyObject(ctx, target, source)
}

// runUpload completes or aborts a multipart upload. The completion may race against
// a second one, an abort or a replacement of a part. It first repeats the previous
// Complete, whose object has usually been replaced by then.
func (c *client) runUpload(ctx context.Context, target Target) *Operation {
	if c.completed != nil {
		repetition := *c.completed
		repetition.Kind, repetition.Endpoint = KindCompleteAgain, c.drawEndpoint()
		c.call(ctx, repetition, nil)
		c.completed = nil
	}
	completion := c.uploadParts(ctx, target, c.drawSize())
	if completion == nil {
		return nil
	}
	target = c.redrawEndpoint(target)
	abort := target.newOperation(KindAbortUpload)
	abort.Upload = completion.Upload
	var racer func() *Operation
	switch c.random.IntN(8) {
	case 0:
		if aborted := c.call(ctx, abort, nil); !aborted.IsSuccess() {
			return aborted
		}
		completion.Kind, completion.Condition = KindCompleteAborted, Condition{}
		return c.call(ctx, *completion, nil)
	case 1:
		abort.Upload.IsContested = true
		racer = func() *Operation { return c.call(ctx, abort, nil) }
	case 2:
		racer = func() *Operation {
			second := *completion
			second.Endpoint = target.Endpoint
			return c.call(ctx, second, nil)
		}
	case 3:
		_, body := c.newValue(minBodySize)
		racer = func() *Operation { return c.uploadPart(ctx, target, completion.Upload, 1, body) }
	}
	var result *Operation
	complete := func() { result = c.call(ctx, *completion, nil) }
	if racer == nil {
		complete()
	} else {
		completion.Upload.IsContested = true
		c.runRace(complete, func() { racer() })
	}
	if result.IsSuccess() {
		c.completed = completion
	}
	return result
}

// runRace starts each function after a short random delay, and waits for all.
func (c *client) runRace(functions ...func()) {
	var racers sync.WaitGroup
	for _, function := range functions {
		delay := DrawDuration(c.random, 100*time.Microsecond, 50*time.Millisecond)
		racers.Go(func() {
			time.Sleep(delay)
			function()
		})
	}
	racers.Wait()
}

func (c *client) runBucketRequest(ctx context.Context) *Operation {
	kinds := []Kind{
		KindCreateBucket, KindCreateBucket, KindCreateBucket, KindCreateBucket,
		KindPutPolicy, KindPutPolicy, KindDeletePolicy, KindGetPolicy, KindGetPolicy,
	}
	return c.callBucket(ctx, kinds[c.random.IntN(len(kinds))], c.drawVolatileTarget())
}

// emptyVolatileBucket usually deletes the objects of the volatile bucket, and returns one of its keys.
func (c *client) emptyVolatileBucket(ctx context.Context) Target {
	if c.random.IntN(5) > 0 {
		c.deleteKeys(ctx, c.drawVolatileTarget(), volatileKeys)
	}
	return c.drawVolatileTarget()
}

// raceDeletionOfNewBucket is raceBucketDeletion where no later request conceals the result.
func (c *client) raceDeletionOfNewBucket(ctx context.Context) *Operation {
	target := c.getTarget("object")
	target.Bucket = fmt.Sprintf("%s-%d", c.bucket, c.lastWriteID.Add(1))
	if operation := c.CreateBucket(ctx, target); !operation.IsSuccess() {
		return operation
	}
	return c.raceBucketDeletion(ctx, target)
}

// raceBucketDeletion deletes the target's bucket while writing the target. If the
// PUT is acknowledged, the object must be readable. It may then create the bucket
// again, which must be empty and have no policy if it was deleted.
func (c *client) raceBucketDeletion(ctx context.Context, target Target) *Operation {
	deleter, size := Target{Endpoint: c.random.IntN(c.endpointCount), Bucket: target.Bucket}, c.drawSize()
	c.runRace(func() { c.callBucket(ctx, KindDeleteBucket, deleter) }, func() { c.Put(ctx, target, size) })
	if c.random.IntN(2) == 0 {
		c.CreateBucket(ctx, c.redrawEndpoint(target))
		c.callBucket(ctx, KindGetPolicy, c.redrawEndpoint(target))
	}
	return c.Read(ctx, c.redrawEndpoint(target).newOperation(KindGet))
}
