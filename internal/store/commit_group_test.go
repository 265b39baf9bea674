package store

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"plenum/internal/replica"
)

func TestSlowSyncsAreSharedByMoreKeysButNotByMoreBytes(t *testing.T) {
	const requestCount = 12
	for _, test := range []struct{ itemCount, bodySize, minFrameCount, maxFrameCount int }{
		{1024, 8, 1, 3},
		{64, 16 << 10, requestCount / 2, requestCount},
	} {
		t.Run(fmt.Sprint(test.bodySize), func(t *testing.T) {
			runStoreTest(t, Options{MemTableBytes: 8 << 20, SegmentBytes: 64 << 20, RunLength: 1000}, func(t *testing.T, h *harness) {
				h.inject(func(operation errorfs.Op) error {
					if isSync(operation) {
						time.Sleep(10 * fastSyncTime)
					}
					return nil
				})
				for index := range uint64(2 * syncTimeSmoothingDivisor) {
					h.apply(makeObject("okey", 1+index, 8))
				}
				earlierFrameCount := h.log.GetCounters().FrameCount
				var streams sync.WaitGroup
				for stream := range requestCount {
					request := &replica.ApplyRequest{Origin: replica.Origin{Epoch: h.GetOperationEpoch()}, Background: true}
					for index := range test.itemCount {
						number := stream*test.itemCount + index
						request.Items = append(request.Items, makeObject(fmt.Sprintf("ob/%d", number), uint64(100+number), test.bodySize))
					}
					streams.Go(func() {
						_, err := h.Apply(t.Context(), request)
						assert.NoError(t, err)
					})
				}
				streams.Wait()
				frameCount := int(h.log.GetCounters().FrameCount - earlierFrameCount)
				require.GreaterOrEqual(t, frameCount, test.minFrameCount)
				require.LessOrEqual(t, frameCount, test.maxFrameCount)
			})
		})
	}
}
