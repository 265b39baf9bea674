package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"plenum/internal/recycle"
	"plenum/internal/replica"
)

var errExcluded = fmt.Errorf("%w: the receiver has excluded the sender because of a conflict", replica.ErrUnreachable)

// inboundSession is the server's state for a member's latest session.
type inboundSession struct {
	mutex  sync.Mutex
	id     uint64
	ctx    context.Context
	cancel context.CancelFunc
}

// joinSession returns a context that ends when a session other than id starts. The
// member has then given up the connections of id, even if no packet has said so.
func (s *inboundSession) joinSession(id uint64) context.Context {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ctx == nil || s.id != id {
		if s.ctx != nil {
			s.cancel()
		}
		s.id = id
		s.ctx, s.cancel = context.WithCancel(context.Background())
	}
	return s.ctx
}

// Serve answers the requests of other members from target. It returns nil after
// Close, and an error if listener is closed by other means. In both cases the
// listener and its connections are closed and their handlers have returned.
func (n *Network) Serve(listener net.Listener, target replica.Replica) error {
	n.mutex.Lock()
	if n.ctx.Err() != nil {
		n.mutex.Unlock()
		return listener.Close()
	}
	n.goroutines.Add(1)
	n.mutex.Unlock()
	defer n.goroutines.Done()

	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	ctx, cancel := context.WithCancel(n.ctx)
	defer cancel()
	goroutines.Go(func() {
		<-ctx.Done()
		_ = listener.Close()
	})
	if err := deferAccept(listener); err != nil {
		n.options.Logger.Warn("cannot set TCP_DEFER_ACCEPT on the peer listener", "error", err)
	}
	handshakes, tlsConfig := &handshakeTable{capacity: n.options.MaxHandshakes}, n.getServerTLSConfig(ctx)
	for {
		conn, err := listener.Accept()
		if err == nil {
			c := newConnection(conn, tlsConfig, tls.Server)
			handshakes.addSocket(ctx, c.socket)
			goroutines.Go(func() { n.serveConnection(ctx, c, target, handshakes) })
			continue
		}
		if ctx.Err() != nil {
			return nil
		}
		if errors.Is(err, net.ErrClosed) {
			return err
		}
		// Errors such as EMFILE are transient.
		n.options.Logger.Warn("peer listener failed to accept a connection", "error", err)
		time.Sleep(heartbeatInterval)
	}
}

// serveConnection removes c from handshakes after the handshake.
func (n *Network) serveConnection(
	lifetime context.Context, c *connection, target replica.Replica, handshakes *handshakeTable,
) {
	ctx, cancel := context.WithCancel(lifetime)
	defer cancel()
	c.socket.writeTimeout = replyWriteTimeout
	sender, other, err := n.accept(ctx, c)
	handshakes.removeSocket(c.socket)
	if errors.Is(err, errGuest) {
		n.serveGuest(ctx, c)
		return
	} else if err != nil {
		if !c.socket.isGuest && n.logRefusal(err, c.socket.RemoteAddr().String()) {
			n.members[n.options.Self].setLastError(err)
		}
		return
	}
	lane := other.lane
	if lane == laneProbe {
		sender.requestRedial()
		return
	}
	if c.start(&sender.counters[lane]) != nil {
		return
	}
	leaveSession := context.AfterFunc(sender.inboundSession.joinSession(other.sessionID), cancel)
	defer leaveSession()
	capacity := sender.handlerCapacity[lane]
	c.release = capacity.Release
	s := &server{
		connection: c, ctx: ctx, cancel: cancel, target: target, sender: sender, senderID: other.id,
		lifetime: lifetime, sealer: &n.sealer, lane: lane, limit: laneLimits[lane], capacity: capacity,
	}
	s.run()
}

// server runs the requests of one inbound connection. It reports no errors,
// because the member that dialed does.
//
// A query runs on the reading goroutine, which saves a wake-up and a stack
// growth per round trip. Two rules keep a slow disk from stalling the lane:
// after a slow query the next one gets its own goroutine, and each tick hands
// the reading over to a new goroutine if a query is running on the current one.
type server struct {
	*connection
	ctx        context.Context
	cancel     context.CancelFunc
	target     replica.Replica
	sender     *member
	senderID   string
	sealer     *sealer
	lane       replica.Lane
	limit      laneLimit
	capacity   *semaphore.Weighted
	goroutines sync.WaitGroup

	// lifetime ends with Serve. The handler of a request in recycle.RequestArena runs until then, and not only until its
	// connection ends, because no garbage collection would free the request of a canceled one.
	lifetime context.Context

	// inlineID is the ID of the request on the reading goroutine, or 0. Whoever
	// resets it to 0 continues reading.
	inlineID         atomic.Uint64
	wasLastQuerySlow atomic.Bool
}

