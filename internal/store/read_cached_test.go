package store

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPopularRangesAreCachedOnlyForTheirOwnWrite(t *testing.T) {
	runStoreTest(t, oneDisk, func(t *testing.T, h *harness) {
		const readCount = 20
		for time := range uint64(3) {
			tile := makeObject("tile", 1+time, tileSize)
			h.apply(tile)
			found := h.lookup(tile.Key)
			for _, part := range [][2]int64{{0, tileSize}, {0, 100}, {100, 100}} {
				offset, length, buffer := part[0], part[1], new([]byte)
				for range readCount {
					// The test's file system has no page cache, so only the tile cache can answer.
					data := h.ReadCachedBody(found, offset, length, buffer)
					if data == nil {
						var err error
						data, err = h.ReadLocalBody(found, offset, length, buffer)
						require.NoError(t, err)
					}
					require.Equal(t, tile.Body[offset:offset+length], data)
					clear(*buffer)
				}
				require.NotNil(t, h.ReadCachedBody(found, offset, length, buffer))
			}
		}
	})
}
