// Package bench is the load generator behind `plenum bench`. It works against any S3 endpoints and verifies every
// answer. docs/benchmarking.md describes its use.
package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"plenum/internal/bench/dataset"
	"plenum/internal/bench/report"
)

const (
	// connectConcurrency stays below common listen backlogs.
	connectConcurrency = 64
	// connectLeadTime is how long before a given start time the connections are established.
	connectLeadTime = 3 * time.Second
	// minPacerSleep bounds the pacer's wake-ups per second, and is the most that it adds to a latency by design.
	minPacerSleep = 40 * time.Microsecond
	maxPacerSleep = 100 * time.Millisecond
	// maxQueueLength bounds the requests that wait for one endpoint's connections.
	maxQueueLength = 1 << 22
)

// run is one execution of a workload.
//
// Each viewer has one goroutine. In an open loop, the pacer assigns scheduled send times to the endpoints in
// turn and never blocks, and each endpoint has its own queue and viewers, so a stalled endpoint delays only its
// own requests. A channel wakes its receivers in FIFO order, so every connection is used in rotation.
type run struct {
	target   *target
	workload workload
	model    *model
	mix      mix
	// burstSizes is zero without bursts.
	burstSizes countRange

	// Keys that the run creates or deletes are under a prefix of its own.
	newObjects, multipartObjects *dataset.Dataset
	partSize                     int64
	createdCount                 atomic.Uint64
	created, deleted             objectStack

	// injectFault, if not nil, is called at the start of the measurement.
	injectFault func(context.Context) error
	// start is the end of the warm-up.
	start     time.Time
	recorders []*report.Recorder
	deferred  *deferredChecks      // nil before the measurement
	queues    []chan time.Duration // of scheduled send times; nil in a closed loop
	health    []endpointHealth
}

// newStandaloneRun returns a run with a model of its own.
func newStandaloneRun(target *target, workload workload) (*run, error) {
	model, err := newModel(&workload)
	if err != nil {
		return nil, err
	}
	return newRun(target, workload, model)
}

func newRun(target *target, workload workload, model *model) (*run, error) {
	run := &run{target: target, workload: workload, model: model}
	err := workload.validate()
	if err != nil {
		return nil, err
	}
	if run.mix, err = parseMix(workload.mix); err != nil {
		return nil, err
	}
	if run.burstSizes, err = parseBurstSizes(workload.burstSizes); err != nil {
		return nil, err
	}
	if run.partSize, err = dataset.ParseSize(workload.partSize); err != nil {
		return nil, fmt.Errorf("--part-size: %w", err)
	}
	multipartSize, err := dataset.ParseSize(workload.multipartSize)
	if err != nil {
		return nil, fmt.Errorf("--multipart-size: %w", err)
	}
	if multipartSize > maxPartCount*run.partSize {
		return nil, fmt.Errorf("--multipart-size %s needs more than %d parts of %s", workload.multipartSize, maxPartCount, workload.partSize)
	}
	if !workload.isAnonymous && target.options.Credentials == nil {
		return nil, errors.New("no credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or pass --anonymous")
	}
	run.workload.scheduleSeed = cmp.Or(workload.scheduleSeed, rand.Uint64()) + uint64(workload.generatorIndex)<<32
	if run.newObjects, err = run.newCreatedDataset(model.sizes); err != nil {
		return nil, err
	}
	run.multipartObjects, err = run.newCreatedDataset(dataset.NewFixedSizes(multipartSize))
	return run, err
}

// newCreatedDataset returns keys that no run has written. Their sizes and bodies depend on the schedule's seed.
func (run *run) newCreatedDataset(sizes dataset.Sizes) (*dataset.Dataset, error) {
	objects, err := dataset.New(run.model.prefix, ^run.workload.scheduleSeed, sizes)
	if err != nil {
		return nil, err
	}
	return objects.AddRunPrefix(rand.Uint64()), nil
}

// getConnectionCount returns this generator's share of the connections, and at least one per endpoint.
func (run *run) getConnectionCount() int {
	workload := &run.workload
	return max(len(run.target.endpoints), (workload.connectionCount+workload.generatorIndex)/workload.generatorCount)
}