func (s *server) run() {
	s.goroutines.Go(func() {
		_ = s.writeQueue(s.ctx)
		s.cancel()
	})
	s.goroutines.Go(s.readRequests)
	if s.lane == replica.LaneRepair {
		s.goroutines.Go(func() { s.socket.runLinkPacer(s.ctx, s.sender.network.options.Scheduler) })
	}
	_ = runTicks(s.ctx, s.runTick)
	s.cancel()
	s.goroutines.Wait()
}

// runTick sends a heartbeat only if the client's bytes are arriving or this
// side is too busy to read them. The client thus notices a loss in either
// direction, and does not mistake back-pressure or a long upload for one.
func (s *server) runTick() error {
	if current := s.sender.network.options.getContact(s.sender.index); current.name == "" || current.id != s.senderID {
		return errChanged
	}
	if s.inlineID.Swap(0) != 0 {
		s.wasLastQuerySlow.Store(true)
		s.goroutines.Go(s.readRequests)
	}
	err := s.checkSilence()
	if s.silentTicks == 0 {
		s.sendHeartbeat()
	}
	return err
}

func (s *server) readRequests() {
	recycle.GrowStack()
	for {
		id, request, payload, err := s.readRequest()
		if err != nil {
			s.cancel()
			return
		}
		if len(*request) >= minSealedSize {
			// The request is in this CPU's cache, so the reading moves to another goroutine instead.
			s.goroutines.Go(s.readRequests)
			if payload.open() != nil {
				s.capacity.Release(s.limit.getHandlerCost(len(*request)))
				recycle.PutBuffer(request)
				s.cancel()
				return
			}
			s.handleRequest(id, payload.data, request)
			return
		}
		if !replica.IsQuery(*request) || s.wasLastQuerySlow.Load() {
			s.goroutines.Go(func() {
				recycle.GrowStack()
				s.handleRequest(id, payload.data, request)
			})
			continue
		}
		s.inlineID.Store(id)
		s.handleRequest(id, payload.data, request)
		if !s.inlineID.CompareAndSwap(id, 0) {
			return
		}
	}
}

// readRequest acquires the cost of the next request before it allocates it. Only one of minSealedSize bytes or more needs payload.open.
func (s *server) readRequest() (id uint64, request *[]byte, payload sealedPayload, err error) {
	id, size, err := s.readHeader(replica.MaxMessageSize)
	if err != nil {
		return 0, nil, payload, err
	}
	cost := s.limit.getHandlerCost(size)
	if err := s.capacity.Acquire(s.ctx, cost); err != nil {
		return 0, nil, payload, err
	}
	if s.lane == replica.LaneWrite && size >= minArenaRequestSize {
		request = recycle.RequestArena.GetBuffer(size + tagSize + recycle.HugeBufferAlignment)
	} else {
		request = recycle.GetBuffer(size + tagSize)
	}
	*request = (*request)[:size]
	if payload, err = s.receivePayload(*request); err != nil {
		s.capacity.Release(cost)
		recycle.PutBuffer(request)
	}
	return id, request, payload, err
}

// handleRequest answers request, which is in buffer.
func (s *server) handleRequest(id uint64, request []byte, buffer *[]byte) {
	ctx, started := s.ctx, time.Now()
	if recycle.RequestArena.Contains(request) {
		ctx = s.lifetime
	}
	var encoded [][]byte
	var content replica.ContentBuffers
	if s.sender.isRefused(request) {
		encoded = replica.EncodeError(errExcluded)
	} else {
		encoded, content = replica.ServeRecyclable(ctx, s.target, request)
	}
	reply := newFrame(id, encoded)
	if replica.IsQuery(request) {
		s.wasLastQuerySlow.Store(time.Since(started) > maxInlineDuration)
	}
	reply.cost = s.limit.getHandlerCost(len(request))
	if s.ctx.Err() != nil {
		// The caller must see ErrUnreachable, not the handler's cancellation.
		s.releaseFrame(&reply)
		content.Release()
		if ctx.Err() == nil { // A canceled handler may still read its request.
			recycle.PutBuffer(buffer)
		}
		return
	}
	s.sealer.forget(s.sealer.seal(&reply))
	content.Release()
	recycle.PutBuffer(buffer)
	s.send(reply)
}
