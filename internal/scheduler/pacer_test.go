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

func TestDeletesOfPeersDelayThoseOfThisNodeByAtMostASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(Options{})
		for _, c := range []struct {
			peerKeyCount int
			expected     time.Duration
		}{{maxDeleteRateBesideReads / 2, 500 * time.Millisecond}, {10 * maxDeleteRateBesideReads, time.Second}} {
			time.Sleep(time.Minute)
			s.ObserveRead()
			s.ObservePeerDeletes(c.peerKeyCount)
			started := time.Now()
			s.PaceDeletes(t.Context(), 1000)
			require.Equal(t, c.expected, time.Since(started))
		}
	})
}
