package store

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/replica"
	"plenum/internal/store/extent"
	"plenum/internal/store/schema"
)

const sharedBodySize = 3*schema.BlockSize + 5

func TestChecksumsOfOtherContentAreNotStored(t *testing.T) {
	runStoreTest(t, oneDisk, func(t *testing.T, h *harness) {
		for index, change := range []func(*replica.Item){
			func(*replica.Item) {},
			func(item *replica.Item) { item.Version.Time += 100 },
			func(item *replica.Item) { item.Checksums = item.Checksums[1:] },
			func(item *replica.Item) { item.Checksums = append(item.Checksums, item.Checksums...) },
			func(item *replica.Item) { item.Body = makeBytes(99, sharedBodySize) },
		} {
			item := makeObject(fmt.Sprint("o", index), uint64(index+1), sharedBodySize)
			item.Checksums = extent.ComputeBodyChecksums(&item)
			change(&item)
			h.apply(item)
			h.requireStored(item)
		}
	})
}

func TestBodyThatChangesAfterItsChecksumsIsNeverServed(t *testing.T) {
	runStoreTest(t, oneDisk, func(t *testing.T, h *harness) {
		item := makeObject("otile", 1, sharedBodySize)
		item.Checksums = extent.ComputeBodyChecksums(&item)
		item.Body[0] ^= 1
		h.apply(item)
		_, err := h.read(item.Key)
		require.ErrorIs(t, err, replica.ErrDamaged)
	})
}
