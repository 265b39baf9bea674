package history

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	finalReadsPerEndpoint = 2
	finalRetryDelay       = 200 * time.Millisecond
)

// objectName is a key in a bucket.
type objectName struct{ bucket, key string }

func (o *Operation) getObjectName() objectName { return objectName{o.Bucket, o.Key} }

// getWrittenNames returns the objects that a PUT may have created.
func (h *History) getWrittenNames() []objectName {
	var names []objectName
	seen := map[objectName]bool{}
	for index := range h.Operations {
		if operation := &h.Operations[index]; operation.isPut() && !operation.NotSent && !seen[operation.getObjectName()] {
			seen[operation.getObjectName()] = true
			names = append(names, operation.getObjectName())
		}
	}
	return names
}

// ReadAll lists the bucket and reads every written key through every endpoint.
// Call it once the nodes have equal digests: Check requires all these reads to
// agree. A read that gets no answer is repeated until ctx ends.
func (r *Recorder) ReadAll(ctx context.Context, isAvailable bool) error {
	names := r.GetHistory().getWrittenNames()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(finalReadsPerEndpoint * len(r.options.Endpoints))
	readFromAll := func(read func(template Operation) *Operation) {
		for endpoint := range r.options.Endpoints {
			group.Go(func() error {
				for {
					operation := read(Operation{Endpoint: endpoint, Available: isAvailable, Final: true})
					if operation.isAnswer() {
						return nil
					}
					select {
					case <-ctx.Done():
						return fmt.Errorf("no answer to %s: %w", operation, ctx.Err())
					case <-time.After(finalRetryDelay):
					}
				}
			})
		}
	}
	readFromAll(func(template Operation) *Operation { return r.List(ctx, template, "", 1000) })
	readFromAll(func(template Operation) *Operation {
		template.Key = "once/"
		return r.List(ctx, template, "/", 50)
	})
	for _, name := range names {
		if ctx.Err() != nil {
			break
		}
		readFromAll(func(template Operation) *Operation {
			template.Kind, template.Bucket, template.Key = KindGet, name.bucket, name.key
			return r.Read(ctx, template)
		})
	}
	return group.Wait()
}
