package bench

import "time"

// silenceDetector finds the endpoints on which every connection has waited for one response for at least timeout.
// A zero timeout finds none. Only the pacer uses it.
type silenceDetector struct {
	queues    []chan time.Duration
	endpoints []queueProgress
	timeout   time.Duration
}

// queueProgress counts the requests that have entered and left the queue of one endpoint.
type queueProgress struct {
	queuedCount, takenCount int
	// advancedAt is when the queue was last seen empty, or with a higher takenCount.
	advancedAt time.Duration
}

func (d *silenceDetector) isSilent(endpointIndex int, now time.Duration) bool {
	progress, length := &d.endpoints[endpointIndex], len(d.queues[endpointIndex])
	if takenCount := progress.queuedCount - length; length == 0 || takenCount != progress.takenCount {
		progress.takenCount, progress.advancedAt = takenCount, now
	}
	return d.timeout > 0 && now-progress.advancedAt >= d.timeout
}

// selectOther returns another endpoint for each turn, or silentIndex if all are silent.
func (d *silenceDetector) selectOther(silentIndex, turn int, now time.Duration) int {
	otherCount := len(d.queues) - 1
	for attempt := range otherCount {
		if index := (silentIndex + 1 + (turn+attempt)%otherCount) % len(d.queues); !d.isSilent(index, now) {
			return index
		}
	}
	return silentIndex
}
