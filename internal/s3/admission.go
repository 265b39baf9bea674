package s3

import (
	"context"
	"io"
	"strconv"

	"plenum/internal/quorum"
	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/s3/admission"
	"plenum/internal/s3/transport"
)

const (
	// unchargedBodyBytes is the largest response whose memory only the limits on connections and streams bound.
	unchargedBodyBytes = 32 << 10
	maxTileBytes       = record.MaxBodySize
	// blobUploadBytes is the memory of an upload that streams its chunks to the members.
	blobUploadBytes = 4 * replica.BlobChunkSize
	// xmlExpansion estimates the memory to decode one byte of XML.
	xmlExpansion = 8
)

// The classes that routes name.
const (
	classRead       = admission.ClassRead
	classWrite      = admission.ClassWrite
	classLargeWrite = admission.ClassLargeWrite
)

// admitRequest precedes authorization, so it reserves nothing for a request body.
func (x *exchange) admitRequest() error {
	class := routes[x.operation].class
	var bodyBytes uint64 // The operation validates the length. Here an invalid one counts as 0.
	if class == classWrite {
		bodyBytes, _ = strconv.ParseUint(x.Headers.Get("content-length"), 10, 63)
	}
	err := x.reservation.Admit(x.ctx, class, int64(bodyBytes))
	// A read of an object has its own timeouts, and ends when its response cannot be written.
	if err == nil && class != classRead {
		x.ctx = x.request.WatchClient()
	} else if err == nil {
		x.ctx = quorum.WithSuspender(x.ctx, x)
	}
	return err
}

// SuspendRequest implements quorum.Suspender. Other reads must not queue behind one that waits for a write-back.
func (x *exchange) SuspendRequest() context.Context {
	x.reservation.FinishWork()
	x.reservation.KeepSmallBuffer()
	if x.ctx.Done() == nil {
		x.ctx = x.request.WatchClient()
	}
	return x.ctx
}

// isBlobUpload reports whether the catalog streams content of size bytes, instead of holding it in memory.
func (x *exchange) isBlobUpload(size int64) bool {
	return size > maxTileBytes || routes[x.operation].class == classLargeWrite
}

// admitCopy runs once the caller is authorized, before size bytes are copied.
func (x *exchange) admitCopy(size int64) error {
	if x.isBlobUpload(size) {
		return x.reservation.Reserve(x.ctx, classLargeWrite, blobUploadBytes)
	}
	return x.reservation.Reserve(x.ctx, classWrite, size)
}

// admitContent makes the first Read of c reserve its memory.
func (x *exchange) admitContent(c *content) {
	c.upload = admission.Upload{
		Context: x.ctx, Reservation: &x.reservation, Source: (*verifier)(c), Size: c.size,
		Class: classWrite, SegmentBytes: c.size, ReservedBytes: c.size,
	}
	if x.isBlobUpload(c.size) {
		x.reservation.FinishWork() // The scheduler paces a scan.
		c.upload.Class, c.upload.SegmentBytes, c.upload.ReservedBytes = classLargeWrite, replica.BlobChunkSize, blobUploadBytes
	}
}

// admitResponseBody runs before the first chunk of an object is loaded.
func (x *exchange) admitResponseBody(length int64, isUnchunked bool) error {
	if length <= unchargedBodyBytes {
		return nil
	}
	class := admission.ClassTileDownload
	if x.bufferBytes = length; !isUnchunked {
		x.bufferBytes = min(length, replica.BlobChunkSize)
		if length >= maxTileBytes {
			class = admission.ClassScanDownload
			x.reservation.FinishWork() // Tile reads must not queue behind scans that wait for memory.
		}
	}
	return x.reservation.Reserve(x.ctx, class, x.bufferBytes)
}

// reduceReservation runs when the response is ready. ReleaseBuffer does the same for a larger body.
func (x *exchange) reduceReservation() {
	x.reservation.FinishWork()
	switch {
	case len(x.body) == 0 || x.contentLength <= unchargedBodyBytes:
		x.reservation.Release()
	case x.contentLength <= transport.SmallChunkBytes:
		x.reservation.KeepSmallBuffer()
	}
}

// ReleaseBuffer implements transport.Handler. Without room for its buffer, an object is read again in small chunks, and
// a generated document is spooled.
func (x *exchange) ReleaseBuffer(unsent []byte) (isFreed bool) {
	if x.stream != nil {
		x.hasReleased, x.bufferBytes = true, max(x.bufferBytes, int64(len(x.body)), x.stream.GetLoadedBytes())
		x.hasSmallChunks = !x.reservation.YieldDownload(x.bufferBytes)
		if x.hasSmallChunks && x.stream.LimitChunks(transport.SmallChunkBytes, len(unsent)) {
			x.body = nil
		} else if x.hasSmallChunks {
			x.hasSmallChunks = false
			x.reservation.KeepDownload(x.bufferBytes)
		}
		return x.hasSmallChunks
	}
	if !x.reservation.YieldDownload(int64(cap(x.body))) {
		// If that fails, so does GetNextChunk.
		x.spooledBody, x.body = x.reservation.SpoolResponse(unsent), make([]byte, transport.SmallChunkBytes)
	}
	return x.spooledBody != nil
}

// GetNextChunk implements transport.Handler.
func (x *exchange) GetNextChunk() (chunk []byte, err error) {
	if x.hasSmallChunks && x.reservation.YieldDownload(replica.BlobChunkSize) {
		x.stream.LimitChunks(replica.BlobChunkSize, 0)
		x.hasSmallChunks = false
	}
	if x.stream != nil {
		x.body, err = x.stream.Next()
		// A chunk that has left the page cache is loaded with the whole remainder, which exceeds the reservation.
		if x.hasReleased && x.stream.GetLoadedBytes() > x.bufferBytes && x.ReleaseBuffer(x.body) {
			x.body, err = x.stream.Next()
		}
		chunk = x.body
	} else {
		var count int
		count, err = io.ReadAtLeast(x.spooledBody, x.body, 1)
		chunk = x.body[:count]
	}
	if err != nil {
		x.logError("response body aborted", err)
	}
	x.countSentChunk(chunk)
	return chunk, err
}
