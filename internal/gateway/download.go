package gateway

import (
	"fmt"
	"io"
	"net/http"

	"plenum/internal/nonblocking"
	"plenum/internal/record"
)

const (
	// chunkBytes amortizes the system calls of a body, and fits into a core's cache.
	chunkBytes = 256 << 10
	// maxWholeBodyBytes is the largest body that is read completely before the client gets any, if it cannot be resumed.
	maxWholeBodyBytes = record.MaxBodySize
)

// download is a response body.
type download struct {
	status int
	// unreadBytes of length have yet to be read from a node.
	length, unreadBytes int64
	// resumeToken is empty unless another node can continue the body.
	resumeToken string
	// hasStarted means that the client gets this response. Before that, a failure repeats the whole request.
	hasStarted bool
	// isSlow follows ReleaseBuffer.
	isSlow bool
	buffer buffer
}

// beginDownload reads the first chunk of the response in x.head.
func (x *exchange) beginDownload() ([]byte, error) {
	length, err := x.head.getBodyLength(x.request.Method)
	if err != nil {
		return nil, err
	}
	d, memory := &x.download, &x.gateway.downloadMemory
	d.buffer.release()
	*d = download{status: x.head.status, length: length, unreadBytes: length, resumeToken: x.head.resumeToken}
	if length == 0 {
		x.releaseConnection()
		return nil, nil
	}
	if d.resumeToken == "" && length > chunkBytes && length <= maxWholeBodyBytes {
		d.buffer = memory.tryGetBuffer(length, priorityLow)
	}
	if d.buffer.bytes == nil && length > smallBufferBytes {
		d.buffer = memory.tryGetBuffer(min(length, chunkBytes), priorityHigh)
	}
	if d.buffer.bytes == nil {
		d.buffer = getSmallBuffer(length)
	}
	_, chunk, err := x.readChunk(nil)
	return chunk, err
}

// readChunk may return bytes together with an error. It frees the connection at the end of the body. Unless client is
// nil, it may pass that the sentCount bytes which precede chunk.
func (x *exchange) readChunk(client *nonblocking.Writer) (sentCount int, chunk []byte, err error) {
	d, c := &x.download, x.connection
	chunk = (*d.buffer.bytes)[:min(int64(len(*d.buffer.bytes)), d.unreadBytes)]
	var count int
	if client != nil && x.node.tlsConfig == nil && c.reader.Buffered() == 0 {
		sentCount, count, err = c.socket.relayBytes(client, chunk)
	} else {
		count, err = io.ReadFull(c.reader, chunk)
	}
	if d.unreadBytes -= int64(sentCount + count); d.unreadBytes == 0 {
		x.releaseConnection()
	}
	return sentCount, chunk[:count], err
}

// GetNextChunk implements transport.Handler.
func (x *exchange) GetNextChunk() (chunk []byte, err error) {
	_, chunk, err = x.RelayNextChunk(nil)
	return chunk, err
}

// RelayNextChunk implements transport.Relayer. client may be nil.
func (x *exchange) RelayNextChunk(client *nonblocking.Writer) (sentCount int, chunk []byte, err error) {
	x.resizeBuffer()
	for sentCount+len(chunk) == 0 {
		if x.connection == nil {
			if err := x.resumeDownload(); err != nil {
				x.gateway.metrics.abortedDownloads.Inc()
				x.logAbortedDownload(err)
				return 0, nil, err
			}
		}
		if sentCount, chunk, err = x.readChunk(client); sentCount+len(chunk) > 0 {
			// A long download may outlast any number of failures.
			x.triedNodes, x.silentNodeCount = append(x.triedNodes[:0], x.node), 0
		}
		if err != nil {
			x.failAttempt(err)
		}
	}
	return sentCount, chunk, nil
}

// resumeDownload continues the body on another connection. The node refuses if the content has been replaced.
func (x *exchange) resumeDownload() error {
	if !x.mayResend() {
		return x.failure
	}
	d := &x.download
	x.head.headers = nil // The transport may still refer to them.
	return x.runAttempts(func() error {
		switch status := x.head.status; {
		case status == d.status && x.head.contentLength == d.unreadBytes:
			return nil
		case status >= http.StatusInternalServerError:
			return errRefused
		}
		if d.resumeToken = ""; x.head.status == http.StatusPreconditionFailed {
			return errReplaced
		}
		return fmt.Errorf("the resume at byte %d of %d got the status %d", d.length-d.unreadBytes, d.length, x.head.status)
	})
}

// resizeBuffer moves a slow client to a small buffer while memory is scarce, and any client back afterwards.
func (x *exchange) resizeBuffer() {
	d, memory := &x.download, &x.gateway.downloadMemory
	switch {
	case d.buffer.budget != nil && d.isSlow && !memory.hasRoom(0, priorityLow):
		d.buffer.release()
		d.buffer = getSmallBuffer(d.unreadBytes)
	case d.buffer.budget == nil && d.unreadBytes > chunkBytes:
		if larger := memory.tryGetBuffer(chunkBytes, priorityLow); larger.bytes != nil {
			d.buffer.release()
			d.buffer = larger
		}
	}
}

// ReleaseBuffer implements transport.Handler. It keeps the chunk, which only a resume could read again.
func (x *exchange) ReleaseBuffer([]byte) (isFreed bool) {
	x.download.isSlow = true
	return false
}
