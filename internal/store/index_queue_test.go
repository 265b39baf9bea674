package store

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"plenum/internal/replica"
)

func TestIndexTablesWaitBehindTileReadsUnlessCommitsWouldWait(t *testing.T) {
	const bodySize, memTableBytes = 64 << 10, 4 << 20
	options := Options{CacheBytes: 64 << 20, MemTableBytes: memTableBytes, SegmentBytes: 256 << 20, MaxInlineBytes: bodySize}
	runStoreTest(t, options, func(t *testing.T, h *harness) {
		objectCount := uint64(0)
		writeBytes := func(byteCount int) {
			for range byteCount / bodySize {
				objectCount++
				h.apply(makeObject(fmt.Sprint("o", objectCount), objectCount, bodySize))
			}
		}
		release := make(chan struct{})
		defer close(release)
		for range 8 {
			go func() { assert.NoError(t, h.readQueues.getQueue(0).Run(t.Context(), 1, false, func() { <-release })) }()
		}
		synctest.Wait()

		started := time.Now()
		writeBytes(memTableBytes / 6)
		require.NoError(t, h.Flush(t.Context()))
		require.GreaterOrEqual(t, time.Since(started), replica.MaxBackgroundReadDelay)

		// The second flush waits for at most the four pieces that the first one has begun.
		started = time.Now()
		writeBytes(memTableBytes * 5 / 2)
		require.LessOrEqual(t, time.Since(started), 4*replica.MaxBackgroundReadDelay)
	})
}
