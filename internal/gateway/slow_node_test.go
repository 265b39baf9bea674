package gateway

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A node that has lost most of its CPU time still passes its probes.
func TestReadsAvoidANodeThatIsMuchSlowerThanTheOthers(t *testing.T) {
	t.Parallel()
	const warmUpCount, readCount, slowDelay = 60, 100, 100 * time.Millisecond
	var slowNode atomic.Pointer[fakeNode]
	var slowReadCount atomic.Int64
	c := startCluster(t, 3, Options{}, func(a *fakeAttempt) {
		if a.node == slowNode.Load() {
			slowReadCount.Add(1)
			time.Sleep(slowDelay)
		}
		a.sendResponse(http.StatusOK, "tile")
	})
	slowNode.Store(c.nodes[0])
	for index := range warmUpCount + readCount {
		if index == warmUpCount {
			slowReadCount.Store(0)
		}
		requireContent(t, []byte("tile"), c.sendRequest(http.MethodGet, fmt.Sprint("/tiles/", index), nil))
	}
	require.Less(t, slowReadCount.Load(), int64(readCount/20))
}
