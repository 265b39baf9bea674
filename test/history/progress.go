package history

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"
)

// probeSize makes a body that is stored outside the index.
const probeSize = 1000

// ProgressBounds limit how long an endpoint with a healthy majority may fail to answer.
type ProgressBounds struct {
	// First applies to the first request, during which the node may still have to
	// notice a fault or its end. Next applies to each later one. Both include retries.
	First, Next time.Duration
}

// probeStep sends one request. previous is the answer to the step before it.
type probeStep func(ctx context.Context, target Target, previous *Operation) *Operation

// CheckProgress requires each endpoint to answer a PUT, a GET, a conditional PUT, a
// self-copy, a listing and a DELETE within bounds. Each endpoint gets a key of its
// own, so contention explains no failure. The requests are part of the history.
func (r *Recorder) CheckProgress(ctx context.Context, endpoints []int, bounds ProgressBounds) error {
	put := func(ctx context.Context, target Target, previous *Operation) *Operation {
		if previous != nil {
			target.Condition.IfMatch = previous.Value.ETag
		}
		return r.Put(ctx, target, probeSize)
	}
	selfCopy := func(ctx context.Context, target Target, _ *Operation) *Operation { return r.copyInPlace(ctx, target) }
	return r.runProbes(ctx, endpoints, bounds, r.newProbeKey, put, r.probeGet, put, selfCopy, r.probeList, r.probeDelete)
}

// CheckProgressWithFullDisks requires each endpoint to answer the requests that add
// no content: a GET, a listing and a DELETE of keys[endpoint], which may be absent.
func (r *Recorder) CheckProgressWithFullDisks(ctx context.Context, keys []string, bounds ProgressBounds) error {
	var endpoints []int
	for endpoint := range keys {
		endpoints = append(endpoints, endpoint)
	}
	getKey := func(endpoint int) string { return keys[endpoint] }
	return r.runProbes(ctx, endpoints, bounds, getKey, r.probeGet, r.probeList, r.probeDelete, r.probeGet)
}

func (r *Recorder) newProbeKey(int) string { return fmt.Sprintf("probe/%d/key", r.lastWriteID.Add(1)) }

func (r *Recorder) probeGet(ctx context.Context, target Target, _ *Operation) *Operation {
	return r.Read(ctx, target.newOperation(KindGet))
}

func (r *Recorder) probeList(ctx context.Context, target Target, _ *Operation) *Operation {
	return r.List(ctx, target.newOperation(KindList), "", 1000)
}

func (r *Recorder) probeDelete(ctx context.Context, target Target, _ *Operation) *Operation {
	return r.Delete(ctx, target)
}

func (r *Recorder) runProbes(
	ctx context.Context, endpoints []int, bounds ProgressBounds, getKey func(endpoint int) string, steps ...probeStep,
) error {
	failures := make([]error, len(endpoints))
	var probes sync.WaitGroup
	for index, endpoint := range endpoints {
		target := Target{Endpoint: endpoint, Key: getKey(endpoint)}
		probes.Go(func() { failures[index] = runProbe(ctx, target, bounds, steps) })
	}
	probes.Wait()
	return errors.Join(failures...)
}

func runProbe(ctx context.Context, target Target, bounds ProgressBounds, steps []probeStep) error {
	var previous *Operation
	timeout := bounds.First
	for _, step := range steps {
		stepContext, cancel := context.WithTimeout(ctx, timeout)
		answer, err := retryUntilAnswer(
			stepContext,
			func(ctx context.Context) *Operation { return step(ctx, target, previous) },
		)
		cancel()
		if err != nil {
			return fmt.Errorf("endpoint %d made no progress for %v: %w", target.Endpoint, timeout, err)
		}
		previous, timeout = answer, bounds.Next
	}
	return nil
}
