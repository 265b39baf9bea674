package follower

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"plenum/internal/backup/feed"
	"plenum/internal/catalog"
	"plenum/internal/ctxtime"
)

const (
	reportTimeout = 5 * time.Second
	// retryReportLifetime is several times the longest delay between two attempts of a request to the target.
	retryReportLifetime = 15 * time.Second
)

func formatFailure(failure error) string {
	if failure == nil {
		return ""
	}
	text := strings.ReplaceAll(failure.Error(), "\n", "; ")
	return strings.ToValidUTF8(text[:min(len(text), catalog.MaxFollowerFailureSize)], "")
}

// getProgress completes f.progress from the index, if this process has not finished a pass yet.
func (f *Follower) getProgress() feed.Progress {
	progress := f.progress
	if header := f.index.state.header; progress.CheckpointTime.IsZero() && header.Checkpoint > 0 {
		progress.CheckpointTime, progress.UnreadableCount = header.Time, header.UnreadableCount
	}
	return progress
}

// reportProgress follows a pass.
func (f *Follower) reportProgress(ctx context.Context, failure error) {
	f.progress.Failure = formatFailure(failure)
	f.progress = f.getProgress()
	sendProgress(ctx, f.members, f.progress)
}

// sendProgress ignores errors: the status then shows a lag that grows.
func sendProgress(ctx context.Context, members []*member, progress feed.Progress) {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	for _, m := range members {
		if !m.hasFailedRecently() && m.call(ctx, func(client feed.Client) error { return client.ReportProgress(ctx, progress) }) == nil {
			return
		}
	}
}

// startRetryReports shows Options.TargetRetries in the cluster's status during a pass, which fails only after the last attempt.
// A first pass can go on for days, so a report ends after retryReportLifetime.
func (f *Follower) startRetryReports(ctx context.Context) (stop func()) {
	if f.options.TargetRetries == nil {
		return func() {}
	}
	select {
	case <-f.options.TargetRetries: // It belongs to an earlier pass.
	default:
	}
	// The end of the pass does not cancel a report, which would count as a failure of its node.
	pass, cancel := context.WithCancel(ctx)
	previous, members := f.getProgress(), slices.Clone(f.members)
	var reporter sync.WaitGroup
	reporter.Go(func() {
		var expiry <-chan time.Time
		for {
			progress := previous
			select {
			case <-pass.Done():
				return
			case <-expiry:
			case err := <-f.options.TargetRetries:
				progress.Failure, expiry = formatFailure(fmt.Errorf("%s: %w; trying again", f.options.Target, err)), time.After(retryReportLifetime)
			}
			sendProgress(ctx, members, progress)
			_ = ctxtime.Sleep(pass, retryDelay)
		}
	})
	return func() {
		cancel()
		reporter.Wait()
	}
}
