package store

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"plenum/internal/replica"
)

func isBodyWrite(operation errorfs.Op) bool {
	return operation.Kind == errorfs.OpFileWriteAt && strings.HasSuffix(operation.Path, ".body")
}

// Each body is overwritten as soon as its call returns, so a read of it after that stores wrong bytes.
func TestCanceledWriteToBodyFileIsStoredWholeOrFreed(t *testing.T) {
	const writeCount = 3 * maxWritersPerDisk // Some writes wait for a writer.
	for name, stage := range map[string]struct {
		isBlocked func(errorfs.Op) bool
		// minStoredCount is the number of writes that have reached the commit queue when they are canceled.
		minStoredCount int
	}{"body write": {isBodyWrite, 0}, "body sync": {isBodySync, 0}, "log sync": {isLogSync, writeCount}} {
		t.Run(name, func(t *testing.T) {
			runStoreTest(t, oneDisk, func(t *testing.T, h *harness) {
				resume := h.blockOperations(stage.isBlocked)
				defer resume()
				ctx, cancel := context.WithCancel(background)
				var calls sync.WaitGroup
				items := make([]replica.Item, writeCount)
				for index := range items {
					items[index] = makeObject(fmt.Sprint("o", index), uint64(index+1), tileSize)
					sent := items[index]
					sent.Body = bytes.Clone(sent.Body)
					calls.Go(func() {
						_, err := h.Apply(ctx, &replica.ApplyRequest{Items: []replica.Item{sent}})
						clear(sent.Body)
						if err != nil {
							assert.ErrorIs(t, err, context.Canceled)
						}
					})
				}
				synctest.Wait()
				cancel()
				synctest.Wait()
				resume()
				calls.Wait()
				synctest.Wait()
				var stored []replica.Item
				for _, item := range items {
					if !h.lookup(item.Key).Version.IsZero() {
						stored = append(stored, item)
					}
				}
				require.GreaterOrEqual(t, len(stored), stage.minStoredCount)
				h.requireNoDeadBodies()
				h.crash()
				h.requireStored(stored...)
			})
		})
	}
}
