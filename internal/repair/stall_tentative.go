package repair

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"plenum/internal/ctxtime"
	"plenum/internal/pull"
	"plenum/internal/record"
	"plenum/internal/replica"
)

const tentativeSampleInterval = 5 * time.Second

// watchTentativeRecords reports the quorum layer's resolution of tentative records to
// the watchdog. It is apart from the watchdog's goroutine because it reads the index.
func (r *Repairer) watchTentativeRecords(ctx context.Context) {
	var latest atomic.Pointer[replica.JobState]
	latest.Store(&replica.JobState{})
	defer r.watchJob(func() replica.JobState { return *latest.Load() })()

	// lowestCount is the fewest tentative records since oldest became the oldest. Records
	// that come and go beside it are therefore no progress.
	var oldest record.KeyVersion
	var lowestCount, progress uint64
	for ctxtime.Sleep(ctx, tentativeSampleInterval) == nil {
		first, count := r.findOldestTentative(ctx)
		if first != oldest || count < lowestCount {
			oldest, lowestCount, progress = first, count, progress+1
		}
		latest.Store(&replica.JobState{
			Name: "tentative records", HasWork: count > 0, Progress: progress,
			Cause: fmt.Sprintf("Quorum reads do not commit %d records, such as key %q.", count, first.Key),
		})
	}
}

// findOldestTentative returns the oldest tentative record and the count of all. It
// returns none unless all members vote, since the missing votes may be one member's.
func (r *Repairer) findOldestTentative(ctx context.Context) (oldest record.KeyVersion, count uint64) {
	if len(r.puller.SelectPeers(pull.Peer.IsVoter)) < len(r.cluster.ListPeers()) {
		return oldest, 0
	}
	local, err := r.getLocalStatus(ctx)
	if err != nil || !local.Voting || local.TentativeCount == 0 {
		return oldest, 0
	}
	page, err := r.local.Scan(ctx, &replica.ScanRequest{Range: record.AllVersions, Limit: 1, OnlyTentative: true})
	if err != nil || len(page.Keys) == 0 {
		return oldest, 0
	}
	return page.Keys[0], local.TentativeCount
}
