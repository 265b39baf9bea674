package repair

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"plenum/internal/record"
	"plenum/internal/replica"
)

// startSidePasses keeps anti-entropy going beside a long pass, until stop is called. A side pass
// pulls only records without blobs, and changes neither the meters nor the time of verification.
// donorClock is the logical clock of the long pass's donor at its start, and zero until that has answered.
func (r *Repairer) startSidePasses(ctx context.Context, donorClock *atomic.Uint64) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() {
		for turn := 1; sleep(ctx, r.options.PassInterval) == nil; turn++ {
			donors := r.selectFastDonors()
			if len(donors) == 0 || r.isDiskFull(ctx) {
				continue
			}
			newVersions := record.VersionRange{Start: record.Version{Time: donorClock.Load() + 1}, End: record.MaxVersion}
			r.makeSidePass(ctx, donors[turn%len(donors)], newVersions)
			// While the long pass waits for a scan or a peer, the two do not fetch the same records.
			if state := r.tracker.getState(); state.pacedFetchCount == 0 && time.Since(state.lastFetchAt) >= r.options.PassInterval {
				r.makeSidePass(ctx, donors[turn%len(donors)], record.VersionRange{End: newVersions.Start})
			}
		}
	})
	return func() {
		cancel()
		group.Wait()
	}
}

func (r *Repairer) makeSidePass(ctx context.Context, member int, span record.VersionRange) {
	ctx, cancel := context.WithTimeout(ctx, searchTimeout)
	defer cancel()
	donor, err := r.openSession(ctx, member)
	if err != nil || !donor.isDonor() {
		return
	}
	donor.isSidePass = true
	pull := &pass{session: donor, deferrable: true, searchingSince: time.Now()}
	if err = pull.walk(ctx, span, unknownCount, false); err == nil {
		_, err = pull.flush(ctx)
	}
	if !errors.Is(err, errDeferred) {
		r.logFailure(ctx, "anti-entropy side pass failed", err, "peer", r.cluster.Names[member])
	}
}

// trackPacedFetch tells the side passes that items wait for the scheduler, until done is called.
func (r *Repairer) trackPacedFetch(items []replica.Item) (done func()) {
	if !slices.ContainsFunc(items, func(item replica.Item) bool { return len(item.Blobs) == 0 }) {
		return func() {}
	}
	r.tracker.update(func(state *trackedState) { state.pacedFetchCount++ })
	return func() {
		r.tracker.update(func(state *trackedState) {
			state.pacedFetchCount, state.lastFetchAt = state.pacedFetchCount-1, time.Now()
		})
	}
}
