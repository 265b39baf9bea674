package catalog_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
)

func TestSuspendedRuleShortensTheLifetimeOfNoUpload(t *testing.T) {
	for uploadDays, uploadExpiry := range map[int]time.Duration{1: 6 * testDay, 6: testDay} {
		runFixture(t, func(t *testing.T, f *fixture) {
			rules := []catalog.LifecycleRule{{ID: "misread", IsEnabled: true, HasFilter: true, Days: 1, UploadDays: uploadDays}}
			require.NoError(t, f.getCatalog(0).SetUnverifiedLifecycle(f.ctx, newRoot(), bucket, rules))
			upload := f.createUpload("scan", catalog.Checksum{})
			f.startSweeper(0)
			time.Sleep(4 * testDay)
			require.NoError(t, getError(f.uploadPart(0, upload, 1, tile)))
			time.Sleep(4 * testDay)
			require.ErrorIs(t, getError(f.uploadPart(0, upload, 1, tile)), catalog.ErrNoSuchUpload)
		}, func(options *catalog.Options) { options.LifecycleDay, options.UploadExpiry = testDay, uploadExpiry })
	}
}
