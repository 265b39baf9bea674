package catalog_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
	"plenum/test/xfail"
)

// A sweeper keeps in memory for how long it has watched an upload, so a new one stands for a restart.
func TestOldUploadExpiresAlthoughNodesRestartEveryHalfHour(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		f.createUpload("scan", catalog.Checksum{})
		for _, node := range f.Nodes {
			node.SetClockOffset(8 * 24 * time.Hour)
		}
		for range 2 {
			ctx, cancel := context.WithTimeout(f.ctx, 30*time.Minute)
			f.getCatalog(1).RunSweeper(ctx)
			cancel()
		}
		uploads := f.listLocalRecords(1, "u")
		xfail.ExpectFailure(t, func(t require.TestingT) { require.Empty(t, uploads) })
	})
}
