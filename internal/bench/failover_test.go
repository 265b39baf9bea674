package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAnEndpointThatTakesNoRequestIsSilent(t *testing.T) {
	const idle, slow, paused = 0, 1, 2
	for _, timeout := range []time.Duration{0, time.Second} {
		d := silenceDetector{endpoints: make([]queueProgress, 3), timeout: timeout}
		for range d.endpoints {
			d.queues = append(d.queues, make(chan time.Duration, 100))
		}
		for now := time.Duration(0); now < 3*time.Second; now += 100 * time.Millisecond {
			require.False(t, d.isSilent(idle, now))
			require.False(t, d.isSilent(slow, now))
			require.Equal(t, timeout > 0 && now >= timeout, d.isSilent(paused, now))
			for _, index := range []int{slow, paused} {
				d.queues[index] <- now
				d.endpoints[index].queuedCount++
			}
			if now%(900*time.Millisecond) == 0 {
				<-d.queues[slow]
			}
		}
		require.Equal(t, idle, d.selectOther(paused, 0, 3*time.Second))
		require.Equal(t, slow, d.selectOther(paused, 1, 3*time.Second))
		<-d.queues[paused]
		require.False(t, d.isSilent(paused, 3*time.Second))
	}
}
