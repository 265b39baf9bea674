package store

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store/keyindex"
)

// As during a copy-back, the keys of a lost file follow a long range of intact ones.
func TestEachPageOfLostKeysEndsWithinATimeout(t *testing.T) {
	options := Options{MaxLogBodyBytes: 300, BodyFileBytes: 1 << 30, CacheBytes: 1}
	runStoreTest(t, options, func(t *testing.T, h *harness) {
		const keyCount = 2000
		var items []replica.Item
		var expected []record.KeyVersion
		for index := range uint64(keyCount) {
			lost := makeObject(fmt.Sprintf("olost%04d", index), 1+index, 400)
			items = append(items, lost, makeObject(fmt.Sprintf("ointact%04d", index), 1+keyCount+index, 200))
			expected = append(expected, lost.KeyVersion())
		}
		h.apply(items...)
		expected = append(expected, record.KeyVersion{Key: "osuspect", Version: makeVersion(3 * keyCount)})
		require.NoError(t, h.MarkSuspect(expected[keyCount:]))
		require.NoError(t, h.Close())
		for _, path := range h.listBodyFiles("/data/bodies") {
			require.NoError(t, h.disk.Remove(path))
		}
		h.open(h.disk)
		time.Sleep(time.Minute)
		h.inject(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt && keyindex.IsTable(operation.Path) {
				time.Sleep(time.Millisecond)
			}
			return nil
		})
		var listed []record.KeyVersion
		for request := (replica.ListDamageRequest{Limit: 512, MaxScanCount: 100}); ; {
			ctx, cancel := context.WithTimeout(background, 80*time.Millisecond)
			page, err := h.ListDamage(ctx, &request)
			cancel()
			require.NoError(t, err)
			if listed, request.Start = append(listed, page.Keys...), page.Next; page.Next == "" {
				break
			}
		}
		require.Equal(t, expected, listed)
	})
}
