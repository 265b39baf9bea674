package peer

import (
	"time"

	"plenum/internal/replica"
)

// Silence is counted in ticks of heartbeatInterval rather than in elapsed time,
// so a pause of this process counts as one tick however long it was.
const (
	// heartbeatInterval is the period of heartbeats and of dial attempts.
	heartbeatInterval = 150 * time.Millisecond
	// peerSilenceTicks without a byte on any lane declare the peer down.
	peerSilenceTicks = 6
	// laneSilenceTicks without a byte on one connection end that connection.
	laneSilenceTicks = 66

	// handshakeTimeout bounds name resolution, connect, TLS and the hello.
	handshakeTimeout = 3 * time.Second
	// maxConcurrentHandshakes bounds inbound handshakes per listener.
	maxConcurrentHandshakes = 256
	// replyWriteTimeout ends a connection whose client has stopped reading.
	replyWriteTimeout = 30 * time.Second
	// maxInlineDuration is the longest handler run after which the next request
	// on LaneQuery still runs on the reading goroutine.
	maxInlineDuration = time.Millisecond
)

// laneLimit bounds one lane between two members.
type laneLimit struct {
	// The client refuses a call beyond callCount outstanding calls or callBytes
	// of their requests.
	callCount, callBytes int
	// The server stops reading at handlerCount requests or handlerBytes of them.
	handlerCount, handlerBytes int
}

// Each byte limit is at least replica.MaxMessageSize. Lanes with large replies
// have few handlers; LaneWrite has many, because they share commits.
var laneLimits = [replica.LaneCount]laneLimit{
	replica.LaneQuery:  {callCount: 4096, callBytes: 32 << 20, handlerCount: 64, handlerBytes: 32 << 20},
	replica.LaneRead:   {callCount: 4096, callBytes: 32 << 20, handlerCount: 32, handlerBytes: 32 << 20},
	replica.LaneWrite:  {callCount: 16384, callBytes: 256 << 20, handlerCount: 4096, handlerBytes: 64 << 20},
	replica.LaneBlob:   {callCount: 1024, callBytes: 128 << 20, handlerCount: 32, handlerBytes: 64 << 20},
	replica.LaneRepair: {callCount: 1024, callBytes: 64 << 20, handlerCount: 32, handlerBytes: 64 << 20},
}

// getHandlerCost returns the share of handlerBytes that a request occupies. The
// lower bound makes one semaphore enforce handlerCount too.
func (l laneLimit) getHandlerCost(requestSize int) int64 {
	return int64(max(requestSize, l.handlerBytes/l.handlerCount))
}
