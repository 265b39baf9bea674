package repair

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"plenum/internal/ctxtime"
	"plenum/internal/pull"
	"plenum/internal/replica"
)

const (
	watchdogInterval = time.Second
	// defaultStallTimeout exceeds several calls that each run into CallTimeout.
	defaultStallTimeout = time.Minute

	catchUpJob = "catch-up"
)

// watchdog finds the jobs that have work and make no progress. It counts samples
// instead of reading a clock, so that a paused process reports no stall.
type watchdog struct {
	mutex sync.Mutex
	// addedJobs are the arguments of watchJob.
	addedJobs []*func() replica.JobState
	// waits has the jobs that had work in the last sample, by name.
	waits  map[string]jobWait
	stalls []Stall
}

// jobWait is how long a job has had work without exceeding progress.
type jobWait struct {
	progress uint64
	duration time.Duration
}

// watchJob samples getState once per watchdogInterval until stop is called.
// getState must read only memory.
func (r *Repairer) watchJob(getState func() replica.JobState) (stop func()) {
	w := &r.tracker.watchdog
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.addedJobs = append(w.addedJobs, &getState)
	return func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		index := slices.Index(w.addedJobs, &getState)
		w.addedJobs = slices.Delete(slices.Clone(w.addedJobs), index, index+1)
	}
}

func (w *watchdog) getAddedJobStates() (jobs []replica.JobState) {
	w.mutex.Lock()
	addedJobs := w.addedJobs
	w.mutex.Unlock()
	for _, getState := range addedJobs {
		jobs = append(jobs, (*getState)())
	}
	return jobs
}

// observeJobs takes one sample of all jobs, and returns the stalls that began
// and ended with it.
func (w *watchdog) observeJobs(jobs []replica.JobState) (begun, ended []Stall) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	waits := map[string]jobWait{}
	var stalls []Stall
	for _, job := range jobs {
		if !job.HasWork {
			continue
		}
		wait, found := w.waits[job.Name]
		wait.duration += watchdogInterval
		if !found || job.Progress > wait.progress {
			wait = jobWait{progress: job.Progress}
		}
		waits[job.Name] = wait
		if wait.duration >= cmp.Or(job.Timeout, defaultStallTimeout) {
			stalls = append(stalls, Stall{Job: job.Name, Cause: job.Cause, Seconds: wait.duration.Seconds()})
		}
	}
	begun, ended = subtractStalls(stalls, w.stalls), subtractStalls(w.stalls, stalls)
	w.waits, w.stalls = waits, stalls
	return begun, ended
}

// subtractStalls returns the stalls whose jobs are not in excluded.
func subtractStalls(stalls, excluded []Stall) []Stall {
	return slices.DeleteFunc(slices.Clone(stalls), func(stall Stall) bool {
		return slices.ContainsFunc(excluded, func(other Stall) bool { return other.Job == stall.Job })
	})
}

func (w *watchdog) getStalls() []Stall {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return slices.Clone(w.stalls)
}

func (w *watchdog) isStalled(job string) bool {
	return slices.ContainsFunc(w.getStalls(), func(stall Stall) bool { return stall.Job == job })
}

// runWatchdog keeps Report.Stalls current. The store's jobs come first, because
// a stall there stalls the others.
func (r *Repairer) runWatchdog(ctx context.Context) {
	w := &r.tracker.watchdog
	defer w.observeJobs(nil)
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { r.watchTentativeRecords(ctx) })
	for ctxtime.Sleep(ctx, watchdogInterval) == nil {
		r.puller.RefreshCatchUp()
		jobs := r.local.GetJobStates()
		if r.options.Jobs != nil {
			jobs = append(jobs, r.options.Jobs.GetJobStates()...)
		}
		if local, err := r.getLocalStatus(ctx); err == nil && !local.Failed {
			jobs = append(jobs, r.getJobStates(local)...)
			r.tracker.update(func(state *trackedState) { state.measureCopyBack(local) })
			r.puller.ObserveTargetStatus(local)
		}
		begun, ended := w.observeJobs(append(jobs, w.getAddedJobStates()...))
		for _, stall := range begun {
			r.options.Logger.Warn("background job stalled", "job", stall.Job, "cause", stall.Cause)
		}
		for _, stall := range ended {
			r.options.Logger.Info("background job no longer stalled", "job", stall.Job, "seconds", stall.Seconds)
		}
	}
}

// getJobStates derives the state of each job of this package from its results.
func (r *Repairer) getJobStates(local *replica.StatusReply) []replica.JobState {
	state, activity := r.tracker.getState(), r.puller.GetActivity()
	counters := &state.counters
	passTimeout := max(defaultStallTimeout, 3*r.options.PassInterval)
	donors := r.puller.SelectPeers(pull.Peer.IsDonor)
	catchingUp := activity.IsCatchingUp
	pullCause := cmp.Or(describeFailure(state.pullFailure), "A call to this node's store has not returned.")
	jobs := []replica.JobState{{
		Name: "recovery", HasWork: !local.Voting, Cause: cmp.Or(state.advice.Blocker, pullCause),
		Progress: activity.Progress + uint64(counters.RecordsDropped) + state.quarantineProgress,
	}, {
		Name: catchUpJob, HasWork: local.Voting && catchingUp, Progress: activity.Progress, Cause: pullCause,
	}, {
		Name: "anti-entropy", HasWork: local.Voting && !catchingUp && len(donors) > 0, Timeout: passTimeout,
		Progress: activity.Progress, Cause: pullCause,
	}, {
		Name: "damage repair", HasWork: local.Voting && local.DamagedCount > 0, Timeout: passTimeout,
		Progress: uint64(counters.RecordsRepaired + counters.RecordsReverted + activity.BytesPulled - activity.PassBytes),
		Cause: cmp.Or(describeFailure(state.damageFailure),
			fmt.Sprintf("No reachable member has an intact copy of %d damaged keys.", local.DamagedCount)),
	}, {
		Name: "tombstone collection", HasWork: local.Voting && !catchingUp && local.TombstoneCount > 0,
		Progress: sumEpochs(local), Timeout: r.getCollectionTimeout(),
		Cause: cmp.Or(state.collectionBlocker, fmt.Sprintf("No member purges the %d tombstones.", local.TombstoneCount)),
	}}
	jobs = append(jobs, replica.JobState{
		Name: "transfer", HasWork: local.Voting && local.Standing.Transferred < r.cluster.GetMembership().PendingTransfer,
		Progress: activity.Progress, Cause: cmp.Or(describeFailure(state.transferFailure), pullCause),
	})
	// Passes over the other peers would hide that those over one peer keep failing.
	for _, member := range donors {
		failure := state.peers[member].passFailure
		jobs = append(jobs, replica.JobState{
			Name: "anti-entropy with " + r.cluster.GetName(member), Timeout: passTimeout,
			HasWork: local.Voting && !catchingUp && failure != nil, Cause: describeFailure(failure),
		})
	}
	return jobs
}

// getCollectionTimeout lets every member have its turn to take a collection over.
func (r *Repairer) getCollectionTimeout() time.Duration {
	return defaultStallTimeout + (1+maxTakeoverRank)*r.options.getCollectionTime()
}

// sumEpochs returns a number that every purge raises, whichever member sends it.
func sumEpochs(local *replica.StatusReply) (sum uint64) {
	for _, epoch := range local.MinEpochs {
		sum += epoch.Incarnation<<32 + epoch.Counter
	}
	return sum
}

func describeFailure(err error) string {
	if err == nil {
		return ""
	}
	return "The last attempt failed: " + err.Error()
}
