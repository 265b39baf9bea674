package catalog_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
)

func (f *fixture) enableLocking(configuration catalog.LockConfiguration) {
	f.enableVersioning()
	require.NoError(f.t, f.getCatalog(0).SetLockConfiguration(f.ctx, newRoot(), bucket, configuration))
}

func (f *fixture) retainVersion(key string, id catalog.VersionID, duration time.Duration) {
	retention := catalog.Retention{Mode: catalog.RetentionCompliance, Until: time.Now().Add(duration).Truncate(time.Millisecond)}
	_, err := f.getCatalog(0).SetRetention(f.ctx, newRoot(), catalog.Source{Bucket: bucket, Key: key, Version: id}, retention, false)
	require.NoError(f.t, err)
}

func (f *fixture) removeVersion(member int, key string, id catalog.VersionID) error {
	deletes := []catalog.ConditionalDelete{{Key: key, Version: id, AsksForBypass: true}}
	results, err := f.getCatalog(member).DeleteObjectsIf(f.ctx, newRoot(), bucket, deletes)
	require.NoError(f.t, err)
	return results[0]
}

func TestNoMinorityOfClocksEndsARetention(t *testing.T) {
	runExpiryFixture(t, 7, func(t *testing.T, f *fixture) {
		f.enableLocking(catalog.LockConfiguration{})
		f.startSweepers()
		removed, expiring := f.putVersion(0, "key", nil), f.putVersion(0, "key", nil)
		current := f.putVersion(0, "key", nil)
		f.retainVersion("key", removed, 5*testDay)
		f.retainVersion("key", expiring, 5*testDay)
		// The only majority has three fast clocks.
		for member := range 3 {
			f.Nodes[member].SetClockOffset(1000 * time.Hour)
			f.Nodes[6-member].Kill()
		}
		f.setRules(catalog.LifecycleRule{ID: "1", NoncurrentDays: 1})
		time.Sleep(4 * testDay)
		for member := range 4 {
			require.ErrorIs(t, f.removeVersion(member, "key", removed), catalog.ErrLocked)
			_, err := f.getCatalog(member).SetRetention(f.ctx, newRoot(), catalog.Source{Bucket: bucket, Key: "key", Version: removed}, catalog.Retention{}, true)
			require.ErrorIs(t, err, catalog.ErrLocked)
		}
		require.Equal(t, []catalog.VersionID{current, expiring, removed}, f.listVersionIDs("key"))
		time.Sleep(testDay)
		require.NoError(t, f.removeVersion(0, "key", removed))
	})
}

func TestNoMinorityOfClocksExpiresANoncurrentVersion(t *testing.T) {
	runExpiryFixture(t, 7, func(t *testing.T, f *fixture) {
		f.enableVersioning()
		f.startSweepers()
		f.putObjects("key")
		f.putObjects("key")
		f.setRules(catalog.LifecycleRule{ID: "1", NoncurrentDays: 3})
		for member := range 3 {
			f.Nodes[member].SetClockOffset(1000 * time.Hour)
			f.Nodes[6-member].Kill()
		}
		time.Sleep(2 * testDay)
		require.Len(t, f.listVersionIDs("key"), 2)
		time.Sleep(3 * testDay)
		require.Len(t, f.listVersionIDs("key"), 1)
	})
}

func TestLifecycleRulesSkipLockedVersions(t *testing.T) {
	runExpiryFixture(t, 3, func(t *testing.T, f *fixture) {
		f.enableLocking(catalog.LockConfiguration{})
		f.startSweepers()
		retained, held := f.putVersion(0, "key", nil), f.putVersion(0, "key", nil)
		f.putVersion(0, "key", nil)
		f.retainVersion("key", retained, 6*testDay)
		_, err := f.getCatalog(0).SetLegalHold(f.ctx, newRoot(), catalog.Source{Bucket: bucket, Key: "key", Version: held}, catalog.LegalHoldOn)
		require.NoError(t, err)
		f.setRules(catalog.LifecycleRule{ID: "1", Days: 1, NoncurrentDays: 1})
		time.Sleep(5 * testDay)
		f.requireAbsent("key")
		require.Equal(t, []catalog.VersionID{held, retained}, f.listVersionIDs("key")[1:])
		time.Sleep(3 * testDay)
		require.Equal(t, []catalog.VersionID{held}, f.listVersionIDs("key")[1:])
		require.ErrorIs(t, f.getCatalog(0).DeleteBucket(f.ctx, newRoot(), bucket), catalog.ErrBucketNotEmpty)
	})
}

func TestDefaultRetentionOfAScanCountsFromItsCompletion(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.enableLocking(catalog.LockConfiguration{DefaultMode: catalog.RetentionCompliance, Days: 1})
		upload := f.createUpload("scan", catalog.Checksum{})
		parts := f.uploadParts(upload, slices.Repeat([][]byte{generateBody(minPartSize)}, 3)...)
		time.Sleep(time.Minute)
		scan, err := f.completeUpload(0, upload, parts)
		require.NoError(t, err)
		f.runDeletes(0, catalog.ConditionalDelete{Key: "scan"})
		locked, err := f.getCatalog(1).GetLockedVersion(f.ctx, newRoot(), catalog.Source{Bucket: bucket, Key: "scan", Version: scan.VersionID})
		require.NoError(t, err)
		require.WithinDuration(t, time.Now().Add(24*time.Hour), locked.Lock.Until, 2*time.Second)
		require.ErrorIs(t, f.removeVersion(2, "scan", scan.VersionID), catalog.ErrLocked)
	})
}

func TestSlowClocksOfOtherNodesDoNotShortenTheDefaultRetention(t *testing.T) {
	runExpiryFixture(t, 7, func(t *testing.T, f *fixture) {
		f.enableLocking(catalog.LockConfiguration{DefaultMode: catalog.RetentionCompliance, Days: 1})
		for member := 1; member <= 3; member++ {
			f.Nodes[member].SetClockOffset(-240 * time.Hour)
			f.Nodes[member+3].Kill()
		}
		time.Sleep(time.Minute)
		f.putObjects("key")
		locked, err := f.getCatalog(0).GetLockedVersion(f.ctx, newRoot(), catalog.Source{Bucket: bucket, Key: "key"})
		require.NoError(t, err)
		require.WithinDuration(t, time.Now().Add(24*time.Hour), locked.Lock.Until, 2*time.Second)
	})
}
