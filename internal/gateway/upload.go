package gateway

import (
	"errors"
	"io"
	"net/http"
	"os"
	"strconv"
	"time"
)

const (
	unknownLength = -1
	// maxEagerBodyBytes is the largest body that is read before a node has authorized its request.
	maxEagerBodyBytes = pieceBytes
	// pieceBytes is the unit in which an upload takes memory, as its bytes arrive.
	pieceBytes = 64 << 10
	// maxKeptBytes covers the usual part sizes. A larger body cannot move to another node.
	maxKeptBytes = 128 << 20
	// slowUploadDuration is the age from which an upload has priorityLow.
	slowUploadDuration = 2 * time.Second
)

// upload is a request body. It streams to the node, and is kept for further attempts while memory allows.
type upload struct {
	// length is unknownLength for a body that the node gets in HTTP chunks.
	length, receivedBytes int64
	isComplete            bool
	// pieces has the received bytes, unless isPartlyDiscarded. Then its one piece is reused.
	pieces            []buffer
	isPartlyDiscarded bool
	// lastPieceBytes is the used part of the last piece.
	lastPieceBytes int
}

// beginUpload reads a small body at once, unless its client waits for 100 Continue.
func (x *exchange) beginUpload() error {
	r, u := x.request, &x.upload
	if text, hasLength := r.Headers.Lookup("content-length"); hasLength {
		length, err := strconv.ParseUint(text, 10, 63)
		if err != nil {
			return newClientError(http.StatusBadRequest, "InvalidArgument", "content-length is %.40q, expected a number of bytes", text)
		}
		u.length = int64(length)
	} else if r.HasBody() {
		u.length = unknownLength
	}
	if u.length <= 0 || u.length > maxEagerBodyBytes || r.Headers.Has("expect") {
		return nil
	}
	piece := x.gateway.uploadMemory.tryGetBuffer(u.length, priorityUnauthorized)
	if piece.bytes == nil {
		return nil
	}
	u.pieces = append(u.pieces, piece)
	for !u.isComplete {
		if _, err := x.receiveBytes(); err != nil {
			return err
		}
	}
	return nil
}

// sendBody sends what earlier attempts have received, and then the remainder as it arrives.
func (x *exchange) sendBody() error {
	u := &x.upload
	for index, piece := range u.pieces {
		data := *piece.bytes
		if index == len(u.pieces)-1 {
			data = data[:u.lastPieceBytes]
		}
		if err := x.sendBytes(data); err != nil {
			return err
		}
	}
	for !u.isComplete {
		data, err := x.receiveBytes()
		if err == nil {
			err = x.sendBytes(data)
		}
		if err != nil {
			return err
		}
	}
	if u.length == unknownLength {
		return x.connection.write([]byte("0\r\n\r\n"))
	}
	return nil
}

func (x *exchange) sendBytes(data []byte) error {
	c := x.connection
	switch {
	case len(data) == 0:
		return nil
	case x.upload.length != unknownLength:
		return c.write(data)
	}
	x.text = append(strconv.AppendInt(x.text[:0], int64(len(data)), 16), "\r\n"...)
	for _, part := range [...][]byte{x.text, data, x.text[len(x.text)-2:]} {
		if err := c.write(part); err != nil {
			return err
		}
	}
	return nil
}

// receiveBytes returns the next bytes of the client. They stay valid until the next call.
func (x *exchange) receiveBytes() ([]byte, error) {
	u, body := &x.upload, x.request.Body
	if len(u.pieces) == 0 || u.lastPieceBytes == len(*u.pieces[len(u.pieces)-1].bytes) {
		x.addPiece()
	}
	room := (*u.pieces[len(u.pieces)-1].bytes)[u.lastPieceBytes:]
	if u.length != unknownLength {
		room = room[:min(int64(len(room)), u.length-u.receivedBytes)]
	}
	count, err := body.Read(room)
	u.lastPieceBytes, u.receivedBytes = u.lastPieceBytes+count, u.receivedBytes+int64(count)
	if err == nil && u.receivedBytes == u.length {
		// The transport probes the client only after the end of the body.
		if _, err = io.ReadFull(body, make([]byte, 1)); err == nil {
			err = errors.New("the body is longer than content-length")
		}
	}
	u.isComplete = errors.Is(err, io.EOF) && (u.length == unknownLength || u.receivedBytes == u.length)
	switch {
	case err == nil || u.isComplete:
		return room[:count], nil
	case errors.Is(err, os.ErrDeadlineExceeded):
		return nil, newClientError(http.StatusBadRequest, "RequestTimeout", "the body arrived too slowly: %d bytes", u.receivedBytes)
	}
	return nil, newClientError(http.StatusBadRequest, "IncompleteBody", "the body is incomplete after %d bytes: %v", u.receivedBytes, err)
}

// addPiece makes room for more bytes. Without memory it discards the earlier ones, which the node has.
func (x *exchange) addPiece() {
	u := &x.upload
	if u.lastPieceBytes = 0; u.isPartlyDiscarded {
		return
	}
	size, level := int64(pieceBytes), priorityHigh
	if u.length != unknownLength {
		size = min(size, u.length-u.receivedBytes)
	}
	expectedBytes := max(u.length, u.receivedBytes)
	if expectedBytes > maxTileUploadBytes || time.Since(x.startTime) > slowUploadDuration {
		level = priorityLow
	}
	var piece buffer
	if expectedBytes <= maxKeptBytes {
		piece = x.gateway.uploadMemory.tryGetBuffer(size, level)
	}
	if piece.bytes == nil {
		u.discardPieces()
		u.isPartlyDiscarded, piece = true, getSmallBuffer(size)
		x.gateway.metrics.unkeptUploads.Inc()
	}
	u.pieces = append(u.pieces, piece)
}

func (u *upload) discardPieces() {
	for index := range u.pieces {
		u.pieces[index].release()
	}
	u.pieces = u.pieces[:0]
}
