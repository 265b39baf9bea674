package pull

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"plenum/internal/ctxtime"
	"plenum/internal/record"
	"plenum/internal/replica"
)

// maxSideCopies bounds the batches of records with blobs that are copied beside a long pass.
const maxSideCopies = 4

// StartSidePasses keeps anti-entropy going beside a long pass, until stop is called. A side pass
// leaves new records with blobs to sideCopies, and older ones to the long pass. It changes neither the meters nor the time of verification.
// donorClock is the logical clock of the long pass's donor at its start, and zero until that has answered.
func (p *Puller) StartSidePasses(ctx context.Context, donorClock *atomic.Uint64) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() {
		copies := &sideCopies{puller: p}
		copies.group.SetLimit(maxSideCopies)
		defer func() { _ = copies.group.Wait() }() // Each copy logs its failure.
		for turn := 1; ctxtime.Sleep(ctx, p.options.PassInterval) == nil; turn++ {
			donors := p.selectFastDonors()
			if len(donors) == 0 || p.IsDiskFull(ctx) {
				continue
			}
			newVersions := record.VersionRange{Start: record.Version{Time: donorClock.Load() + 1}, End: record.MaxVersion}
			member := donors[turn%len(donors)]
			p.makeSidePass(ctx, member, newVersions, func(keys []string) { copies.start(ctx, member, keys) })
			// While the long pass waits for a scan or a peer, the two do not fetch the same records.
			if state := p.tracker.getState(); state.pacedFetchCount == 0 && time.Since(state.lastFetchAt) >= p.options.PassInterval {
				p.makeSidePass(ctx, member, record.VersionRange{End: newVersions.Start}, func([]string) {})
			}
		}
	})
	return func() {
		cancel()
		group.Wait()
	}
}

func (p *Puller) makeSidePass(ctx context.Context, member int, span record.VersionRange, deferBlobs func(keys []string)) {
	ctx, cancel := context.WithTimeout(ctx, searchTimeout)
	defer cancel()
	donor, err := p.OpenSession(ctx, member)
	if err != nil || !donor.IsDonor() {
		return
	}
	donor.isSidePass, donor.deferBlobs = true, deferBlobs
	pull := &Pass{Session: donor, Deferrable: true, searchingSince: time.Now()}
	if err = pull.walk(ctx, span, unknownCount, false); err == nil {
		_, err = pull.flush(ctx)
	}
	if !errors.Is(err, ErrDeferred) {
		p.logSideFailure(ctx, "anti-entropy side pass failed", member, err)
	}
}

// sideCopies pulls records with blobs in the background, so that none of them delays a side pass.
type sideCopies struct {
	puller *Puller
	group  errgroup.Group
	// activeKeys has the keys of the running copies.
	activeKeys sync.Map
}

// start pulls those of keys that no running copy has. At maxSideCopies it leaves them to the next side pass.
func (c *sideCopies) start(ctx context.Context, member int, keys []string) {
	keys = slices.DeleteFunc(keys, func(key string) bool {
		_, isActive := c.activeKeys.LoadOrStore(key, nil)
		return isActive
	})
	releaseKeys := func() {
		for _, key := range keys {
			c.activeKeys.Delete(key)
		}
	}
	pull := func() error {
		defer releaseKeys()
		donor, err := c.puller.OpenSession(ctx, member)
		if err == nil && donor.IsDonor() {
			donor.isSidePass = true
			_, err = donor.PullKeys(ctx, keys)
		}
		c.puller.logSideFailure(ctx, "anti-entropy side copy failed", member, err)
		return nil
	}
	if len(keys) > 0 && !c.group.TryGo(pull) {
		releaseKeys()
	}
}

func selectKeysWithBlobs(items []replica.Item) (keys []string) {
	for index := range items {
		if item := &items[index]; len(item.Blobs) > 0 && !item.Damaged {
			keys = append(keys, strings.Clone(item.Key)) // The reply's memory is recycled.
		}
	}
	return keys
}

// trackPacedFetch tells the side passes that items wait for the scheduler, until done is called.
func (p *Puller) trackPacedFetch(items []replica.Item) (done func()) {
	if !slices.ContainsFunc(items, func(item replica.Item) bool { return len(item.Blobs) == 0 }) {
		return func() {}
	}
	p.tracker.update(func(state *trackedState) { state.pacedFetchCount++ })
	return func() {
		p.tracker.update(func(state *trackedState) {
			state.pacedFetchCount, state.lastFetchAt = state.pacedFetchCount-1, time.Now()
		})
	}
}
