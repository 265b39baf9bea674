// Package follower keeps a backup current. Each pass compares the follower's index with snapshots of a
// cover of voters, reads the keys that differ at quorum, stores their content and records, and ends with a checkpoint.
//
//   - A checkpoint has every write that was acknowledged before its time, or a newer one.
//   - The log has only committed records.
//   - Content is durable before the entry that refers to it, and an entry before the index forgets that it is pending.
//   - The cluster keeps nothing for a follower but a snapshot of bounded age.
package follower

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/dustin/go-humanize"

	"plenum/internal/backup/archive"
	"plenum/internal/backup/entrydb"
	"plenum/internal/backup/feed"
	"plenum/internal/backup/target"
	"plenum/internal/catalog"
	"plenum/internal/ctxtime"
	"plenum/internal/replica"
)

const (
	defaultPackBytes = 32 << 20
	// defaultMaxClockDifference is that of S3's signatures.
	defaultMaxClockDifference = 15 * time.Minute
	// maxIdleTime separates checkpoints without a change, which show that the target still takes writes.
	maxIdleTime = 10 * time.Minute
	// logInterval separates the lines about progress, and about a failure that lasts.
	logInterval = time.Minute
	// maxOnceAttempts bounds the passes of RunOnce that fail in a row without progress.
	maxOnceAttempts = 5
	retryDelay      = time.Second
	maxLoggedKeys   = 10
)

// Options configure a Follower.
type Options struct {
	Nodes []Node
	// DialAddress, unless nil, connects to the members that Nodes lacks.
	DialAddress func(ctx context.Context, address string) (feed.Transport, error)
	Target      target.Store
	// TargetRetries, unless nil, delivers the errors of attempts that Target repeats by itself.
	TargetRetries <-chan error
	Filter        archive.Filter
	// Retention is how far back any moment stays restorable.
	Retention time.Duration
	// Interval separates the starts of two passes.
	Interval time.Duration
	// MaxLag is only reported to the cluster.
	MaxLag time.Duration
	// Concurrency is the most packs in memory and in flight.
	Concurrency int
	// IndexDirectory belongs to this follower.
	IndexDirectory string
	// AcceptedCheckpoint, if it is the number of the last checkpoint, lets the next one follow a cluster that would get
	// ErrOtherHistory. A value that is left in a configuration therefore accepts no second change.
	AcceptedCheckpoint uint64
	Logger             *slog.Logger

	// Only tests set the remaining fields.
	FS                 vfs.FS
	Now                func() time.Time
	PackBytes          int64
	SegmentKeys        int
	MaxClockDifference time.Duration
}

// Follower writes one backup. Its methods must not be called concurrently.
type Follower struct {
	options Options
	archive *archive.Archive
	index   *index
	// members has Options.Nodes, and then the other addresses in membership.
	members    []*member
	membership *replica.Membership
	// writer is archive.Header.Writer. hasAppended means that the log has a segment with it.
	writer      uint64
	hasAppended bool
	// isSynchronized means that the index includes every segment that this process may have written.
	isSynchronized bool
	// mayLackHistory means that the log has a change for which mayHaveHistory holds, and no comparison has followed it.
	mayLackHistory bool
	// failures has the keys that the current round could not copy, with the causes.
	failures map[string]string

	// maintenance is nil unless one has started, and finishMaintenance has not taken its result.
	maintenance      chan maintenanceResult
	maintenanceTime  time.Time
	maintenanceError error
	needsManifest    bool

	progress    feed.Progress
	copiedBytes atomic.Int64
	// lastProgressLog is the time of the last line about progress.
	lastProgressLog time.Time
}

