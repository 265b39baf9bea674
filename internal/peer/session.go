package peer

import (
	"context"
	"fmt"
	"sync"
	"time"

	"plenum/internal/replica"
	"plenum/internal/wire"
)

// session is one set of outbound connections to a member.
type session [replica.LaneCount]*outboundLane

// exchangeHeartbeats returns when ctx ends or the peer is silent. Any byte on
// any lane is a sign of life, so a saturated or lossy lane is not a failure.
func (s *session) exchangeHeartbeats(ctx context.Context) error {
	return runTicks(ctx, func() error {
		silentTicks := laneSilenceTicks
		for _, lane := range s {
			if err := lane.checkSilence(); err != nil {
				return err
			}
			silentTicks = min(silentTicks, lane.silentTicks)
			lane.sendHeartbeat()
		}
		if silentTicks >= peerSilenceTicks {
			return fmt.Errorf("no bytes received for %v", peerSilenceTicks*heartbeatInterval)
		}
		return nil
	})
}

// runTicks calls tick once per heartbeatInterval until it fails or ctx ends.
func runTicks(ctx context.Context, tick func() error) error {
	ticker := time.NewTicker(heartbeatInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-ticker.C:
		}
		if err := tick(); err != nil {
			return err
		}
	}
}

// call is a request that awaits its reply.
type call struct {
	// replies receives the reply, or is closed when the session fails.
	replies     chan []byte
	requestSize int
}

// outboundLane matches the replies on one connection with their calls.
type outboundLane struct {
	*connection
	limit laneLimit

	callsMutex sync.Mutex
	calls      map[uint64]call // Nil once the session has failed.
	callBytes  int
	lastID     uint64
}

// startCall assigns request an ID and sends it.
func (l *outboundLane) startCall(request frame) (<-chan []byte, error) {
	replies := make(chan []byte, 1)
	l.callsMutex.Lock()
	switch {
	case l.calls == nil:
		l.callsMutex.Unlock()
		return nil, replica.ErrUnreachable
	case len(l.calls) >= l.limit.callCount || l.callBytes+request.size > l.limit.callBytes:
		l.callsMutex.Unlock()
		return nil, replica.ErrOverloaded
	}
	l.lastID++
	request.id = l.lastID
	l.calls[request.id] = call{replies: replies, requestSize: request.size}
	l.callBytes += request.size
	l.callsMutex.Unlock()
	l.send(request)
	return replies, nil
}

// readReplies completes calls until the connection fails.
func (l *outboundLane) readReplies() error {
	for {
		id, size, err := l.readHeader(replica.MaxMessageSize)
		if err != nil {
			return err
		}
		reply := make([]byte, size)
		if err := l.receivePayload(reply); err != nil {
			return err
		}
		l.callsMutex.Lock()
		completed, found := l.calls[id]
		delete(l.calls, id)
		l.callBytes -= completed.requestSize
		l.callsMutex.Unlock()
		if !found {
			return fmt.Errorf("%w: reply to unknown request %d", wire.ErrMalformed, id)
		}
		completed.replies <- reply
	}
}

// failCalls fails all outstanding and future calls.
func (l *outboundLane) failCalls() {
	l.callsMutex.Lock()
	defer l.callsMutex.Unlock()
	for _, outstanding := range l.calls {
		close(outstanding.replies)
	}
	l.calls = nil
}
