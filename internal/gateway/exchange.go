package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"plenum/internal/gatewayprotocol"
	"plenum/internal/s3/transport"
)

// exchange is one request of a client, with all of its attempts. It implements transport.Handler.
type exchange struct {
	gateway *Gateway
	request *transport.Request
	// clientContext is nil until the request has waited for clientWatchDelay.
	clientContext context.Context
	startTime     time.Time
	isWrite       bool
	targetHash    uint64

	write    gatewayprotocol.Write
	upload   upload
	download download
	// head is the last response of a node, and text is scratch space for the request.
	head responseHead
	text []byte

	// node has the current or last attempt. connection is nil between attempts.
	node       *node
	connection *connection
	// isReusable means that connection can carry another request after the response body.
	isReusable bool

	// triedNodes has the node of each attempt since the download last advanced.
	triedNodes                                       []*node
	attemptCount, silentNodeCount, refusalRetryCount int
	hasLeftSlowNode                                  bool
	// failure is why the last failed attempt ended.
	failure   error
	requestID string
}

// HandleRequest implements transport.Handler.
func (x *exchange) HandleRequest(request *transport.Request) transport.Response {
	g := x.gateway
	*x = exchange{
		gateway: g, request: request, startTime: time.Now(), text: x.text, triedNodes: x.triedNodes[:0],
		head: x.head, upload: upload{pieces: x.upload.pieces},
		isWrite: request.Method != http.MethodGet && request.Method != http.MethodHead && request.Method != http.MethodOptions,
	}
	response, err := x.serveRequest()
	if x.isWrite {
		x.upload.discardPieces() // A resume repeats the body of a read, whose length may be signed.
	}
	if err != nil {
		x.Release()
		response = x.newErrorResponse(err)
	}
	response.DrainConnection = g.isDraining.Load() || g.hasSuccessor.Load()
	if duration := time.Since(x.startTime); !isHealthCheck(request.Target) {
		g.metrics.observeResponse(request.Method, response.Status, duration)
		x.logResponse(response.Status, duration, err)
	}
	return response
}

func (x *exchange) serveRequest() (transport.Response, error) {
	if err := x.validateRequest(); err != nil {
		return transport.Response{}, err
	}
	if response, isAnswered := x.answerHealthCheck(); isAnswered {
		return response, nil
	}
	if err := x.beginUpload(); err != nil {
		return transport.Response{}, err
	}
	x.targetHash = hashTarget(x.request.Target, x.isWrite)
	x.gateway.addCredit(creditPerRequest)
	if !x.isWrite && !isHealthCheck(x.request.Target) {
		if err := x.gateway.reads.admitRead(); err != nil {
			return transport.Response{}, err
		}
		x.head.contentTime = 0
		defer func(start time.Time) { x.gateway.reads.finishRead(time.Since(start) - x.head.contentTime) }(time.Now())
	}
	var chunk []byte
	err := x.runAttempts(func() (err error) {
		x.requestID = x.head.headers.Get(requestIDHeader)
		if x.head.status == http.StatusServiceUnavailable && x.mustRetryRefusal() {
			return errRefused
		}
		chunk, err = x.beginDownload()
		return err
	})
	if err != nil {
		return transport.Response{}, err
	}
	if !x.write.MayForward(x.head.status) {
		return transport.Response{}, fmt.Errorf("its first node failed, and the next answered %d", x.head.status)
	}
	x.download.hasStarted = true
	head := &x.head
	return transport.Response{Status: head.status, Headers: head.headers, ContentLength: max(0, head.contentLength), Chunk: chunk, MinDate: head.date}, nil
}

// validateRequest refuses only what a node must not or could not receive.
func (x *exchange) validateRequest() error {
	r := x.request
	if r.Err != nil {
		return convertTransportError(r.Err)
	}
	isFramed := !hasLineBreak(r.Method) && !hasLineBreak(r.Target)
	for _, header := range r.Headers {
		if gatewayprotocol.IsGatewayHeader(header.Name) {
			return newClientError(http.StatusNotImplemented, "NotImplemented", "only a gateway may send the header %s, and only to a node", header.Name)
		}
		isFramed = isFramed && !hasLineBreak(header.Name) && !hasLineBreak(header.Value)
	}
	if !isFramed {
		return newClientError(http.StatusBadRequest, "InvalidRequest", "the request line or a header has a line break")
	}
	return nil
}

