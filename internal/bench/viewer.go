package bench

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"plenum/internal/bench/report"
)

const (
	// browserConnectionCount is the number of HTTP/1.1 connections that a browser opens to one host.
	browserConnectionCount = 6
	// reconnectDelay keeps a closed loop from spinning on an endpoint that refuses connections.
	reconnectDelay = 100 * time.Millisecond
)

var errQueueTimeout = &responseError{report.KindTimeout, "no connection became free within the timeout"}

// viewer is one client of one endpoint. It performs one operation, or one burst of them, at a time.
type viewer struct {
	*run
	endpointIndex int
	workers       workerGroup
}

func (run *run) newViewer(endpointIndex int) *viewer {
	workerCount := max(1, run.burstSizes.maximum)
	if !run.target.options.UseHTTP2 {
		workerCount = min(workerCount, browserConnectionCount)
	}
	return &viewer{run, endpointIndex, run.newWorkers(endpointIndex, workerCount)}
}

func (viewer *viewer) openConnections() (err error) {
	for _, worker := range viewer.workers {
		if err = worker.connection.Connect(); err == nil && viewer.workload.roundTrip > 0 {
			worker.roundTripTimer, err = newPreciseTimer()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (viewer *viewer) closeConnections() {
	for _, worker := range viewer.workers {
		worker.connection.Close()
		if worker.roundTripTimer != nil {
			worker.roundTripTimer.Close()
		}
	}
}

func (viewer *viewer) runLoop(ctx context.Context) {
	perform := viewer.performBurst
	if viewer.burstSizes.maximum == 0 {
		perform = func(scheduled time.Duration) report.Outcome {
			if viewer.queues != nil {
				viewer.workers[0].random.seedRequest(viewer.workload.scheduleSeed, scheduled)
			}
			return viewer.performOperation(viewer.workers[0], scheduled)
		}
	}
	if viewer.queues != nil {
		var healthChangeCount uint64
		for scheduled := range viewer.queues[viewer.endpointIndex] {
			// The server may have closed a connection that was idle since a failed health check.
			if count := viewer.health[viewer.endpointIndex].changeCount.Load(); count != healthChangeCount {
				healthChangeCount = count
				viewer.closeConnections()
			}
			if time.Since(viewer.start)-scheduled > viewer.target.options.Timeout {
				viewer.recordQueueTimeout(viewer.endpointIndex, scheduled)
			} else {
				perform(scheduled)
			}
		}
		return
	}
	for now := -viewer.workload.warmup; now < viewer.workload.duration && ctx.Err() == nil; now = time.Since(viewer.start) {
		if perform(now).ErrorKind == kindConnection {
			time.Sleep(reconnectDelay)
		}
	}
}

func (run *run) recordQueueTimeout(endpointIndex int, scheduled time.Duration) {
	operation := report.BurstOperation
	if run.burstSizes.maximum == 0 {
		random := newRequestRandom()
		random.seedRequest(run.workload.scheduleSeed, scheduled)
		operation = run.mix.selectOperation(random.Rand).name
	}
	run.recorders[endpointIndex].RecordOutcome(report.Outcome{
		Operation: operation, Scheduled: scheduled, Finished: max(time.Since(run.start), scheduled+run.target.options.Timeout),
		ErrorKind: errQueueTimeout.kind, Err: errQueueTimeout,
	})
}

// performBurst gives each of a burst's operations to the next free worker. The burst ends with its last operation, and
// has the error of the first that failed.
func (viewer *viewer) performBurst(scheduled time.Duration) report.Outcome {
	burst := report.Outcome{Operation: report.BurstOperation, Scheduled: scheduled, Finished: scheduled}
	size := viewer.burstSizes.minimum + rand.IntN(viewer.burstSizes.maximum-viewer.burstSizes.minimum+1)
	var mutex sync.Mutex
	_ = viewer.workers.distributeTasks(size, func(worker *worker, _ int) error { // No task returns an error.
		outcome := viewer.performOperation(worker, scheduled)
		mutex.Lock()
		defer mutex.Unlock()
		burst.Finished, burst.ByteCount = max(burst.Finished, outcome.Finished), burst.ByteCount+outcome.ByteCount
		if burst.Err == nil {
			burst.ErrorKind, burst.Err = outcome.ErrorKind, outcome.Err
		}
		return nil
	})
	viewer.recorders[viewer.endpointIndex].RecordOutcome(burst)
	return burst
}

// performOperation performs and records one operation of the mix.
func (viewer *viewer) performOperation(worker *worker, scheduled time.Duration) report.Outcome {
	operation := viewer.mix.selectOperation(worker.random.Rand)
	worker.byteCount = 0
	var err error
	if worker.roundTripTimer != nil {
		err = worker.roundTripTimer.Sleep(viewer.workload.roundTrip)
	}
	if err == nil {
		err = operation.perform(worker)
	}
	if errors.Is(err, errNoCandidate) {
		operation = putOperation
		err = operation.perform(worker)
	}
	if err != nil {
		worker.finishTime = time.Now()
	}
	outcome := report.Outcome{
		Operation: operation.name, Scheduled: scheduled, Finished: worker.finishTime.Sub(viewer.start),
		ByteCount: worker.byteCount, ErrorKind: classifyError(err), Err: err, HeaderDelay: worker.headerDelay,
	}
	viewer.recorders[viewer.endpointIndex].RecordOutcome(outcome)
	return outcome
}
