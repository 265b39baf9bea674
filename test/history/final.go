package history

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	finalReadsPerEndpoint = 2
	retryDelay            = 200 * time.Millisecond
)

// objectName is a key in a bucket.
type objectName struct{ bucket, key string }

// getWrittenNames returns the objects that a write may have created, refused or not,
// and the buckets.
func (h *History) getWrittenNames() (objects []objectName, buckets []string) {
	seen := map[objectName]bool{}
	isNew := func(name objectName) bool {
		defer func() { seen[name] = true }()
		return !seen[name]
	}
	for index := range h.Operations {
		operation := &h.Operations[index]
		if operation.Bucket == getVersionsBucket(h.Bucket) {
			continue
		}
		if name := (objectName{operation.Bucket, operation.Key}); operation.isPut() && !operation.NotSent && isNew(name) {
			objects = append(objects, name)
		}
		if isNew(objectName{bucket: operation.Bucket}) {
			buckets = append(buckets, operation.Bucket)
		}
	}
	return objects, buckets
}

// retryUntilAnswer sends new requests until one is answered or ctx ends.
func retryUntilAnswer(ctx context.Context, send func(context.Context) *Operation) (*Operation, error) {
	for {
		operation := send(ctx)
		if operation.isAnswer() {
			return operation, nil
		}
		select {
		case <-ctx.Done():
			return nil, fmt.Errorf("no answer in time; the last attempt was: %s", operation)
		case <-time.After(retryDelay):
		}
	}
}

// ReadAll lists the buckets and reads every written key through every endpoint.
// Call it once the nodes have equal digests: Check requires all these reads to
// agree. A request that gets no answer is repeated until ctx ends.
//
// Unless isAvailable, it first creates the deleted buckets again, which would
// expose the objects and policies that their deletion left behind.
func (r *Recorder) ReadAll(ctx context.Context, isAvailable bool) error {
	objects, buckets := r.GetHistory().getWrittenNames()
	if !isAvailable {
		if err := r.readAllVersions(ctx); err != nil {
			return err
		}
	}
	for _, name := range buckets {
		for _, kind := range []Kind{KindGetPolicy, KindCreateBucket, KindGetPolicy} {
			if isAvailable || name == r.bucket {
				break
			}
			send := func(ctx context.Context) *Operation { return r.callBucket(ctx, kind, Target{Bucket: name}) }
			if _, err := retryUntilAnswer(ctx, send); err != nil {
				return err
			}
		}
	}

	parent := ctx
	group, ctx := errgroup.WithContext(parent)
	group.SetLimit(finalReadsPerEndpoint * r.endpointCount)
	readFromAll := func(name objectName, read func(ctx context.Context, template Operation) *Operation) {
		for endpoint := 0; endpoint < r.endpointCount && ctx.Err() == nil; endpoint++ {
			template := Operation{
				Kind: KindGet, Endpoint: endpoint, Bucket: name.bucket, Key: name.key, Available: isAvailable, Final: true,
			}
			group.Go(func() error {
				_, err := retryUntilAnswer(ctx, func(ctx context.Context) *Operation { return read(ctx, template) })
				return err
			})
		}
	}
	newListing := func(delimiter string, limit int) func(context.Context, Operation) *Operation {
		return func(ctx context.Context, template Operation) *Operation {
			return r.List(ctx, template, delimiter, limit)
		}
	}
	readFromAll(objectName{r.bucket, "once/"}, newListing("/", 50))
	for _, name := range buckets {
		readFromAll(objectName{bucket: name}, newListing("", 1000))
	}
	for _, name := range objects {
		readFromAll(name, r.Read)
	}
	return cmp.Or(group.Wait(), context.Cause(parent))
}
