package catalog_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
)

func TestRootKeyThatIsRetiredDuringAnUploadReplacesNothing(t *testing.T) {
	for _, sendsBodyImmediately := range []bool{false, true} {
		var isRetired atomic.Bool
		runFixture(t, func(t *testing.T, f *fixture) {
			require.NoError(t, f.putObject(0, "key", tile))
			caller, content := newRoot(), &hookedContent{newContent([]byte("new")), func() { isRetired.Store(true) }}
			caller.SendsBodyImmediately = sendsBodyImmediately
			_, err := f.getCatalog(0).PutObject(f.ctx, caller, bucket, "key", catalog.Attributes{}, content, catalog.Condition{})
			require.ErrorIs(t, err, catalog.ErrNoSuchAccessKey)
			require.ErrorIs(t, getLastError(f.readObject(0, newRoot(), "key")), catalog.ErrNoSuchAccessKey)
			isRetired.Store(false)
			f.requireBody("key", tile)
		}, func(options *catalog.Options) {
			options.RootKeys[0].IsCurrent = func(context.Context) (bool, error) { return !isRetired.Load(), nil }
		})
	}
}
