package peer

import (
	"context"
	"fmt"
	"sync"

	"plenum/internal/recycle"
	"plenum/internal/replica"
	"plenum/internal/wire"
)

// outboundConnection is a connection that this member dialed for a lane.
type outboundConnection struct {
	*connection
	cancel context.CancelCauseFunc
	// callCount is the number of calls that await a reply here. The lane's mutex guards it.
	callCount int
	// hasFailedRenewal belongs to the goroutine that calls renewKeys.
	hasFailedRenewal bool
}

// receivedReply is a reply and the connection on which it arrived.
type receivedReply struct {
	sealedPayload
	connection *outboundConnection
}

// call is a request that awaits its reply.
type call struct {
	// replies receives the reply, or is closed when the session fails.
	replies     chan receivedReply
	requestSize int
	// sealed keeps its references until the reply, because the socket sends that memory without a copy.
	sealed []*sealedBuffer
}

func (c call) releaseCiphertext() { (&frame{sealed: c.sealed}).releaseCiphertext() }

// outboundLane matches the replies on one lane with their calls.
type outboundLane struct {
	id    replica.Lane
	limit laneLimit

	mutex sync.Mutex
	// connections has the connection for new calls, and then the one that it replaced until that has no calls. Its
	// elements are never overwritten.
	connections []*outboundConnection
	calls       map[uint64]call // Nil once the session has failed.
	callBytes   int
	lastID      uint64
}

func (l *outboundLane) getConnections() []*outboundConnection {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.connections
}

// startCall assigns request an ID and sends it. After an error the caller still owns request.
func (l *outboundLane) startCall(request frame) (<-chan receivedReply, error) {
	replies := make(chan receivedReply, 1)
	l.mutex.Lock()
	switch {
	case l.calls == nil:
		l.mutex.Unlock()
		return nil, replica.ErrUnreachable
	case len(l.calls) >= l.limit.callCount || l.callBytes+request.size > l.limit.callBytes:
		l.mutex.Unlock()
		return nil, replica.ErrOverloaded
	}
	l.lastID++
	request.id = l.lastID
	l.calls[request.id] = call{replies: replies, requestSize: request.size, sealed: request.sealed}
	for _, buffer := range request.sealed {
		buffer.referenceCount.Add(1)
	}
	l.callBytes += request.size
	c := l.connections[0]
	c.callCount++
	l.mutex.Unlock()
	c.send(request)
	return replies, nil
}

// readReplies completes calls until c fails.
func (l *outboundLane) readReplies(c *outboundConnection) error {
	for {
		id, size, err := c.readHeader(replica.MaxMessageSize)
		if err != nil {
			return err
		}
		reply, err := c.receivePayload(allocateReply(size))
		if err != nil {
			return err
		}
		l.mutex.Lock()
		completed, found := l.calls[id]
		delete(l.calls, id)
		l.callBytes -= completed.requestSize
		c.callCount--
		l.mutex.Unlock()
		if !found {
			return fmt.Errorf("%w: reply to unknown request %d", wire.ErrMalformed, id)
		}
		completed.releaseCiphertext()
		completed.replies <- receivedReply{reply, c}
	}
}

// allocateReply returns size bytes with room for a tag. The caller of RoundTrip may recycle a large reply.
func allocateReply(size int) []byte {
	if size < replica.MinRecycledSize {
		return make([]byte, size, size+tagSize)
	}
	return (*recycle.GetBuffer(size + tagSize))[:size]
}

// failCalls fails all outstanding and future calls.
func (l *outboundLane) failCalls() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, outstanding := range l.calls {
		outstanding.releaseCiphertext() // What the closed socket still sends then fails its tag.
		close(outstanding.replies)
	}
	l.calls = nil
}
