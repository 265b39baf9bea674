package store

import (
	"bytes"
	"os"
	"os/exec"
	"runtime/debug"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"plenum/test/xfail"
)

// The store runs in a child process, because a panic on a goroutine of Pebble ends the test binary.
func TestTableCorruptedDuringTheUpgradeCompactionCausesNoPanic(t *testing.T) {
	const childVariable = "PLENUM_TEST_UPGRADE_COMPACTION"
	if os.Getenv(childVariable) != "" {
		runStoreTest(t, Options{}, corruptTableDuringCompaction)
		return
	}
	t.Parallel()
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.timeout=5m")
	child.Env = append(os.Environ(), childVariable+"=1")
	output, err := child.CombinedOutput()
	if err != nil {
		require.Contains(t, string(output), "skipDueToSingleDeleteElision", "the child process failed without Pebble's panic")
	}
	xfail.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err, "%s", output) })
}

// corruptTableDuringCompaction upgrades an index, and flips a bit in a block of single deletes just before a compaction reads it.
func corruptTableDuringCompaction(t *testing.T, h *harness) {
	items := h.applyObjects(20, 100)
	require.NoError(t, h.Close())
	path := h.writeSingleDeletes(singleDeletePrefixes["tombstones"])
	var isCorrupt atomic.Bool
	h.inject(func(operation errorfs.Op) error {
		// A compaction that starts before the verifying scan has ended reads only the first block.
		isMiddleBlock := operation.Path == path && operation.Offset > 30_000 && operation.Offset < 60_000
		// Only the call stack distinguishes a compaction's reads from those of the verifying scan and the audit.
		if isMiddleBlock && bytes.Contains(debug.Stack(), []byte("(*DB).runCompaction")) && !isCorrupt.Swap(true) {
			h.flipBit(path, operation.Offset)
		}
		return nil
	})
	h.options.CacheBytes = 1 // The compaction must read the block from the disk.
	h.open(h.disk)
	time.Sleep(time.Minute)
	require.True(t, isCorrupt.Load())
	h.restart()
	h.requireStored(items...)
}
