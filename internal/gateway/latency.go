package gateway

import (
	"math"
	"math/bits"
	"net/http"
	"slices"
	"sync/atomic"
	"time"
)

// A node that is often late, while the others are not, gets a smaller share of its requests. Each sample is the time to a
// response that takes one quorum round, without the node's time for loading content. So neither a large nor a cold tile
// makes its node look slow. See journal/gateway-slow-nodes.md.
const (
	shareInterval = 100 * time.Millisecond
	// A response is late from twice the median node's latency plus lateMargin. Its lateness is then 1, and grows by 1
	// with each doubling, up to maxLateness.
	lateMargin  = 5 * time.Millisecond
	maxLateness = 4
	// A node's mean lateness may be allowedLateness plus twice that of the median node.
	allowedLateness = 0.05
	// In each shareInterval, a node's penalty changes by penaltyGain times its excess lateness, within these steps.
	penaltyGain, maxPenaltyIncrease, maxPenaltyDecrease = 2, 2, 0.25
	// With fewer samples than fullSampleCount, that change is smaller.
	fullSampleCount = 4
	// penaltyDecay returns requests to a node that gets too few for a verdict.
	penaltyDecay = 0.005
	// The share halves with each unit of penalty above toleratedPenalty, so that a single pause moves no key.
	toleratedPenalty, maxPenalty = 2, 10
	// latencySampleCount is about the number of samples that a node's latency covers, if they take several intervals.
	latencySampleCount = 16
)

// latencySamples are those of the current shareInterval.
type latencySamples struct {
	count, totalNanoseconds, totalLateness atomic.Int64
}

// speed is the result of the earlier intervals. Only the monitor writes it.
type speed struct {
	// latency is a moving average in nanoseconds, and 0 before the first sample.
	latency atomic.Int64
	// avoidedShare is the probability, times 2^32, that a request prefers other nodes.
	avoidedShare atomic.Uint32
	penalty      float64
}

func (s *speed) isReduced() bool { return s.avoidedShare.Load() > 0 }

func (s *speed) getShare() float64 { return 1 - float64(s.avoidedShare.Load())/(1<<32) }

// getEarlySilenceLimit returns the ticks of silence after which a read leaves the node within the retry budget. The
// silence limit of a slow node grows with its pauses.
func (n *node) getEarlySilenceLimit() int64 {
	if !n.speed.isReduced() {
		return math.MaxInt64
	}
	return countTicks(time.Duration(n.gateway.lateLimit.Load())) + 1
}

// recordLatency takes one sample.
func (n *node) recordLatency(latency time.Duration) {
	n.samples.count.Add(1)
	n.samples.totalNanoseconds.Add(int64(max(1, latency)))
	if limit := n.gateway.lateLimit.Load(); limit > 0 && int64(latency) >= limit {
		n.samples.totalLateness.Add(int64(min(bits.Len64(uint64(int64(latency)/limit)), maxLateness)))
	}
}

// recordFailure takes an attempt that the node has refused, or has not answered in time.
func (n *node) recordFailure() {
	n.samples.totalLateness.Add(maxLateness)
}

// sampleLatency takes the first response to an attempt that was sent at sendTime.
func (x *exchange) sampleLatency(sendTime time.Time) {
	head := &x.head
	switch {
	case head.status >= http.StatusInternalServerError || isHealthCheck(x.request.Target):
	case x.isWrite && (head.status >= http.StatusOK || !x.isTileWrite()):
	case head.status == http.StatusOK && head.isDocument: // The time of a listing depends on its keys.
	default:
		x.node.recordLatency(time.Since(sendTime) - head.contentTime)
	}
}

// updateShares ends a shareInterval.
func (g *Gateway) updateShares() {
	nodes := g.getNodes()
	var latencies, latenesses, penalties []float64
	counts, totals := make([]float64, len(nodes)), make([]float64, len(nodes))
	for index, n := range nodes {
		counts[index], totals[index] = n.takeSamples()
		if n.getState() != stateCurrent {
			continue
		}
		if latency := n.speed.latency.Load(); latency > 0 {
			latencies = append(latencies, float64(latency))
		}
		latenesses = append(latenesses, totals[index]/max(1, counts[index]))
	}
	if len(latencies) > 0 {
		g.lateLimit.Store(int64(2*computeMedian(latencies)) + int64(lateMargin))
	}
	allowed := allowedLateness + 2*computeMedian(latenesses)
	for index, n := range nodes {
		change := penaltyGain * (totals[index] - allowed*counts[index]) / max(counts[index], fullSampleCount)
		change = min(max(change, -maxPenaltyDecrease), maxPenaltyIncrease) - penaltyDecay
		if n.speed.penalty = min(max(n.speed.penalty+change, 0), maxPenalty); n.getState() == stateCurrent {
			penalties = append(penalties, n.speed.penalty)
		}
	}
	// At least half of the current nodes keep their whole share.
	tolerated := max(toleratedPenalty, computeMedian(penalties))
	for _, n := range nodes {
		n.speed.avoidedShare.Store(uint32((1 - math.Exp2(min(0, tolerated-n.speed.penalty))) * (1 << 32)))
	}
}

// takeSamples adds the samples of the interval to the node's latency, and starts the next interval.
func (n *node) takeSamples() (count, totalLateness float64) {
	count, totalLateness = float64(n.samples.count.Swap(0)), float64(n.samples.totalLateness.Swap(0))
	if total, latency := float64(n.samples.totalNanoseconds.Swap(0)), float64(n.speed.latency.Load()); count > 0 {
		weight := min(count/latencySampleCount, 0.5)
		if latency == 0 {
			weight = 1
		}
		n.speed.latency.Store(int64(latency + weight*(total/count-latency)))
	}
	return count, totalLateness
}

// computeMedian sorts values, and returns the lower median, or 0 if there is none.
func computeMedian(values []float64) float64 {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}
