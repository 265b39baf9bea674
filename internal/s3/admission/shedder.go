package admission

import (
	"fmt"
	"runtime"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxStandingDelay is the latency that the fastest read of a window may have.
	maxStandingDelay = 100 * time.Millisecond
	windowDuration   = 100 * time.Millisecond
	// onsetWindowCount slow windows in a row begin shedding, and as many without a refusal end it. So a burst or a
	// stall is never answered with refusals.
	onsetWindowCount = 10
	// minReadLimit is the least number of concurrent reads that a node allows.
	minReadLimit = 256

	// A refusal costs almost half as much CPU as a small read, so below this mean length it frees too little.
	minMeanReadBytes = 128 << 10
	// Refusals take about a fifth of the CPU if there is one for each bytesPerRefusal served.
	bytesPerRefusal = 160 << 10
	maxRefusalDelay = 2 * time.Second
)

var errShed = fmt.Errorf("the node lacks the CPU for more reads; %w", ErrOverloaded)

// Shedder limits the concurrent reads while they form a standing queue for the CPU. Reads that are slow for another
// reason, such as a disk, get no faster by refusing some, and neither do small ones, so only ClassRead bounds those. It
// delays refusals as far as necessary to keep most of the CPU for answers, which slows a client through its connection.
type Shedder struct {
	created    time.Time
	isCPUBound func() bool

	// activeCount is at most limit, unless that is 0.
	activeCount, limit, refusalDelay atomic.Int64
	// These describe the current window, which ends windowEnd after created. Reads count only if slow or limited.
	windowEnd, readCount, readBytes, refusalCount atomic.Int64
	hasFastRead                                   atomic.Bool

	mutex                             sync.Mutex
	slowWindowCount, quietWindowCount int
}

// NewShedder returns a Shedder without a limit.
func NewShedder() *Shedder { return &Shedder{created: time.Now(), isCPUBound: hasRunnableBacklog} }

func hasRunnableBacklog() bool {
	samples := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64() > uint64(runtime.GOMAXPROCS(0))
}

// BeginRead must be followed by EndRead unless it fails.
func (s *Shedder) BeginRead() error {
	if count, limit := s.activeCount.Add(1), s.limit.Load(); limit == 0 || count <= limit {
		return nil
	}
	s.activeCount.Add(-1)
	s.refusalCount.Add(1)
	time.Sleep(time.Duration(s.refusalDelay.Load()))
	return errShed
}

// EndRead reports that the response to a read that began at start is ready, with a first chunk of length bytes.
func (s *Shedder) EndRead(start time.Time, length int64) {
	activeCount, latency := s.activeCount.Add(-1), time.Since(start)
	// The loads keep a node without overload from writing cache lines that every read uses.
	if latency <= maxStandingDelay && !s.hasFastRead.Load() {
		s.hasFastRead.Store(true)
	}
	if latency > maxStandingDelay || s.limit.Load() > 0 {
		s.readCount.Add(1)
		s.readBytes.Add(length)
	}
	now, windowEnd := int64(start.Sub(s.created)+latency), s.windowEnd.Load()
	if now >= windowEnd && s.windowEnd.CompareAndSwap(windowEnd, now+int64(windowDuration)) {
		s.endWindow(activeCount)
	}
}

func (s *Shedder) endWindow(activeCount int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	refusalCount, delay := s.refusalCount.Swap(0), time.Duration(s.refusalDelay.Load())
	readCount, readBytes := s.readCount.Swap(0), s.readBytes.Swap(0)
	if refusalCount*bytesPerRefusal > readBytes {
		delay = min(delay+delay/4+10*time.Millisecond, maxRefusalDelay)
	} else {
		delay -= delay / 8
	}
	s.refusalDelay.Store(int64(delay))

	s.slowWindowCount, s.quietWindowCount = s.slowWindowCount+1, s.quietWindowCount+1
	if s.hasFastRead.Swap(false) || readBytes < readCount*minMeanReadBytes {
		s.slowWindowCount = 0
	}
	if refusalCount > 0 {
		s.quietWindowCount = 0
	}
	switch limit := s.limit.Load(); {
	case limit == 0 && s.slowWindowCount >= onsetWindowCount && s.isCPUBound():
		s.quietWindowCount = 0
		s.limit.Store(max(activeCount/2, minReadLimit))
	case limit > 0 && s.slowWindowCount > 0 && s.isCPUBound():
		s.limit.Store(max(limit-limit/8, minReadLimit))
	case s.quietWindowCount >= onsetWindowCount:
		s.limit.Store(0)
	case refusalCount > 0:
		s.limit.Store(limit + limit/16)
	}
}
