package gateway

import (
	"fmt"
	"io"
	"net/http"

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
	// pipe, unless nil, has the pipedBytes that precede the unread ones.
	pipe        *pipe
	pipedBytes  int
	spliceError error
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
	if x.maySplice() {
		// The first chunk is what has arrived with the headers.
		if _, err := x.connection.reader.Peek(1); err != nil {
			return nil, err
		}
		d.buffer = getSmallBuffer(int64(x.connection.reader.Buffered()))
		return x.readChunk()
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
	return x.readChunk()
}

// readChunk may return bytes together with an error.
func (x *exchange) readChunk() ([]byte, error) {
	d := &x.download
	chunk := (*d.buffer.bytes)[:min(int64(len(*d.buffer.bytes)), d.unreadBytes)]
	count, err := io.ReadFull(x.connection.reader, chunk)
	x.recordRead(count)
	return chunk[:count], err
}

// recordRead frees the connection at the end of the body.
func (x *exchange) recordRead(byteCount int) {
	d := &x.download
	if d.unreadBytes -= int64(byteCount); d.unreadBytes == 0 {
		x.releaseConnection()
	}
	if byteCount > 0 && d.hasStarted {
		// A long download may outlast any number of failures.
		x.triedNodes, x.silentNodeCount = append(x.triedNodes[:0], x.node), 0
	}
}

// GetNextChunk implements transport.Handler.
func (x *exchange) GetNextChunk() (chunk []byte, err error) {
	x.resizeBuffer()
	if x.download.pipe != nil {
		return x.readPipe()
	}
	for len(chunk) == 0 {
		if x.connection == nil {
			if err := x.resumeDownload(); err != nil {
				x.gateway.metrics.abortedDownloads.Inc()
				x.logAbortedDownload(err)
				return nil, err
			}
		}
		if chunk, err = x.readChunk(); err != nil {
			x.failAttempt(err)
		}
	}
	return chunk, nil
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
		d.resumeToken = ""
		return fmt.Errorf("the resume at byte %d of %d got the status %d", d.length-d.unreadBytes, d.length, x.head.status)
	})
}

// resizeBuffer moves a slow client to a small buffer while memory is scarce, and any client back afterwards.
func (x *exchange) resizeBuffer() {
	d, memory := &x.download, &x.gateway.downloadMemory
	if d.buffer.budget != nil && (!d.isSlow || memory.hasRoom(0, priorityLow)) {
		return
	}
	d.buffer.release()
	size := min(d.unreadBytes+int64(d.pipedBytes), chunkBytes)
	if size > smallBufferBytes {
		d.buffer = memory.tryGetBuffer(size, priorityLow)
	}
	if d.buffer.bytes == nil {
		d.buffer = getSmallBuffer(size)
	}
}

// ReleaseBuffer implements transport.Handler. It keeps the chunk, which only a resume could read again.
func (x *exchange) ReleaseBuffer([]byte) (isFreed bool) {
	x.download.isSlow = true
	return false
}
