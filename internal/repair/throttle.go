package repair

import (
	"context"
	"math"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	throttleInterval = 250 * time.Millisecond
	// latencyTolerance is the ratio to the baseline above which repair backs off.
	latencyTolerance = 1.2
	// A new job starts at initialLevel. Each interval then adds levelIncrease,
	// or multiplies by levelDecrease.
	initialLevel  = 0.2
	levelIncrease = 0.025
	levelDecrease = 0.8
	// burstDuration is how long all streams may be busy without losing their tokens.
	burstDuration = 5 * time.Millisecond
	// listedPerRecord is how many keys of a scan cost as much as one record.
	listedPerRecord = 8
)

// throttle limits repair work by bytes and records. It keeps the foreground
// latency near its baseline, which is the latency without repair work.
type throttle struct {
	options        *Options
	bytes, records *rate.Limiter

	mutex sync.Mutex
	// level is 0 at the minimum rates and 1 at the maximum rates.
	level float64
	// smoothed is a geometric moving average of the latency. Single samples of a
	// high percentile are so noisy that they would hold the level near 0.
	smoothed, baseline float64
	// floorSeconds is the time that the work since the last adjustment would
	// take at the minimum rates.
	floorSeconds float64
	congested    bool
}

func newThrottle(options *Options) *throttle {
	t := &throttle{
		options: options,
		bytes:   rate.NewLimiter(1, getMinBurst(options.MinBytesPerSecond)),
		records: rate.NewLimiter(1, getMinBurst(options.MinRecordsPerSecond)),
	}
	t.setLevel(initialLevel)
	return t
}

// wait charges work that was just done or is about to be.
func (t *throttle) wait(ctx context.Context, recordCount int, byteCount int64) error {
	t.mutex.Lock()
	t.floorSeconds += max(float64(recordCount)/float64(t.options.MinRecordsPerSecond),
		float64(byteCount)/float64(t.options.MinBytesPerSecond))
	t.mutex.Unlock()
	if err := waitForTokens(ctx, t.records, t.options.MinRecordsPerSecond, recordCount); err != nil {
		return err
	}
	return waitForTokens(ctx, t.bytes, t.options.MinBytesPerSecond, int(byteCount))
}

// getMinBurst returns the tokens of a tenth of a second at minRate.
func getMinBurst(minRate int64) int { return int(minRate/10 + 1) }

func waitForTokens(ctx context.Context, limiter *rate.Limiter, minRate int64, count int) error {
	for step := getMinBurst(minRate); count > 0; count -= step {
		if err := limiter.WaitN(ctx, min(count, step)); err != nil {
			return err
		}
	}
	return nil
}

func (t *throttle) run(ctx context.Context) {
	for sleep(ctx, throttleInterval) == nil {
		var latency time.Duration
		if t.options.GetForegroundLatency != nil {
			latency = t.options.GetForegroundLatency()
		}
		t.adjust(latency.Seconds())
	}
}

// adjust sets the rates for the next interval from the latency in the last one.
func (t *throttle) adjust(latency float64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	busy := t.floorSeconds > throttleInterval.Seconds()/4
	t.floorSeconds = 0
	if latency > 0 && t.smoothed > 0 {
		latency = math.Pow(t.smoothed, 0.75) * math.Pow(latency, 0.25)
	}
	t.smoothed = latency
	switch {
	case latency == 0:
	case t.baseline == 0:
		t.baseline = latency
	case !busy:
		t.baseline += (latency - t.baseline) / 16
	case latency < t.baseline || t.level < levelIncrease:
		// Latency that stays high at the minimum rates has another cause.
		t.baseline += (latency - t.baseline) / 128
	}
	t.congested = latency > latencyTolerance*t.baseline
	switch {
	case t.congested && busy:
		t.setLevel(t.level * levelDecrease)
	case !busy:
		t.setLevel(t.level + (initialLevel-t.level)/8)
	case latency == 0:
		t.setLevel(t.level + initialLevel)
	default:
		t.setLevel(t.level + levelIncrease)
	}
}

func (t *throttle) setLevel(level float64) {
	t.level = min(level, 1)
	// The byte rates span two orders of magnitude. The square keeps the steps small where disks are slow.
	setRate(t.bytes, t.options.MinBytesPerSecond, t.options.MaxBytesPerSecond, t.level*t.level)
	setRate(t.records, t.options.MinRecordsPerSecond, t.options.MaxRecordsPerSecond, t.level)
}

// setRate interpolates between minRate and maxRate by share.
func setRate(limiter *rate.Limiter, minRate, maxRate int64, share float64) {
	limit := float64(minRate) + share*float64(maxRate-minRate)
	limiter.SetLimit(rate.Limit(limit))
	limiter.SetBurst(max(getMinBurst(minRate), int(limit*burstDuration.Seconds())))
}

// getShare returns the current byte rate as a fraction of the maximum.
func (t *throttle) getShare() float64 {
	return float64(t.bytes.Limit()) / float64(t.options.MaxBytesPerSecond)
}

// isCongested reports whether the foreground latency is above its tolerance.
func (t *throttle) isCongested() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.congested
}
