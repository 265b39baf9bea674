package admin

import "time"

// connectPeriod is how long a node that has just started may need to reach its peers.
const connectPeriod = 5 * time.Second

// history remembers since when facts have held in consecutive evaluations.
type history struct {
	// started is the time of the first evaluation, and now that of the current one.
	started, now      time.Time
	previous, current map[string]time.Time
}

// advance begins an evaluation. It forgets each fact that the last one did not observe.
func (h *history) advance(now time.Time) {
	if h.started.IsZero() {
		h.started = now
	}
	h.now, h.previous, h.current = now, h.current, map[string]time.Time{}
}

// observe records that fact holds, and returns for how long it has been observed.
func (h *history) observe(fact string) time.Duration {
	since, found := h.previous[fact]
	if !found {
		since = h.now
	}
	h.current[fact] = since
	return h.now.Sub(since)
}

// observeLasting records that fact holds, and reports whether it has held for
// duration or ever since this node started, so that a restart hides nothing.
func (h *history) observeLasting(fact string, duration time.Duration) bool {
	return h.observe(fact) >= duration || h.current[fact].Sub(h.started) < connectPeriod
}
