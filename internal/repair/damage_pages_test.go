package repair

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/record"
	"plenum/internal/replica"
)

func TestDamageListingContinuesAfterAShortPageWithACursor(t *testing.T) {
	pages := map[string]*replica.ListDamageReply{
		"":  {Next: "b"},
		"b": {Keys: []record.KeyVersion{{Key: "b"}}, Next: "d"},
		"d": {Keys: []record.KeyVersion{{Key: "e"}}},
	}
	list := func(_ context.Context, request *replica.ListDamageRequest) (*replica.ListDamageReply, error) {
		require.Positive(t, request.MaxScanCount)
		return pages[request.Start], nil
	}
	var keys []string
	require.NoError(t, forEachDamagePage(t.Context(), list, func(page []record.KeyVersion) error {
		keys = append(keys, record.GetKeys(page)...)
		return nil
	}))
	require.Equal(t, []string{"b", "e"}, keys)
}
