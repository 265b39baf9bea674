package gateway

import (
	"context"
	"io"
	"math"
	"net/http"
	"strings"
	"time"

	"plenum/internal/gatewayprotocol"
)

// A slow response says nothing about its node, which may be reading a cold disk. So a node is left only if it does not
// answer a probe either. See journal/gateway.md.
const (
	tickInterval = 10 * time.Millisecond
	// probeInterval is below the s3.drain_delay for which a node that stops still accepts requests.
	probeInterval = 250 * time.Millisecond
	probeTimeout  = 2 * time.Second
	// The silence limit is minSilence plus twice the peak of the probes' round trips, and at most maxSilence.
	minSilence = 30 * time.Millisecond
	maxSilence = time.Second
	// peakHalfLife is the time in which that peak decays by half.
	peakHalfLife = 2 * time.Second
	// maxProbeBodyBytes is more than the body of a health check or an error.
	maxProbeBodyBytes = 4 << 10
)

func countTicks(duration time.Duration) int64 {
	return int64((duration + tickInterval - 1) / tickInterval)
}

func computeSilenceLimit(peak time.Duration) int64 {
	return countTicks(min(minSilence+2*peak, maxSilence))
}

// roundTripPeak is a maximum that decays.
type roundTripPeak struct {
	peak time.Duration
	// updated is zero before the first sample.
	updated time.Time
}

// addSample returns the new silence limit. One late answer at most triples the limit, so that a node which has resumed
// after a long pause is still left quickly, while a node that is often late stops causing failovers.
func (p *roundTripPeak) addSample(roundTrip time.Duration, now time.Time) (silenceLimit int64) {
	if !p.updated.IsZero() {
		p.peak = time.Duration(float64(p.peak) * math.Exp2(-float64(now.Sub(p.updated))/float64(peakHalfLife)))
		roundTrip = min(roundTrip, minSilence+2*p.peak)
	}
	p.peak, p.updated = min(max(p.peak, roundTrip), maxSilence), now
	return computeSilenceLimit(p.peak)
}

func (n *node) setSilenceLimit(ticks int64) {
	n.silenceLimit.Store(max(ticks, countTicks(n.gateway.options.minSilenceLimit)))
}

// requestProbe never blocks.
func (n *node) requestProbe() {
	select {
	case n.probeRequests <- struct{}{}:
	default:
	}
}

// runProbes closes firstProbe after the first result, and returns when the node has left the list and has no request.
func (n *node) runProbes(firstProbe chan struct{}) {
	client := &http.Transport{TLSClientConfig: n.tlsConfig.Clone(), DisableCompression: true}
	defer client.CloseIdleConnections()
	defer n.pool.close()
	var peak roundTripPeak
	for n.gateway.ctx.Err() == nil && (n.ctx.Err() == nil || n.pool.isInUse()) {
		start := time.Now()
		n.probeTick.CompareAndSwap(0, n.gateway.tick.Load())
		state, err := n.sendProbe(client)
		if err == nil {
			n.setSilenceLimit(peak.addSample(time.Since(start), time.Now()))
			n.storeTick(&n.responseTick)
			n.chargeDepartures(time.Since(start))
			n.probeTick.Store(0)
		} else {
			n.departureCount.Store(0)
		}
		// An overloaded node may answer requests although a probe times out.
		if isOnlyLate := time.Since(start) >= probeTimeout && n.isResponsive(); err == nil || !isOnlyLate {
			n.setState(state, err, firstProbe != nil)
		}
		if firstProbe != nil {
			close(firstProbe)
			firstProbe = nil
		}
		n.pool.closeIdleConnections(n.getState() == stateDown)
		time.Sleep(tickInterval/2 - time.Since(start))
		select {
		case <-n.probeRequests:
		case <-time.After(probeInterval):
		case <-n.gateway.ctx.Done():
		}
	}
}

// chargeDepartures takes the round trip of an answered probe. Below maxSilence, the requests have left the node in vain.
func (n *node) chargeDepartures(roundTrip time.Duration) {
	if count := n.departureCount.Swap(0); roundTrip < maxSilence {
		n.gateway.silenceBudget.addDebt(count * falseSilenceCost)
	}
}

func (n *node) sendProbe(client http.RoundTripper) (nodeState, error) {
	ctx, cancel := context.WithTimeout(n.gateway.ctx, probeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, n.url+gatewayprotocol.ProbePath, nil)
	if err != nil {
		return stateDown, err
	}
	response, err := client.RoundTrip(request)
	if err != nil {
		return stateDown, err
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, maxProbeBodyBytes) // This only keeps the connection.
	// A node at its connection limit answers with an XML error, which says nothing about its release.
	if !strings.Contains(response.Header.Get("Content-Type"), "xml") {
		n.hasProtocol.Store(response.Header.Get(gatewayprotocol.VersionHeader) == gatewayprotocol.Version)
	}
	if response.StatusCode != http.StatusOK {
		return stateNotCurrent, nil
	}
	return stateCurrent, nil
}

func (n *node) setState(state nodeState, cause error, isFirst bool) {
	if previous := nodeState(n.state.Swap(int32(state))); previous == state && !isFirst || n.gateway.ctx.Err() != nil {
		return
	}
	if logger := n.gateway.options.Logger; cause != nil {
		logger.Warn("node state", "node", n.url, "state", state.String(), "error", cause)
	} else {
		logger.Info("node state", "node", n.url, "state", state.String(), "takes_writes", n.hasProtocol.Load())
	}
}

// runMonitor advances the tick, probes the nodes for which requests wait, and wakes the requests of a silent node. So a
// waiting request needs no short timer of its own.
func (g *Gateway) runMonitor() {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-g.ctx.Done():
			return
		}
		tick := g.tick.Add(1)
		g.addCredit(creditPerTick)
		if g.reads.advance() {
			g.options.Logger.Warn("overload", "is_overloaded", g.reads.isOverloaded.Load())
		}
		for _, n := range g.getNodes() {
			n.checkSilence(tick)
		}
		if tick%countTicks(shareInterval) == 0 {
			g.updateShares()
		}
	}
}

func (n *node) checkSilence(tick int64) {
	silentTicks, limit := n.getSilentTicks(), n.silenceLimit.Load()
	if early := n.getEarlySilenceLimit(); silentTicks >= early && silentTicks < limit {
		n.pool.interruptWaits(tick, silentTicks, early)
	}
	switch {
	case silentTicks >= limit:
		n.pool.interruptWaits(tick, silentTicks, limit)
	case silentTicks == (limit+1)/2:
		// Nodes often fail together, and a request should not move to another silent one.
		for _, other := range n.gateway.getNodes() {
			if other != n {
				other.requestProbe()
			}
		}
	case n.probeTick.Load() == 0 && n.responseTick.Load() < tick-1 && n.pool.hasWaitedSince(tick-1):
		n.requestProbe()
	}
}

// GetTickCount grows for as long as the gateway's goroutines are scheduled.
func (g *Gateway) GetTickCount() int64 { return g.tick.Load() }
