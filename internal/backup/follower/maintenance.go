package follower

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"plenum/internal/backup/archive"
	"plenum/internal/backup/entrydb"
)

const (
	maxManifestInterval = 24 * time.Hour
	// maintenanceRetryDelay follows a failure.
	maintenanceRetryDelay = 10 * time.Minute
	// Each pass moves at most this much content to new packs, so that the lag does not depend on the backlog.
	maxRecopyBytes = 256 << 20
	maxRecopyKeys  = 8192
)

// getManifestInterval also bounds how long data outlasts Options.Retention.
func (f *Follower) getManifestInterval() time.Duration {
	return min(f.options.Retention/4, maxManifestInterval)
}

// startMaintenance follows a checkpoint. When it is due, it expires old checkpoints and writes a manifest, beside the next passes.
func (f *Follower) startMaintenance(ctx context.Context) {
	checkpoint := f.index.state.header
	if f.maintenance != nil || checkpoint.Time.Before(f.maintenanceTime) {
		return
	}
	snapshot, result, needsManifest := f.index.db.NewSnapshot(), make(chan maintenanceResult, 1), f.needsManifest
	f.maintenance, f.needsManifest = result, false
	go func() {
		next, err := f.maintainArchive(ctx, checkpoint, entrydb.Reader{Source: snapshot}, needsManifest)
		if err = errors.Join(err, snapshot.Close()); err != nil {
			next = checkpoint.Time.Add(min(maintenanceRetryDelay, f.getManifestInterval()))
		}
		result <- maintenanceResult{next, needsManifest && err != nil, err}
	}()
}

type maintenanceResult struct {
	// nextTime is the checkpoint time at which the next maintenance is due.
	nextTime      time.Time
	needsManifest bool
	err           error
}

// finishMaintenance takes the result of the maintenance, if one has ended or mustWait is set.
func (f *Follower) finishMaintenance(mustWait bool) {
	if f.maintenance == nil || !mustWait && len(f.maintenance) == 0 {
		return
	}
	result := <-f.maintenance
	f.maintenance, f.maintenanceTime, f.maintenanceError = nil, result.nextTime, result.err
	f.needsManifest = f.needsManifest || result.needsManifest
	if result.err != nil && !errors.Is(result.err, context.Canceled) {
		f.options.Logger.Error("the cleanup of the target failed and will be repeated", "error", result.err)
	}
}

// maintainArchive takes the entries of checkpoint.
func (f *Follower) maintainArchive(ctx context.Context, checkpoint archive.Header, entries entrydb.Reader, needsManifest bool) (next time.Time, _ error) {
	manifests, err := f.archive.ListManifests(ctx)
	if err != nil {
		return next, err
	} else if count := len(manifests); count > 0 && !needsManifest {
		last, err := f.archive.ReadManifest(ctx, manifests[count-1])
		if err != nil && !errors.Is(err, archive.ErrDamaged) {
			return next, err
		} else if err == nil && checkpoint.Time.Sub(last.Header.Time) < f.getManifestInterval() {
			return last.Header.Time.Add(f.getManifestInterval()), nil
		}
	}
	files, err := f.archive.LoadCatalog(ctx)
	if err != nil {
		return next, err
	}
	packs, err := f.archive.ListPacks(ctx)
	if err != nil {
		return next, err
	}
	// Expiry goes first, because the target may be full.
	oldest, expiryError := files.Expire(ctx, checkpoint.Time.Add(-f.options.Retention), packs)
	isSparse := map[archive.PackID]bool{}
	if oldest != nil {
		for _, usage := range oldest.Packs {
			if 2*usage.LiveBytes < packs[usage.ID] {
				isSparse[usage.ID] = true
			}
		}
	}
	return checkpoint.Time.Add(f.getManifestInterval()), errors.Join(expiryError, f.writeManifest(ctx, checkpoint, entries, packs, isSparse))
}

// writeManifest also marks the entries for another copy whose packs are missing, truncated or sparse.
func (f *Follower) writeManifest(
	ctx context.Context, checkpoint archive.Header, entries entrydb.Reader, packs archive.PackSizes, isSparse map[archive.PackID]bool,
) error {
	writer, lostCount := f.archive.NewManifestWriter(checkpoint), 0
	err := entries.ScanEntries("", func(entry *archive.Entry) error {
		isLost := slices.ContainsFunc(entry.Extents, func(extent archive.Extent) bool { return packs.CheckExtent(&extent) != nil })
		if isLost {
			lostCount++
		}
		// A large object shares only its first and its last pack, which are not worth a copy of all of it.
		if isLost || entry.Size <= 2*f.options.PackBytes && slices.ContainsFunc(entry.Extents, func(extent archive.Extent) bool { return isSparse[extent.Pack] }) {
			if err := f.index.db.Set([]byte(recopySpace+entry.Key), nil, pebble.NoSync); err != nil {
				return err
			}
		}
		return errors.Join(writer.AddEntry(ctx, entry), ctx.Err())
	})
	if lostCount > 0 {
		f.options.Logger.Error("packs are missing or truncated; copying their objects again; check the target with plenum backup verify", "objects", lostCount)
	}
	if err != nil {
		return err
	}
	return writer.Finish(ctx)
}

// scheduleRecopies makes some of the keys pending whose content is to be copied again, or all if isUnbounded is set.
func (f *Follower) scheduleRecopies(isUnbounded bool) error {
	var keyCount, byteCount int64
	return f.index.updateEach(recopySpace, func(u *update, key string) error {
		if !isUnbounded && (keyCount >= maxRecopyKeys || byteCount >= maxRecopyBytes) {
			return entrydb.ErrStop
		}
		stored, err := u.GetEntry(key)
		if stored != nil {
			u.addPending(key, forcesCopy)
			keyCount, byteCount = keyCount+1, byteCount+stored.Size
		}
		return errors.Join(err, u.batch.Delete([]byte(recopySpace+key), nil))
	})
}
