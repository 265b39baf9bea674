package transport

import (
	"bytes"
	"strings"
	"time"

	"github.com/valyala/fasthttp"
)

// The absence of a FIN or a reset proves nothing, because either can be lost or late. So a write needs an answer from
// its client's host to something that the node has sent after the proposal. See journal/late-writes.md.
const (
	// probeTimeout bounds the wait for that answer.
	probeTimeout = 2 * time.Second
	// The interval between two polls for a TCP acknowledgement grows from minPollInterval to closeWaitDuration.
	minPollInterval = 50 * time.Microsecond
	// A socket that has at most maxQueuedBytes unacknowledged takes a probe without blocking.
	maxQueuedBytes = 4 << 10
	// responseProtocol begins every response, whatever its status.
	responseProtocol = "HTTP/1.1"
	// Probes send getProbeText, and then spaces up to maxProbeBytes.
	continueLine  = responseProtocol + " 100 Continue"
	maxProbeBytes = 2 << 10
	// processingLine replaces continueLine for undici.
	processingLine = responseProtocol + " 102 Processing"
	// Linux acknowledges probeSegmentCount segments as soon as the client has read them, and one only with its delayed ACK.
	// A client that is not reading always waits for that. See journal/specification-limits.md.
	probeSegmentCount = 2
	// HTTP/2 clients send the acknowledgement of a PING ahead of their queued resets. The second one follows them.
	pingRoundCount = 2
)

// isClientDisconnected sends bytes ahead of the response, and requires the client's kernel to acknowledge them. A closed
// socket answers with a reset instead.
func (c *http1Call) isClientDisconnected(mayWait WaitPolicy) bool {
	unreadBytes, isConnected := c.socket.poll()
	// A proxy acknowledges in place of its client, and cannot deliver a FIN behind unread input.
	mayHideClose := unreadBytes > 0 && c.isDelayed()
	if !isConnected || mayHideClose && c.expectsBody.Load() && unreadBytes >= minReceiveWindowBytes {
		return true
	}
	start := time.Now()
	if !c.waitForAcknowledgement(maxQueuedBytes, start, mayWait) || !c.sendProbeOrSpaces() {
		return true
	}
	if mayHideClose {
		time.Sleep(closeWaitDuration) // A TCP proxy passes the reset on meanwhile.
	}
	if !c.waitForAcknowledgement(0, start, mayWait) {
		return true
	}
	encrypted, isTLS := c.connection.(*encryptedConnection)
	return isTLS && encrypted.hasEnded()
}

// waitForAcknowledgement reports whether the client has acknowledged all but remainingBytes, and is still connected.
func (c *http1Call) waitForAcknowledgement(remainingBytes int, start time.Time, mayWait WaitPolicy) bool {
	for {
		// Any other order would miss a reset, or blame the client for a pause of this process.
		waited := time.Since(start)
		isAcknowledged := c.socket.isOutputAcknowledged(remainingBytes)
		if _, isConnected := c.socket.poll(); isAcknowledged || !isConnected {
			return isConnected
		}
		if waited >= probeTimeout || !mayWait(waited) {
			return false
		}
		time.Sleep(min(minPollInterval+waited/4, closeWaitDuration))
	}
}

func (c *http1Call) sendProbe() (isSent bool) {
	switch total := c.probeBytes + probeSegmentCount; {
	case c.requiresExactStatusLine() && (total >= len(responseProtocol) || c.bodyRequested != nil):
		return c.socket.sendUrgentByte()
	case total > maxProbeBytes:
		return false
	}
	if !c.resetsOnClose && !c.isProxied() {
		// If this process dies, a FIN would make a client report the probes as a response.
		c.resetsOnClose = c.socket.tcp.SetLinger(0) == nil
	}
	if c.acceptsInterimResponse() && c.isBrowser() {
		return c.sendBrowserProbe()
	}
	for range probeSegmentCount {
		next := " "
		if text := c.getProbeText(); c.probeBytes < len(text) {
			next = text[c.probeBytes:][:1]
		}
		if !c.sendAhead(next) {
			return false
		}
		c.probeBytes++
	}
	return true
}

// acceptsInterimResponse is false for HTTP/1.0, which has none, and for a proxy: HAProxy 2.6 stalls if it reads one
// together with 32 KiB of the final response. It accepts any number of spaces before the status, and forwards one.
func (c *http1Call) acceptsInterimResponse() bool { return !c.isHTTP10 && !c.isProxied() }

func (c *http1Call) getProbeText() string {
	if !c.acceptsInterimResponse() {
		return responseProtocol
	}
	return c.getInterimLine()
}

// getInterimLine returns the status line of an unsolicited interim response. Undici closes the connection on the status
// 100, whereas Python's http.client takes any other for the final one.
func (c *http1Call) getInterimLine() string {
	if c.isUndici {
		return processingLine
	}
	return continueLine
}

// hasUndiciHeaders identifies the client behind Node's fetch by what an application cannot change: its first two
// headers are host and connection, in lower case.
func hasUndiciHeaders(header *fasthttp.RequestHeader) bool {
	firstLine, remainder, _ := bytes.Cut(header.RawHeaders(), []byte("\n"))
	return bytes.HasPrefix(firstLine, []byte("host: ")) && bytes.HasPrefix(remainder, []byte("connection: "))
}

// isBrowser requires Origin, which a browser sends with every write, because other clients copy its User-Agent.
// It also requires Host as the first header, which no application can make Java's HttpClient or undici send.
func (c *http1Call) isBrowser() bool {
	return strings.HasPrefix(c.request.Headers.Get("user-agent"), "Mozilla/") && c.request.Headers.Get("origin") != "" && c.startsWithHost
}

