package gateway

import (
	"bytes"
	"errors"
	"net/http"
	"strings"
	"time"

	"plenum/internal/record"
)

const (
	// maxSilenceDoublings bounds how often a request doubles the silence limit, which it does after each silent node.
	maxSilenceDoublings = 2
	// silenceTimeout ends a request whose node is silent, if it cannot move. For a body that cannot be sent again, that
	// takes transferSilenceTimeout.
	silenceTimeout         = 2 * time.Second
	transferSilenceTimeout = 20 * time.Second
	// A read is overdue after overdueDelay plus the silence limit, and a write after twice that.
	overdueDelay = 160 * time.Millisecond
	// busyNodeFactor multiplies that time while the node answers other requests, and is not slower than the others.
	busyNodeFactor = 5
	// A request retries after maxRefusalRetryCount refusals of current nodes, which is a minority of seven. After
	// refusalRetryDuration it retries only the first, so that a cluster without a majority is reported in time.
	maxRefusalRetryCount = 3
	refusalRetryDuration = time.Second
	// readTimeout bounds each wait of a read for a node that answers its probes.
	readTimeout = time.Minute
	// clientWatchDelay is the wait from which a request checks whether its client has disconnected.
	clientWatchDelay = 100 * time.Millisecond
)

// The causes for which an attempt ends, apart from errors of its connection.
var (
	errSilent       = errors.New("the node answers neither requests nor probes")
	errOverdue      = errors.New("the node's response is overdue")
	errRefused      = errors.New("the node has answered 503")
	errDisconnected = errors.New("the client has disconnected, or has not answered a probe")
	errReplaced     = errors.New("the object has been replaced or deleted since the start of the download")
	errStopped      = errors.New("the gateway is stopping")
)

// mayResend reports whether another attempt is possible and safe.
func (x *exchange) mayResend() bool {
	return x.write.MayResend() && !x.upload.isPartlyDiscarded && (!x.download.hasStarted || x.download.resumeToken != "")
}

// checkWait implements waiter.
func (x *exchange) checkWait(waitedTicks int64) error {
	switch {
	case x.gateway.ctx.Err() != nil:
		return errStopped
	case x.isClientGone(waitedTicks):
		return errDisconnected
	case x.mustLeaveSilentNode(waitedTicks):
		return errSilent
	case x.mustLeaveSlowNode(waitedTicks):
		return errOverdue
	}
	return nil
}

// isClientGone leaves a download that has started to the transport, which notices when it cannot write.
func (x *exchange) isClientGone(waitedTicks int64) bool {
	if x.clientContext == nil && !x.download.hasStarted && waitedTicks >= countTicks(clientWatchDelay) {
		x.clientContext = x.request.WatchClient()
	}
	return x.clientContext != nil && x.clientContext.Err() != nil
}

func (x *exchange) mustLeaveSilentNode(waitedTicks int64) bool {
	n, g := x.node, x.gateway
	silentTicks := min(n.getSilentTicks(), waitedTicks)
	switch {
	case silentTicks < n.silenceLimit.Load()<<min(x.silentNodeCount, maxSilenceDoublings):
		return silentTicks >= n.getEarlySilenceLimit() && !x.isWrite && x.mayResend() && x.hasAlternative(true) && g.retryBudget.tryWithdraw(retryCost)
	case silentTicks < countTicks(maxSilence) && g.silenceBudget.isInDebt():
		return false
	case x.mayResend() && x.hasAlternative(false) && x.hasAnsweringAlternative():
		n.departureCount.Add(1)
		return true
	case x.download.hasStarted || x.upload.isPartlyDiscarded:
		return silentTicks >= countTicks(transferSilenceTimeout)
	}
	return silentTicks >= countTicks(silenceTimeout)
}

// mustLeaveSlowNode is for a node that answers its probes, but may have lost its peers or its disk.
func (x *exchange) mustLeaveSlowNode(waitedTicks int64) bool {
	n := x.node
	overdueTicks := countTicks(overdueDelay) + min(n.silenceLimit.Load(), n.getEarlySilenceLimit())
	if x.isWrite {
		overdueTicks *= 2
	}
	switch {
	case !x.isWrite && waitedTicks >= countTicks(readTimeout):
		return true
	case waitedTicks < overdueTicks || !x.mayResend() || !x.hasAlternative(true):
		return false
	case n.getState() != stateCurrent:
		return true
	case !n.hasRoom() && !x.hasAlternativeWithRoom():
		return false // All nodes are overloaded, and the request would only begin its wait again.
	case x.hasLeftSlowNode || x.download.hasStarted && x.download.length > record.MaxBodySize || x.isWrite && !x.isTileWrite():
		// A node paces scans, and a copy takes as long on any other.
		return false
	case !n.speed.isReduced() && x.gateway.tick.Load()-n.successTick.Load() < overdueTicks && waitedTicks < busyNodeFactor*overdueTicks:
		return false
	}
	x.hasLeftSlowNode = x.gateway.retryBudget.tryWithdraw(retryCost)
	return x.hasLeftSlowNode
}

// isTileWrite reports whether the write takes a healthy node only milliseconds.
func (x *exchange) isTileWrite() bool {
	r := x.request
	return (r.Method == http.MethodPut || r.Method == http.MethodDelete) && x.upload.receivedBytes <= maxTileUploadBytes &&
		x.upload.length <= maxTileUploadBytes && !r.Headers.Has("x-amz-copy-source") && !strings.Contains(r.Target, "uploadId=")
}

// maxTileUploadBytes leaves room for the signatures of an aws-chunked body.
const maxTileUploadBytes = record.MaxBodySize + record.MaxBodySize/32

// mustRetryRefusal decides about a 503. A node that has lost its majority is left in any case, but a current one only
// within the retry budget.
func (x *exchange) mustRetryRefusal() bool {
	n := x.node
	switch {
	case n.getState() == stateCurrent && x.isSlowDown():
		// Another overloaded node would only make the client wait for a second refusal.
		n.recordFailure()
		return x.mayResend() && x.hasAlternativeWithRoom() && x.tryRetryRefusal(redirectCost)
	case !x.mayResend() || !x.hasAlternative(true):
		return false
	case n.getState() != stateCurrent:
		return true
	}
	if n.requestProbe(); x.tryRetryRefusal(retryCost) {
		return true
	}
	// The probe's answer arrives within the silence limit.
	time.Sleep(time.Duration(n.silenceLimit.Load()) * tickInterval)
	return n.getState() != stateCurrent && x.hasAlternative(true)
}

// tryRetryRefusal withdraws cost from the retry budget, unless the request has had its retries.
func (x *exchange) tryRetryRefusal(cost int64) bool {
	mayRetry := x.refusalRetryCount == 0 || x.refusalRetryCount < maxRefusalRetryCount && time.Since(x.startTime) < refusalRetryDuration
	if !mayRetry || !x.gateway.retryBudget.tryWithdraw(cost) {
		return false
	}
	x.refusalRetryCount++
	return true
}

// isSlowDown reports whether the bytes that have arrived with x.head show that error.
func (x *exchange) isSlowDown() bool {
	body, _ := x.connection.reader.Peek(x.connection.reader.Buffered())
	return bytes.Contains(body, []byte("<Code>SlowDown</Code>"))
}
