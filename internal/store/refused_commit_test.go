package store

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"plenum/internal/replica"
)

// The index prepares a large commit while the log writes it.
func TestLargeCommitThatTheLogRefusesChangesNoSlotOrScope(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		var items []replica.Item
		for index := range uint64(200) {
			items = append(items, makeObject(fmt.Sprint("oscope/", index), 1+index, 10))
		}
		emptyDigest := h.lookup(items[0].Key).SlotDigest
		require.NotZero(t, emptyDigest)
		h.inject(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileWriteAt && strings.Contains(operation.Path, "/segments/") {
				return syscall.ENOSPC
			}
			return nil
		})
		_, err := h.tryApply(items...)
		require.ErrorIs(t, err, replica.ErrDiskFull)
		h.inject(nil)
		require.NoError(t, h.BeginIncarnation(2)) // This commit changes no record.
		require.Equal(t, emptyDigest, h.lookup(items[0].Key).SlotDigest)
		scopes, _ := h.index.ListScopes()
		require.Empty(t, scopes)
	})
}
