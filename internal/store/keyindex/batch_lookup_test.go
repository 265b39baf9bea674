package keyindex

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyNumberedKeysOfOneDirectoryAreNeighbors(t *testing.T) {
	for _, test := range []struct {
		a, b     string
		expected bool
	}{
		{"ob/0/5/9", "ob/0/5/10", true},
		{"ob/tile_000999.tif", "ob/tile_001000.tif", true},
		{"ob/tile_009999.tif", "ob/tile_010000.tif", false},
		{"ob/rig1/1", "ob/rig2/1", false},
		{"ob/rig1-0001", "ob/rig2-0001", false},
		{"ob/1", "ob/1/2", false},
		{"o", "o", true},
	} {
		require.Equal(t, test.expected, areNeighbors(test.a, test.b), "%q and %q", test.a, test.b)
		require.Equal(t, test.expected, areNeighbors(test.b, test.a), "%q and %q", test.b, test.a)
	}
}
