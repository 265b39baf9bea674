package transport

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/sigv4"
)

// mockProxy sends health checks and writes to server. Its clock is ahead by offset.
type mockProxy struct {
	server *Server
	offset time.Duration
}

func (p mockProxy) getClockHeader() string {
	return fmt.Sprint(7, time.Now().Add(p.offset).UnixMilli())
}

func (p mockProxy) sendChecks(duration time.Duration) {
	const interval = 125 * time.Millisecond
	for range duration / interval {
		time.Sleep(interval)
		p.server.proxyClocks.recordCheck(p.getClockHeader(), time.Now())
	}
}

func (p mockProxy) beginWrite(clockValue string) *Request {
	c := &call{server: p.server, startTime: time.Now()}
	c.request = Request{call: c, Headers: sigv4.Fields{{Name: clockHeader, Value: clockValue}}}
	c.trackProxyDelay()
	return &c.request
}

// runWithClockOffsets runs test with proxies whose clocks are right, slow and fast, after their first health checks.
func runWithClockOffsets(t *testing.T, test func(t *testing.T, proxy mockProxy)) {
	for _, offset := range []time.Duration{-time.Hour, -3 * time.Second, 0, 3 * time.Second, time.Hour} {
		t.Run(offset.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				proxy := mockProxy{new(Server), offset}
				proxy.sendChecks(time.Second)
				test(t, proxy)
			})
		})
	}
}

func TestCachedTimeOfAPausedProxyDelaysAWrite(t *testing.T) {
	runWithClockOffsets(t, func(t *testing.T, proxy mockProxy) {
		require.False(t, proxy.beginWrite(proxy.getClockHeader()).MayHaveTimedOutBefore(time.Now()), "no pause")
		pauseStart, cachedValue := time.Now(), proxy.getClockHeader()
		time.Sleep(time.Minute)
		proxy.server.proxyClocks.recordCheck(cachedValue, time.Now())
		request := proxy.beginWrite(cachedValue)
		require.True(t, request.MayHaveTimedOutBefore(pauseStart.Add(minPauseDuration)))
		require.False(t, request.MayHaveTimedOutBefore(pauseStart.Add(minPauseDuration-1)))
		require.False(t, proxy.beginWrite(proxy.getClockHeader()).MayHaveTimedOutBefore(time.Now()), "a retry")
	})
}

func TestWaitForABodyDelaysAWriteOnlyIfTheProxyWasPaused(t *testing.T) {
	runWithClockOffsets(t, func(t *testing.T, proxy mockProxy) {
		for _, testCase := range []struct{ pauseDuration, checkDuration time.Duration }{{0, time.Minute}, {time.Second, 0}, {time.Second, time.Second}} {
			proxy.sendChecks(time.Second)
			start, request := time.Now(), proxy.beginWrite(proxy.getClockHeader())
			valueWithArrival := fmt.Sprint(proxy.getClockHeader(), " ", start.UnixMilli())
			time.Sleep(testCase.pauseDuration)
			proxy.sendChecks(testCase.checkDuration)
			request.call.observeBodyRead(start, 1)
			require.Equal(t, testCase.pauseDuration > 0, request.MayHaveTimedOutBefore(time.Now()), "%v within the body", testCase)
			request = proxy.beginWrite(valueWithArrival)
			request.call.observeBodyRead(time.Now(), 0)
			require.Equal(t, testCase.pauseDuration > 0, request.MayHaveTimedOutBefore(time.Now()), "%v before the body", testCase)
		}
	})
}

func TestStepOfAProxyClockDelaysWritesOnlyBriefly(t *testing.T) {
	runWithClockOffsets(t, func(t *testing.T, proxy mockProxy) {
		proxy.offset = 0
		proxy.sendChecks(4 * time.Second)
		require.False(t, proxy.beginWrite(proxy.getClockHeader()).MayHaveTimedOutBefore(time.Now()))
	})
}

func TestNumberOfProxyClocksIsBounded(t *testing.T) {
	var clocks proxyClocks
	start := time.Now()
	for id := range maxProxyCount + 1 {
		clocks.recordCheck(fmt.Sprint(id, 0), start.Add(time.Duration(id)))
	}
	require.Len(t, clocks.clocks, maxProxyCount)
	require.NotContains(t, clocks.clocks, uint64(0))
}

func TestWriteWaitsForTheChecksThatShowASlowProxyClock(t *testing.T) {
	for _, priorCheckDuration := range []time.Duration{0, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			proxy := mockProxy{server: new(Server)}
			proxy.sendChecks(priorCheckDuration)
			proxy.offset = -time.Minute
			var checks sync.WaitGroup
			defer checks.Wait()
			checks.Go(func() { proxy.sendChecks(time.Second) })
			start := time.Now()
			require.False(t, proxy.beginWrite(proxy.getClockHeader()).MayHaveTimedOutBefore(start), "after checks for %v", priorCheckDuration)
			require.Less(t, time.Since(start), minClientTimeout)
		})
	}
}

func TestHeldWriteIsNotTakenForAClockStep(t *testing.T) {
	runWithClockOffsets(t, func(t *testing.T, proxy mockProxy) {
		sendTime, clockValue := time.Now(), proxy.getClockHeader()
		proxy.sendChecks(time.Minute)
		var checks sync.WaitGroup
		defer checks.Wait()
		checks.Go(func() { proxy.sendChecks(2 * time.Second) })
		require.True(t, proxy.beginWrite(clockValue).MayHaveTimedOutBefore(sendTime.Add(time.Second)))
	})
}

func TestClocksOfAProxyOnEachWorkstationAreTracked(t *testing.T) {
	const workstationCount = 1500
	var clocks proxyClocks
	for id := range 2 * workstationCount { // A reload overlaps two processes.
		clocks.recordCheck(fmt.Sprint(id, 0), time.Now())
	}
	require.Len(t, clocks.clocks, 2*workstationCount)
}
