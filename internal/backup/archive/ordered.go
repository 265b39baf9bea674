package archive

import (
	"context"
	"sync"
)

// maxConcurrentRequests hides the latency of a distant target.
const maxConcurrentRequests = 16

// loadInOrder runs load concurrently for the indexes below count, and passes the results to visit in order, until that fails.
func loadInOrder[T any](ctx context.Context, count int, load func(ctx context.Context, index int) (T, error), visit func(T, error) error) error {
	type result struct {
		value T
		err   error
	}
	var loads sync.WaitGroup
	defer loads.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var queue []chan result
	for next := 0; next < count || len(queue) > 0; queue = queue[1:] {
		for ; next < count && len(queue) < maxConcurrentRequests; next++ {
			index, results := next, make(chan result, 1)
			queue = append(queue, results)
			loads.Go(func() {
				value, err := load(ctx, index)
				results <- result{value, err}
			})
		}
		loaded := <-queue[0]
		if err := ctx.Err(); err != nil {
			return err
		} else if err := visit(loaded.value, loaded.err); err != nil {
			return err
		}
	}
	return nil
}
