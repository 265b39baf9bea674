package store

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/record"
	"plenum/internal/replica"
)

func TestWritesThatTimeOutAtAHungLogHoldBoundedMemory(t *testing.T) {
	runStoreTest(t, threeDisks, func(t *testing.T, h *harness) {
		item := makeObject("", 1, record.MaxBodySize)
		applyWithTimeout := func(index int) error {
			ctx, cancel := context.WithTimeout(background, 100*time.Millisecond)
			defer cancel()
			item.Key = fmt.Sprint("o", index)
			_, err := h.Apply(ctx, &replica.ApplyRequest{Origin: replica.Origin{Epoch: h.GetOperationEpoch()}, Items: []replica.Item{item}})
			return err
		}
		const maxCount = maxAbandonedBytes / record.MaxBodySize
		resume := h.blockOperations(isLogSync)
		for index := range int(maxCount) {
			require.ErrorIs(t, applyWithTimeout(index), context.DeadlineExceeded)
		}
		refusal := applyWithTimeout(maxCount)
		resume()
		require.ErrorIs(t, refusal, replica.ErrOverloaded)
		synctest.Wait()
		require.NoError(t, applyWithTimeout(maxCount))
		require.Zero(t, h.abandoned.byteCount.Load())
	})
}
