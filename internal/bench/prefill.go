package bench

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"plenum/internal/bench/report"
)

const (
	prefillConnectionCount = 256
	prefillAttemptCount    = 8
	prefillBackoff         = 20 * time.Millisecond
)

// createBucket creates the bucket unless it exists. An anonymous client may not be allowed to ask, so it does not.
func (run *run) createBucket() error {
	if run.target.options.Credentials == nil {
		return nil
	}
	worker := run.newWorker(0)
	defer worker.connection.Close()
	worker.beginBucketRequest(http.MethodHead, "")
	worker.request.IsAnonymous = false
	if worker.performRequest() == nil {
		return nil
	}
	worker.beginBucketRequest(http.MethodPut, "")
	// Another generator may have created it meanwhile.
	if err := worker.performRequest(); err != nil && classifyError(err) != "409 BucketAlreadyOwnedByYou" {
		return fmt.Errorf("create bucket %s: %w", run.target.bucket, err)
	}
	return nil
}

// setPublicPolicy replaces the bucket's policy with one that lets anyone read its objects.
func (run *run) setPublicPolicy() error {
	worker := run.newWorker(0)
	defer worker.connection.Close()
	worker.beginBucketRequest(http.MethodPut, "policy=")
	worker.setDocumentBody(`{"Version":"2012-10-17","Statement":[{"Effect":"Allow","Principal":{"AWS":["*"]},` +
		`"Action":["s3:GetObject"],"Resource":["arn:aws:s3:::` + run.target.bucket + `/*"]}]}`)
	return worker.performRequest()
}

// prefillKeys writes generation 0 of this generator's share of the keys, in index order. If timeLimit is not 0 and
// elapses, it lowers the model's key count to the keys written; that needs a single generator.
func (run *run) prefillKeys(ctx context.Context, timeLimit time.Duration) error {
	group, ctx := errgroup.WithContext(ctx)
	deadline := time.Now().Add(timeLimit)
	var claimedCount atomic.Uint64
	for workerIndex := range min(run.getConnectionCount(), prefillConnectionCount) {
		group.Go(func() error {
			worker := run.newWorker(workerIndex % len(run.target.endpoints))
			defer worker.connection.Close()
			for ctx.Err() == nil {
				index := (claimedCount.Add(1)-1)*uint64(run.workload.generatorCount) + uint64(run.workload.generatorIndex)
				if index >= run.model.keyCount {
					return nil
				}
				if err := worker.prefillKey(ctx, index); err != nil {
					return fmt.Errorf("prefill: %w", err)
				}
				if timeLimit > 0 && time.Now().After(deadline) {
					return nil
				}
			}
			return ctx.Err()
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if timeLimit > 0 {
		run.model.keyCount = min(run.model.keyCount, claimedCount.Load())
	}
	return nil
}

func (worker *worker) prefillKey(ctx context.Context, index uint64) error {
	for attempt := 1; ; attempt++ {
		err := worker.putObject(newObject(worker.model.dataset, index), 0)
		if err == nil || classifyError(err) == report.KindWrongAnswer || attempt == prefillAttemptCount {
			return err
		}
		// The failed attempt may still take effect, after an overwrite.
		worker.model.unacknowledged.Store(keyGeneration{index, 0}, struct{}{})
		if !waitUntil(ctx, time.Now().Add(prefillBackoff<<attempt)) {
			return err
		}
	}
}