// measureLoad runs the warm-up and the measurement. If ctx ends during the latter, the result covers the part before.
func (run *run) measureLoad(ctx context.Context) (*report.Result, error) {
	workload := &run.workload
	result := &report.Result{
		Version:  report.FormatVersion,
		Workload: fmt.Sprintf("%s; %d keys of %s under %s; skew %g", workload.mix, run.model.keyCount, workload.sizes, run.model.prefix, workload.skew),

		ConnectionCount: run.getConnectionCount(),
		OfferedRate:     workload.rate / float64(workload.generatorCount),
	}
	if workload.burstSizes != "" {
		result.Workload += "; the rate and connections count bursts of " + workload.burstSizes + " and their viewers"
	}
	viewers := make([]*viewer, result.ConnectionCount)
	for index := range viewers {
		viewers[index] = run.newViewer(index % len(run.target.endpoints))
		defer viewers[index].closeConnections()
	}
	if err := run.connectViewers(ctx, viewers); err != nil {
		return nil, err
	}
	for _, endpoint := range run.target.endpoints {
		run.recorders = append(run.recorders, report.NewRecorder(endpoint.URL, workload.duration))
		if result.OfferedRate > 0 {
			// Twice the arrivals within the timeout: older entries have expired.
			length := 2 * result.OfferedRate / float64(len(run.target.endpoints)) * run.target.options.Timeout.Seconds()
			run.queues = append(run.queues, make(chan time.Duration, int(min(length+100, maxQueueLength))))
		}
	}
	run.deferred, run.health = &deferredChecks{}, make([]endpointHealth, len(run.queues))
	run.start = time.Now().Add(workload.warmup)
	result.Start = run.start

	group, ctx := errgroup.WithContext(ctx)
	for _, viewer := range viewers {
		group.Go(func() error {
			viewer.runLoop(ctx)
			return nil
		})
	}
	if run.queues != nil {
		defer deferCollections()()
		group.Go(func() error { return run.paceRequests(ctx, result.OfferedRate, &result.PacerDelay) })
	}
	if waitUntil(ctx, run.start) {
		if run.injectFault != nil {
			group.Go(func() error { return run.injectFault(ctx) })
		}
		before := readCPUUsage(run.target.serverPIDs)
		waitUntil(ctx, run.start.Add(workload.duration))
		result.Seconds = min(time.Since(run.start), workload.duration).Seconds()
		after := readCPUUsage(run.target.serverPIDs)
		result.GeneratorUserSeconds, result.GeneratorSystemSeconds = after.user-before.user, after.system-before.system
		result.ServerCPUSeconds = max(0, after.server-before.server)
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if result.Seconds == 0 {
		return nil, errors.New("interrupted during the warm-up")
	}
	run.verifyDeferredETags()
	for _, recorder := range run.recorders {
		recorder.AddToResult(result)
	}
	return result, nil
}

// connectViewers establishes every connection and then waits for the workload's start time, if it has one.
func (run *run) connectViewers(ctx context.Context, viewers []*viewer) error {
	startTime := run.workload.startTime
	waitUntil(ctx, startTime.Add(-connectLeadTime))
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(connectConcurrency)
	for _, viewer := range viewers {
		if groupContext.Err() == nil || run.workload.healthPath != "" && ctx.Err() == nil {
			group.Go(viewer.openConnections)
		}
	}
	// With health checks, an endpoint may be down at the start. A viewer without a connection opens one at its first request.
	if err := group.Wait(); err != nil && run.workload.healthPath == "" {
		return fmt.Errorf("establish %d connections: %w", len(viewers), err)
	}
	if !startTime.IsZero() && time.Now().After(startTime) {
		return fmt.Errorf("--start-at %d passed before the generator was ready", startTime.Unix())
	}
	waitUntil(ctx, startTime)
	return ctx.Err()
}

// paceRequests queues Poisson arrivals at rate per second until the measurement ends, then closes the queues.
func (run *run) paceRequests(ctx context.Context, rate float64, delays *report.Histogram) error {
	for _, queue := range run.queues {
		defer close(queue)
	}
	timer, err := newPreciseTimer()
	if err != nil {
		return err
	}
	defer timer.Close()
	if run.workload.healthPath != "" {
		checking, cancel := context.WithCancel(ctx)
		defer cancel()
		for index, endpoint := range run.target.endpoints {
			go run.runHealthChecks(checking, endpoint, &run.health[index])
		}
	}
	for requestIndex, scheduled := range run.workload.generateArrivals(rate) {
		now := time.Since(run.start)
		for ; now < scheduled && ctx.Err() == nil; now = time.Since(run.start) {
			if err := timer.Sleep(min(max(scheduled-now, minPacerSleep), maxPacerSleep)); err != nil {
				return err
			}
		}
		if ctx.Err() != nil {
			break
		}
		if scheduled >= 0 {
			delays.RecordDuration(now - scheduled)
		}
		endpointIndex := selectEndpoint(run.health, requestIndex)
		select {
		case run.queues[endpointIndex] <- scheduled:
		default:
			run.recordQueueTimeout(endpointIndex, scheduled)
		}
	}
	return nil
}
