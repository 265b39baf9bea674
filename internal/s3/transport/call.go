package transport

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"plenum/internal/sigv4"
)

// clientPollInterval bounds the time for which Request.WatchClient misses a disconnect.
const clientPollInterval = 250 * time.Millisecond

// protocol is what differs between a request on HTTP/1.1 and one on HTTP/2.
type protocol interface {
	// readBody fails with os.ErrDeadlineExceeded after timeout.
	readBody(buffer []byte, timeout time.Duration) (int, error)
	// isClientDisconnected implements Request.IsDisconnected.
	isClientDisconnected(mayWait WaitPolicy) bool
	// isClientGone is a weaker test that never blocks, and that any goroutine may call.
	isClientGone() bool
	// abortResponse ends a blocked write of the body, unless the socket itself is blocked.
	abortResponse()
	// allowsUnknownLength reports whether a client can tell a whole body without a length from a truncated one.
	allowsUnknownLength() bool
	// sendEarlyHeaders and sendEarlyData write an earlyResponse.
	sendEarlyHeaders(headers sigv4.Fields)
	sendEarlyData(data []byte) error
}

// call is the state of one request that does not depend on the HTTP version. It is reused.
type call struct {
	server   *Server
	protocol protocol
	handler  Handler

	socket    *socket
	startTime time.Time
	request   Request
	response  Response
	reader    bodyReader
	sender    sender
	// early is nil unless the handler has called Request.KeepClientWaiting.
	early *earlyResponse
	// isBusy means that the request exempts its connection from eviction.
	isBusy bool
	// isFromGateway is the result of Request.IsFromGateway.
	isFromGateway bool
	// isDelayedByProxy means that the request has delayedHeader.
	isDelayedByProxy bool
	proxyDelay       proxyDelay
	// expectsBody means that the request has a body that has not been read to its end.
	expectsBody atomic.Bool

	watchMutex sync.Mutex
	watchTimer *time.Timer
	// cancelWork is nil unless the client is being watched.
	cancelWork context.CancelFunc
}

func (c *call) initialize(s *Server, p protocol) {
	c.server, c.protocol, c.handler = s, p, s.options.NewHandler()
	c.request = Request{Body: &c.reader, IsDisconnected: p.isClientDisconnected, call: c}
	c.sender.call = c
}

func (c *call) begin(socket *socket) {
	c.socket, c.startTime, c.reader, c.isBusy = socket, time.Now(), bodyReader{call: c}, true
	c.request.Method, c.request.Target, c.request.Headers, c.request.Err = "", "", c.request.Headers[:0], nil
	c.proxyDelay, c.isFromGateway = proxyDelay{}, false
	socket.MarkBusy()
}

// runHandler sets c.response.
func (c *call) runHandler() {
	c.early = nil
	c.response = c.handler.HandleRequest(&c.request)
	c.stopEarlyResponse()
	c.watchMutex.Lock()
	defer c.watchMutex.Unlock()
	if c.cancelWork != nil {
		c.watchTimer.Stop()
		c.cancelWork = nil
	}
}

func (c *call) isProxied() bool { return c.isFromGateway || c.request.Headers.Has("x-forwarded-for") }

func (c *call) markIdle() {
	if c.isBusy {
		c.isBusy = false
		c.socket.MarkIdle()
	}
}

func (c *call) end() {
	c.handler.Release()
	c.markIdle()
	c.response.Chunk = nil
}

func (c *call) watchClient() (ctx context.Context) {
	c.watchMutex.Lock()
	defer c.watchMutex.Unlock()
	// As a child of the server's context, every request would lock the same mutex.
	ctx, c.cancelWork = context.WithCancel(context.Background())
	restartTimer(&c.watchTimer, clientPollInterval, c, (*call).pollClient)
	return ctx
}

func (c *call) pollClient() {
	c.watchMutex.Lock()
	defer c.watchMutex.Unlock()
	switch {
	case c.cancelWork == nil:
	case c.server.ctx.Err() != nil || c.protocol.isClientGone():
		c.cancelWork()
	default:
		c.watchTimer.Reset(clientPollInterval)
	}
}

// restartTimer runs callback(receiver) after delay. It allocates only if *timer is nil.
func restartTimer[T any](timer **time.Timer, delay time.Duration, receiver T, callback func(T)) {
	if *timer == nil {
		*timer = time.AfterFunc(delay, func() { callback(receiver) })
	} else {
		(*timer).Reset(delay)
	}
}
