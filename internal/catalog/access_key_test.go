package catalog_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
)

func TestExpiryTimeMustHaveFourDigitsInUTC(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		for offsetHours, expected := range map[int]error{0: nil, -5: catalog.ErrInvalidRequest} {
			expires := time.Date(9999, 12, 31, 23, 59, 59, 0, time.FixedZone("", offsetHours*3600))
			require.ErrorIs(t, getError(f.getCatalog(0).CreateAccessKey(f.ctx, catalog.AccessKey{Expires: expires})), expected)
		}
	})
}
