package quorum

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestSharedClientCheckBeginsAfterEachCall(t *testing.T) {
	const writeCount = 64
	var check ClientCheck
	var checkCount atomic.Int64
	var writes sync.WaitGroup
	for range writeCount {
		writes.Go(func() {
			earlierCount := checkCount.Load()
			assert.True(t, check.RunShared(func() bool {
				checkCount.Add(1)
				time.Sleep(50 * time.Millisecond)
				return true
			}))
			assert.Greater(t, checkCount.Load(), earlierCount)
		})
	}
	writes.Wait()
	assert.Less(t, checkCount.Load(), int64(writeCount))
}
