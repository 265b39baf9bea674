package scheduler

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPacerLimitsTheRateOnlyBesideReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(Options{})
		var pacer Pacer
		timeSteps := func() time.Duration {
			started := time.Now()
			for range 6 {
				pacer.Wait(t.Context(), s, 100, 1000)
			}
			return time.Since(started)
		}
		require.Zero(t, timeSteps())
		time.Sleep(time.Minute) // A pause saves nothing up.
		s.ObserveRead()
		require.Equal(t, 500*time.Millisecond, timeSteps())
	})
}
