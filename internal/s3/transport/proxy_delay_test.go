package transport

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/sigv4"
)

func TestOnlyAWaitInTheNodeDelaysAProxiedWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &call{server: new(Server), startTime: time.Now()}
		request := &Request{call: c}
		readBody := func(offset int64, duration time.Duration) {
			start := time.Now()
			time.Sleep(duration)
			c.observeBodyRead(start, offset)
		}
		require.False(t, request.MayHaveTimedOutBefore(time.Now().Add(time.Hour)), "a direct request")
		c.trackProxyDelay()
		readBody(0, time.Minute)
		require.False(t, request.MayHaveTimedOutBefore(time.Now()), "a slow client")

		stallStart := time.Now()
		time.Sleep(time.Second)
		readBody(1, 0)
		readBody(maxBufferedBodyBytes, 0)
		require.True(t, request.MayHaveTimedOutBefore(stallStart.Add(minClientTimeout)))
		require.False(t, request.MayHaveTimedOutBefore(stallStart.Add(minClientTimeout-1)))
		readBody(maxBufferedBodyBytes+1, 0)
		require.False(t, request.MayHaveTimedOutBefore(time.Now()), "input that the client has sent after the stall")

		time.Sleep(minClientTimeout)
		require.True(t, request.MayHaveTimedOutBefore(time.Now()), "a stall after the body")
	})
}

func TestPauseOfAProxyWithAWrongClockDelaysAWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, offset := range []time.Duration{-time.Hour, -3 * time.Second, 0, 3 * time.Second, time.Hour} {
			c, proxyTime := &call{server: new(Server), startTime: time.Now()}, time.Now().Add(offset).UnixMilli()
			c.request.Headers = sigv4.Fields{{Name: delayedHeader, Value: fmt.Sprint(proxyTime-3000, proxyTime-1000, proxyTime)}}
			c.trackProxyDelay()
			for age, expected := range map[time.Duration]bool{0: false, time.Second: true, 2800 * time.Millisecond: true, 4 * time.Second: false} {
				require.Equal(t, expected, (&Request{call: c}).MayHaveTimedOutBefore(time.Now().Add(-age)), "offset %v, age %v", offset, age)
			}
		}
	})
}

func TestSendTimeFromBeforeThePauseOfAProxyDelaysAWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, proxyTime := &call{server: new(Server), startTime: time.Now()}, time.Now().UnixMilli()
		c.request.Headers = sigv4.Fields{{Name: delayedHeader, Value: fmt.Sprint(proxyTime-3000, proxyTime, proxyTime-2900)}}
		c.trackProxyDelay()
		require.True(t, (&Request{call: c}).MayHaveTimedOutBefore(time.Now().Add(-2*time.Second)))
	})
}
