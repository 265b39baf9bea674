package transport

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDrainEndsWithoutProgressOrAtItsBound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for transfer, expected := range map[time.Duration]time.Duration{0: 30 * time.Second, 70 * time.Second: 90 * time.Second, time.Hour: 15 * time.Minute} {
			start := time.Now()
			waitWhileProgressing(t.Context(), 30*time.Second, func() bool { return time.Since(start) < transfer })
			require.Equal(t, expected, time.Since(start))
		}
	})
}