// hasJavaExpectHeader identifies java.net.http.HttpClient with expectContinue by what an application cannot change: the
// capital C, and Expect before Host. Guzzle has that spelling too, but libcurl sends Host first, and fails on urgent data.
func hasJavaExpectHeader(header *fasthttp.RequestHeader) bool {
	if string(header.Peek(fasthttp.HeaderExpect)) != "100-Continue" {
		return false
	}
	beforeHost, _, hasHost := bytes.Cut(header.RawHeaders(), []byte("\nHost:"))
	return hasHost && bytes.Contains(beforeHost, []byte("Expect:"))
}

// requiresExactStatusLine is true for Java's client, which takes any status line after the first 100 Continue for the
// final one and then hangs, and reads the status code at a fixed offset.
func (c *http1Call) requiresExactStatusLine() bool {
	return c.isJavaExpectingContinue && !c.isProxied()
}

// sendBrowserProbe leaves a status code of one or two digits at the end of each segment. If this process dies, a TCP proxy
// turns the reset into a FIN, and Chromium reports 200 for a status line without a code, and after a whole 100 Continue.
func (c *http1Call) sendBrowserProbe() (isSent bool) {
	const firstLength = len(responseProtocol + " 1")
	first := c.takeInterimRemainder() + continueLine[:firstLength]
	c.probeBytes = firstLength + 1
	return c.sendAhead(first) && c.sendAhead(continueLine[firstLength:c.probeBytes])
}

// finishProbes returns what the status line of the final response must begin with, which is never empty.
func (c *http1Call) finishProbes() string {
	if c.probeBytes >= len(responseProtocol) {
		if !c.acceptsInterimResponse() {
			return " "
		}
		c.sendAhead(c.takeInterimRemainder() + responseProtocol[:1]) // The stream must not end with a 100 Continue.
		c.probeBytes = 1
	}
	return responseProtocol[c.probeBytes:]
}

// takeInterimRemainder returns the text that makes an interim response of the probes, so that a whole response can follow.
// An HTTP/1.1 client must ignore one that it does not expect (RFC 9110, section 15.2).
func (c *http1Call) takeInterimRemainder() (text string) {
	if c.probeBytes > 0 {
		text, c.probeBytes = c.getInterimLine()[min(c.probeBytes, len(c.getProbeText())):]+"\r\n\r\n", 0
	}
	return text
}

func (c *http1Call) finishInterimResponse() {
	if text := c.takeInterimRemainder(); text != "" {
		c.sendAhead(text)
	}
}

// sendAhead writes text past fasthttp. A failure closes the socket, since no valid response could follow.
func (c *http1Call) sendAhead(text string) (isSent bool) {
	_ = c.connection.SetWriteDeadline(time.Now().Add(c.server.options.TransferTimeout)) // Write fails too on a closed connection.
	_, err := c.connection.Write([]byte(text))
	if err != nil {
		c.socket.Close()
	}
	return err == nil
}

// isClientDisconnected waits for the end of a backlog and for PING round trips. Every reset that the client sent before
// the call has then taken effect.
func (c *http2Call) isClientDisconnected(mayWait WaitPolicy) bool {
	connection, start := c.socket.http2, time.Now()
	for range pingRoundCount {
		if !c.waitForClient(connection.requestPing(), start, mayWait) {
			return true
		}
	}
	for end := connection.backlogEnd.Load(); end != nil; end = connection.backlogEnd.Load() {
		if !c.waitForClient(*end, start, mayWait) {
			return true
		}
	}
	_, isConnected := c.socket.poll()
	return !isConnected || c.isClientGone()
}

// waitForClient reports whether answered has closed in time. On a slow link an answer queues behind the data of other
// streams, so traffic extends probeTimeout up to Options.TransferTimeout.
func (c *http2Call) waitForClient(answered <-chan struct{}, start time.Time, mayWait WaitPolicy) bool {
	ticker := time.NewTicker(closeWaitDuration)
	defer ticker.Stop()
	for stall := (stallDetector{}); ; {
		select {
		case <-answered:
			return true
		case <-c.stream.abandoned:
			return false
		case <-ticker.C:
		}
		receivedBytes, acknowledgedBytes := c.socket.getTraffic()
		isStalled := stall.countStalledChecks(receivedBytes+acknowledgedBytes) >= int(probeTimeout/closeWaitDuration)
		if waited := time.Since(start); isStalled || waited >= max(c.server.options.TransferTimeout, probeTimeout) || !mayWait(waited) {
			return false
		}
	}
}

// requestPing returns a channel that closes when the client has acknowledged a PING that follows this call, or the
// connection has closed. It never blocks, and the streams that wait share one PING.
func (c *http2Connection) requestPing() <-chan struct{} {
	c.pingMutex.Lock()
	defer c.pingMutex.Unlock()
	if c.nextPing == nil {
		c.nextPing = make(chan struct{})
	}
	if !c.isPinging {
		c.isPinging = true
		go func() {
			for answered := c.takeNextPing(); answered != nil; answered = c.takeNextPing() {
				c.pingClient()
				close(answered)
			}
		}()
	}
	return c.nextPing
}

func (c *http2Connection) takeNextPing() (answered chan struct{}) {
	c.pingMutex.Lock()
	defer c.pingMutex.Unlock()
	answered, c.nextPing, c.isPinging = c.nextPing, nil, c.nextPing != nil
	return answered
}
