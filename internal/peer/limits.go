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

	// lookupTimeout bounds a name lookup, which can try several name servers.
	lookupTimeout = time.Minute
	// handshakeTimeout bounds a connect, and then TLS and the hello.
	handshakeTimeout = 3 * time.Second
	// maxConcurrentProbes lets each tick probe a member that does not answer.
	maxConcurrentProbes = int(handshakeTimeout/heartbeatInterval) + 1
	// defaultMaxHandshakes is the default of Options.MaxHandshakes.
	defaultMaxHandshakes = 256
	// minEvictionAge is the time in which an accepted connection's ClientHello is
	// read. It also bounds the rate at which other clients' connections are accepted.
	minEvictionAge = 10 * time.Millisecond
	// replyWriteTimeout ends a connection whose client has stopped reading.
	replyWriteTimeout = 30 * time.Second
	// minArenaRequestSize is that of a write whose copy for the disk would cost more than an allocation in the arena.
	minArenaRequestSize = 128 << 10
	// maxInlineDuration is the longest handler run after which the next request
	// on LaneQuery still runs on the reading goroutine.
	maxInlineDuration = time.Millisecond
)

// RFC 8446 allows 2^24.5 full records, about 390 GB, under one AES-GCM key.
const (
	// defaultKeyRenewalBytes of ciphertext in either direction start a renewal.
	defaultKeyRenewalBytes = 64 << 30
	// keyLimitFactor times that amount fail the session.
	keyLimitFactor = 4
)

// DescriptorsPerPeer bounds the file descriptors for one other member, apart from
// Options.MaxHandshakes: outbound probes or lanes, inbound lanes, and a name lookup.
// A lane has two connections during a key renewal.
const DescriptorsPerPeer = max(maxConcurrentProbes, 2*int(replica.LaneCount)) + 2*int(replica.LaneCount) + 2

// laneLimit bounds one lane between two members.
type laneLimit struct {
	// The client refuses a call beyond callCount outstanding calls or callBytes
	// of their requests.
	callCount, callBytes int
	// The server stops reading at handlerCount requests or handlerBytes of them.
	handlerCount, handlerBytes int
}

const writeQueueBytes = 4 * replica.MaxUnacknowledgedBytes

// Each byte limit is at least replica.MaxMessageSize. Lanes with large replies
// have few handlers; LaneWrite has many, because they share commits.
var laneLimits = [replica.LaneCount]laneLimit{
	replica.LaneQuery:  {callCount: 4096, callBytes: 32 << 20, handlerCount: 64, handlerBytes: 32 << 20},
	replica.LaneRead:   {callCount: 4096, callBytes: 32 << 20, handlerCount: 32, handlerBytes: 32 << 20},
	replica.LaneWrite:  {callCount: 16384, callBytes: writeQueueBytes, handlerCount: 4096, handlerBytes: 64 << 20},
	replica.LaneBlob:   {callCount: 1024, callBytes: 128 << 20, handlerCount: 32, handlerBytes: 64 << 20},
	replica.LaneRepair: {callCount: 1024, callBytes: 64 << 20, handlerCount: 32, handlerBytes: 64 << 20},
}

// getHandlerCost returns the share of handlerBytes that a request occupies. The
// lower bound makes one semaphore enforce handlerCount too.
func (l laneLimit) getHandlerCost(requestSize int) int64 {
	return int64(max(requestSize, l.handlerBytes/l.handlerCount))
}
