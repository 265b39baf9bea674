package s3_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/s3"
)

func TestNodeWithAWrongClockIsNotCurrent(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{})
	waitForStatus := func(status int) {
		e.cluster.WaitUntil(fmt.Sprint("/-/current answers ", status), func() bool { return e.send(e.newRequest("GET", "/-/current", "")).status == status })
	}
	for _, offset := range []time.Duration{-20 * time.Minute, 20 * time.Minute} {
		e.cluster.Nodes[0].SetClockOffset(offset)
		waitForStatus(http.StatusServiceUnavailable)
		require.Equal(t, http.StatusOK, e.send(e.newRequest("GET", "/-/ready", "")).status)
		require.False(t, e.cluster.Nodes[1].GetCatalog().HasWrongClock(), "a node that agrees with the majority")
		e.cluster.Nodes[0].SetClockOffset(0)
		waitForStatus(http.StatusOK)
	}
}
