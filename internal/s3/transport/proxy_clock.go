package transport

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/valyala/fasthttp"
)

// A proxy that is paused while it forwards a request cannot report that pause in the request. So the node measures the
// proxy's clock from its health checks, and notices when they cease. See journal/bug-busy-proxy-pause-late-write.md.
const (
	// clockHeader is on the writes and the health checks of the shipped proxy. It has a random ID of the proxy's process,
	// and the time in Unix milliseconds at which the proxy began the request, or an earlier one.
	clockHeader = "x-proxy-clock"
	// healthCheckPrefix begins the target of every health check.
	healthCheckPrefix = "/-/"
	// clockSampleCount health checks take 4 s. A step of either clock below minClockStep is mistaken for a delay for that long.
	clockSampleCount = 32
	// minClockStep is the smallest increase of the lag that counts as a step of a clock, once stepSampleCount checks in a row
	// agree on it within maxStepLagSpread. The checks that a pause has delayed differ by their interval instead.
	minClockStep     = time.Second
	stepSampleCount  = 3
	maxStepLagSpread = 50 * time.Millisecond
	// maxStepWaitDuration exceeds the time that stepSampleCount checks take, and stepPollInterval divides it.
	maxStepWaitDuration = time.Second
	stepPollInterval    = 25 * time.Millisecond
	// maxProxyCount bounds the number of proxy processes whose clocks a node tracks.
	maxProxyCount = 8192
	// minCheckGapDuration is the shortest time between two health checks that counts as a pause of their proxy.
	minCheckGapDuration = 500 * time.Millisecond
)

// proxyClock is what the health checks of one proxy process have shown.
type proxyClock struct {
	// lags has the arrival times of the latest checks minus their times by the proxy's clock, oldest first.
	lags []time.Duration
	// lastResumeTime is the arrival of the latest check that followed a gap of minCheckGapDuration.
	lastCheckTime, lastResumeTime time.Time
}

// proxyClocks has a proxyClock for each ID in clockHeader.
type proxyClocks struct {
	mutex  sync.Mutex
	clocks map[uint64]proxyClock
}

// recordCheck adds a health check whose clockHeader is value.
func (p *proxyClocks) recordCheck(value string, arrivalTime time.Time) {
	var id uint64
	var sendTime int64
	if _, err := fmt.Sscan(value, &id, &sendTime); err != nil {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.clocks == nil {
		p.clocks = make(map[uint64]proxyClock)
	}
	clock, isKnown := p.clocks[id]
	if !isKnown && len(p.clocks) == maxProxyCount {
		p.evictOldestClock()
	}
	if arrivalTime.Sub(clock.lastCheckTime) >= minCheckGapDuration {
		clock.lastResumeTime = arrivalTime
	}
	clock.lastCheckTime = arrivalTime
	clock.lags = append(clock.lags[max(len(clock.lags)-clockSampleCount+1, 0):], arrivalTime.Sub(time.UnixMilli(sendTime)))
	if len(clock.lags) > stepSampleCount {
		latestLags := clock.lags[len(clock.lags)-stepSampleCount:]
		if lag := slices.Min(latestLags); lag-slices.Min(clock.lags) >= minClockStep && slices.Max(latestLags)-lag <= maxStepLagSpread {
			clock.lags = latestLags
		}
	}
	p.clocks[id] = clock
}

// waitForClockStep lets further checks arrive while a write of the proxy id seems to have been in transit for minClockStep,
// although no recent gap in the checks explains that. The cause may be a step of a clock, or a new proxy with a slow one.
func (p *proxyClocks) waitForClockStep(id uint64, sendTime int64, arrivalTime time.Time) {
	seemsDelayed := func() bool { return arrivalTime.Sub(p.convertTime(id, sendTime)) >= minClockStep }
	if !seemsDelayed() || p.hasClock(id) && p.wasPausedSince(id, time.Now().Add(-backlogDuration)) {
		return
	}
	for start := time.Now(); time.Since(start) < maxStepWaitDuration && seemsDelayed(); {
		time.Sleep(stepPollInterval)
	}
}

func (p *proxyClocks) hasClock(id uint64) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	_, isKnown := p.clocks[id]
	return isKnown
}

func (p *proxyClocks) evictOldestClock() {
	var oldestID uint64
	var oldestTime time.Time
	for id, clock := range p.clocks {
		if oldestTime.IsZero() || clock.lastCheckTime.Before(oldestTime) {
			oldestID, oldestTime = id, clock.lastCheckTime
		}
	}
	delete(p.clocks, oldestID)
}

// convertTime returns the time by this node's clock for proxyTime, in Unix milliseconds by the clock of the proxy id. It
// is late by the transit time of the fastest check. Before the first check, it assumes that the clocks agree.
func (p *proxyClocks) convertTime(id uint64, proxyTime int64) time.Time {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if lags := p.clocks[id].lags; len(lags) > 0 {
		return time.UnixMilli(proxyTime).Add(slices.Min(lags))
	}
	return time.UnixMilli(proxyTime)
}

// wasPausedSince reports whether a gap in the health checks of the proxy id has ended after moment, or has not ended.
func (p *proxyClocks) wasPausedSince(id uint64, moment time.Time) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	clock := p.clocks[id]
	return time.Since(clock.lastCheckTime) >= minCheckGapDuration || clock.lastResumeTime.After(moment)
}

// appendArrivalTime adds the current time to clockHeader as a third field. A call begins only once the first byte of its
// body has arrived, and fasthttp passes nothing but header from here to there.
func appendArrivalTime(header *fasthttp.RequestHeader) {
	if value := header.Peek(clockHeader); value != nil {
		header.SetBytesV(clockHeader, fmt.Appendf(nil, "%s %d", value, time.Now().UnixMilli()))
	}
}