// Open opens the index, and the backup in the target. It starts a backup if the target is empty and the index has none.
func Open(ctx context.Context, options Options) (_ *Follower, err error) {
	options.FS, options.PackBytes = cmp.Or(options.FS, vfs.Default), cmp.Or(options.PackBytes, defaultPackBytes)
	options.SegmentKeys, options.MaxClockDifference = cmp.Or(options.SegmentKeys, defaultSegmentKeys), cmp.Or(options.MaxClockDifference, defaultMaxClockDifference)
	if options.Now == nil {
		options.Now = time.Now
	}
	f := &Follower{options: options, writer: archive.NewID(), progress: feed.Progress{MaxLag: options.MaxLag}}
	for _, node := range options.Nodes {
		f.members = append(f.members, &member{Node: node})
	}
	db, err := entrydb.Open(options.FS, options.IndexDirectory, false)
	if errors.Is(err, syscall.EAGAIN) {
		return nil, fmt.Errorf("another follower uses the index in %s; stop it first", options.IndexDirectory)
	} else if err != nil {
		return nil, fmt.Errorf("open the index in %s: %w; if it is damaged, delete that directory to rebuild it from the target", options.IndexDirectory, err)
	}
	if f.index, err = newIndex(db); err == nil {
		err = f.openArchive(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return f, nil
}

func (f *Follower) openArchive(ctx context.Context) (err error) {
	f.archive, err = archive.Open(ctx, f.options.Target)
	switch known := f.index.state.header; {
	case errors.Is(err, archive.ErrNoBackup) && known.Number > 0:
		return fmt.Errorf("%w, but this follower has written one before; if the target is a disk, mount it; to start a new backup, delete %s",
			err, f.options.IndexDirectory)
	case errors.Is(err, archive.ErrNoBackup):
		f.archive, err = archive.Create(ctx, f.options.Target)
	}
	if err == nil {
		f.archive.ReportRedundancyLoss = func(err error) {
			f.options.Logger.Warn("a file of the target is damaged, but can be replaced", "error", err)
		}
	}
	return err
}

// Close waits for the cleanup of the target, which ends with the context of the pass that started it.
func (f *Follower) Close() error {
	f.finishMaintenance(true)
	for _, m := range f.members {
		m.closeIdleClients()
	}
	return f.index.db.Close()
}

// IsPermanent reports whether only an operator can end err.
func IsPermanent(err error) bool {
	return errors.Is(err, ErrOtherHistory) || errors.Is(err, ErrOtherFollower) || errors.Is(err, feed.ErrRevoked) ||
		errors.Is(err, archive.ErrDamaged) || pebble.IsCorruptionError(err)
}

// Run makes passes until ctx ends, or one fails with an error for which IsPermanent holds.
func (f *Follower) Run(ctx context.Context) error {
	var lastFailureLog time.Time
	for isFirst := true; ; {
		started, delay := time.Now(), f.options.Interval
		header, err := f.runPass(ctx, isFirst, false)
		switch {
		case ctx.Err() != nil:
			return nil //nolint:nilerr // The pass was stopped on request.
		case IsPermanent(err):
			return err
		case err != nil:
			if delay = min(delay, time.Since(started)+retryDelay); time.Since(lastFailureLog) >= logInterval {
				lastFailureLog = time.Now()
				f.options.Logger.Warn("the pass failed and will be repeated", "error", err)
			}
		case !lastFailureLog.IsZero() || time.Since(f.lastProgressLog) >= logInterval:
			lastFailureLog, f.lastProgressLog = time.Time{}, time.Now()
			f.options.Logger.Info("the backup is current", "as_of", f.progress.CheckpointTime, "objects", header.ObjectCount,
				"size", humanize.IBytes(uint64(header.ByteCount)), "pass", time.Since(started).Round(time.Millisecond))
		}
		isFirst = isFirst && err != nil
		if ctxtime.Sleep(ctx, delay-time.Since(started)) != nil {
			return nil //nolint:nilerr // The same.
		}
	}
}

// RunOnce returns after a checkpoint that covers its start, and the cleanup of the target if that is due.
func (f *Follower) RunOnce(ctx context.Context) (archive.Header, error) {
	for failureCount := 1; ; failureCount++ {
		previous := f.index.state.header.Number
		header, err := f.runPass(ctx, true, true)
		if err == nil {
			f.finishMaintenance(true)
			return header, f.maintenanceError
		} else if f.index.state.header.Number != previous {
			failureCount = 1
		}
		if IsPermanent(err) || failureCount == maxOnceAttempts || ctxtime.Sleep(ctx, retryDelay) != nil {
			return header, err
		}
		f.options.Logger.Warn("the pass failed and will be repeated", "error", err)
	}
}

// GetCopiedBytes returns the content that this process has stored.
func (f *Follower) GetCopiedBytes() int64 { return f.copiedBytes.Load() }

// GetExchangedBytes returns the size of this process's requests to the cluster, and of their replies.
func (f *Follower) GetExchangedBytes() (byteCount int64) {
	for _, m := range f.members {
		byteCount += m.exchangedBytes.Load()
	}
	return byteCount
}

// runPass returns the last checkpoint, which is new if isRequired is set or something has changed. It reports the outcome to the cluster.
func (f *Follower) runPass(ctx context.Context, isRequired, recopiesAll bool) (archive.Header, error) {
	f.finishMaintenance(false)
	stopReports := f.startRetryReports(ctx)
	err := f.writeCheckpoint(ctx, isRequired, recopiesAll)
	stopReports()
	if pebble.IsCorruptionError(err) {
		err = fmt.Errorf("the index is damaged: %w; delete %s to rebuild it from the target", err, f.options.IndexDirectory)
	}
	if ctx.Err() == nil {
		f.reportProgress(ctx, cmp.Or(err, f.maintenanceError))
	}
	return f.index.state.header, err
}

func (f *Follower) writeCheckpoint(ctx context.Context, isRequired, recopiesAll bool) error {
	if !f.isSynchronized {
		f.finishMaintenance(true)
		if err := f.synchronizeIndex(ctx); err != nil {
			return err
		} else if err := f.applyFilter(); err != nil {
			return err
		}
		f.isSynchronized = true
	}
	previous := f.index.state.header
	known, err := decodeAncestry(f.index.state.ancestry)
	if err != nil {
		return err
	} else if f.options.AcceptedCheckpoint == previous.Checkpoint {
		known = nil
	}
	voters, err := f.findCurrentVoters(ctx, known)
	if errors.Is(err, ErrOtherHistory) {
		return fmt.Errorf("%w. First restore what the cluster lacks from the checkpoint of %s. Then set accept_history_after = %d to continue; "+
			"the earlier checkpoints stay restorable until their retention ends", err, archive.FormatTime(previous.Time), previous.Checkpoint)
	} else if err != nil {
		return err
	} else if err := f.checkClock(voters.voters[0].state); err != nil {
		return err
	}
	end := &checkpoint{history: voters.voters[0].state.Ancestry.History.ID, ancestry: voters.getAncestry()}
	if end.time, err = f.compareWithCover(ctx, voters, known == nil); err != nil {
		return err
	} else if err := f.scheduleRecopies(recopiesAll); err != nil {
		return err
	}
	changes, unreadable, err := f.copyChanges(ctx, voters)
	if err != nil {
		return err
	} else if err := voters.checkHistory(ctx); err != nil {
		return err
	}
	// Milliseconds let the printed time select the checkpoint. The log is searched by time, so that never falls.
	if end.time = end.time.Truncate(time.Millisecond).UTC(); end.time.Before(previous.Time) {
		end.time = previous.Time
	}
	end.unreadableKeys = slices.Sorted(maps.Keys(unreadable))
	end.isRequired = isRequired || known == nil || end.history != previous.History || end.time.Sub(previous.Time) >= min(maxIdleTime, f.getManifestInterval())
	if err := f.appendChanges(ctx, changes, end); err != nil {
		return err
	}
	if len(unreadable) != f.progress.UnreadableCount {
		for _, key := range end.unreadableKeys[:min(len(unreadable), maxLoggedKeys)] {
			_, name := catalog.DescribeRecordKey(key)
			f.options.Logger.Error("the checkpoint lacks the newest version of an object", "object", name, "cause", unreadable[key])
		}
	}
	f.progress.CheckpointTime, f.progress.UnreadableCount = end.time, len(unreadable)
	f.startMaintenance(ctx)
	return nil
}

// checkClock keeps one wrong clock, of the follower or of the cluster, from misdating or expiring a checkpoint.
func (f *Follower) checkClock(state *feed.State) error {
	own, clusters := f.options.Now(), time.UnixMicro(state.WallTime)
	if own.Sub(clusters).Abs() > f.options.MaxClockDifference {
		return fmt.Errorf("the follower's clock shows %s, and the cluster's %s; correct the wrong one", archive.FormatTime(own), archive.FormatTime(clusters))
	}
	return nil
}

// logCopyProgress follows a segment that is no checkpoint.
func (f *Follower) logCopyProgress(header *archive.Header) {
	if time.Since(f.lastProgressLog) >= logInterval/6 {
		f.lastProgressLog = time.Now()
		f.options.Logger.Info("copying", "objects", header.ObjectCount, "size", humanize.IBytes(uint64(header.ByteCount)))
	}
}