func isHealthCheck(target string) bool {
	return target == "/-/live" || target == "/-/ready" || target == "/-/current" || target == "/-/voting"
}

// answerHealthCheck answers where the gateway's health differs from that of its best node. Other checks are forwarded,
// since only a node knows whether their path is a key of a virtual-hosted bucket.
func (x *exchange) answerHealthCheck() (response transport.Response, isAnswered bool) {
	name, isCheck := strings.CutPrefix(x.request.Target, "/-/")
	switch {
	case !isCheck || x.isWrite:
	case name == "live" && !slices.ContainsFunc(x.gateway.getNodes(), (*node).isResponsive):
		return x.newTextResponse(http.StatusOK, "live\n"), true
	case (name == "ready" || name == "current") && x.gateway.isDraining.Load():
		return x.newTextResponse(http.StatusServiceUnavailable, "not "+name+"\n"), true
	}
	return response, false
}

// runAttempts sends the request to one node after another, until acceptResponse returns nil for a final response.
func (x *exchange) runAttempts(acceptResponse func() error) error {
	for {
		n := x.selectNode()
		if err := x.checkSelection(n); err != nil {
			return err
		}
		if x.attemptCount > 0 {
			x.gateway.metrics.observeFailover(x.failure, x.download.hasStarted, x.write.IsReleased())
		}
		n.pendingCount.Add(1)
		err := x.runAttempt(n)
		if err == nil {
			err = acceptResponse()
		}
		n.pendingCount.Add(-1)
		if err == nil {
			return nil
		}
		x.failAttempt(err)
		if _, isClientError := errors.AsType[*clientError](err); isClientError || errors.Is(err, errDisconnected) || errors.Is(err, errStopped) {
			return err
		}
		if !x.mayResend() || errors.Is(err, errSilent) && !x.hasAlternative(false) {
			return x.failure
		}
	}
}

// checkSelection returns an error unless an attempt on n can succeed.
func (x *exchange) checkSelection(n *node) error {
	isUsable := n != nil && len(x.triedNodes) < x.getMaxAttemptCount() &&
		(n.isResponsive() || !slices.Contains(x.triedNodes, n) && n.getSilentTicks() < countTicks(silenceTimeout))
	switch {
	case isUsable:
		return nil
	case x.failure != nil:
		return x.failure
	case slices.ContainsFunc(x.gateway.getNodes(), (*node).isResponsive):
		return newClientError(http.StatusServiceUnavailable, "ServiceUnavailable", "the reachable nodes run a release that takes no writes from a gateway; upgrade them")
	}
	return errors.New("no node is reachable")
}

// failAttempt closes the connection, so that the attempt can release nothing more.
func (x *exchange) failAttempt(cause error) {
	x.failure, x.isReusable = fmt.Errorf("%s: %w", x.node.url, cause), false
	x.releaseConnection()
	if errors.Is(cause, errSilent) || errors.Is(cause, errOverdue) {
		x.node.recordFailure()
	}
	if errors.Is(cause, errSilent) {
		x.silentNodeCount++
	} else if !errors.Is(cause, errDisconnected) {
		x.node.requestProbe()
	}
}

func (x *exchange) releaseConnection() {
	switch c := x.connection; {
	case c == nil:
	case x.isReusable && x.download.unreadBytes == 0 && c.reader.Buffered() == 0:
		x.node.pool.putConnection(c)
	default:
		x.node.pool.closeConnection(c)
	}
	x.connection = nil
}

// Release implements transport.Handler.
func (x *exchange) Release() {
	x.releaseConnection()
	x.upload.discardPieces()
	x.download.buffer.release()
}
