package transport

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"strings"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"plenum/internal/recycle"
	"plenum/internal/sigv4"
)

const (
	// maxFrameBytes is the payload size that every client accepts.
	maxFrameBytes = 16 << 10
	// maxControlBytes bounds the answers to a client that sends PINGs, SETTINGS or invalid streams and reads nothing.
	maxControlBytes = 128 << 10
)

var errTooManyControlFrames = errors.New("the HTTP/2 client does not read its control frames")

// http2Output lets the goroutines of a connection take turns at encrypting and writing their frames.
type http2Output struct {
	connection *http2Connection
	// turn has an element while a goroutine writes. Those that wait get it in the order of their arrival.
	turn chan struct{}
	// encoder appends to headerBlock. Both belong to the goroutine with the turn.
	encoder     *hpack.Encoder
	headerBlock bytes.Buffer

	// connection.mutex guards the following fields. control adds a frame to queuedControl without waiting, and closes the
	// connection if that fails. With isFlushing, a goroutine waits for the turn to send them.
	control       *http2.Framer
	queuedControl []byte
	isFlushing    bool
	// headerTableBytes is the lowest size that the client has allowed.
	headerTableBytes uint32
}

func (o *http2Output) initialize(c *http2Connection) {
	o.connection, o.turn, o.headerTableBytes = c, make(chan struct{}, 1), initialHeaderTableBytes
	o.encoder, o.control = hpack.NewEncoder(&o.headerBlock), http2.NewFramer(controlQueue{o}, nil)
}

type controlQueue struct{ *http2Output }

func (q controlQueue) Write(frame []byte) (int, error) {
	if len(q.queuedControl) >= maxControlBytes {
		go q.connection.socket.Close() // Close waits for the calls on the socket, whose goroutines may need the mutex.
		return 0, errTooManyControlFrames
	}
	if q.queuedControl = append(q.queuedControl, frame...); !q.isFlushing {
		q.isFlushing = true
		go q.flushControl()
	}
	return len(frame), nil
}

func (o *http2Output) flushControl() {
	recycle.GrowStack()
	o.turn <- struct{}{}
	o.connection.mutex.Lock()
	control := o.queuedControl
	o.queuedControl, o.isFlushing = nil, false
	o.connection.mutex.Unlock()
	if control == nil {
		<-o.turn
		return
	}
	_ = o.sendBatch(o.beginBatch(control, 0)) // An error closes the connection.
}

// beginBatch needs the turn, and sendBatch ends that.
func (o *http2Output) beginBatch(control []byte, dataBytes int) *bufio.Writer {
	batch := o.connection.socket.records.beginBatch(o.connection.encrypted.Conn, len(control)+dataBytes)
	_, _ = batch.Write(control)
	return batch
}

func (o *http2Output) sendBatch(batch *bufio.Writer) error {
	defer func() { <-o.turn }()
	return o.connection.socket.records.sendBatch(batch)
}

// writeFrame does not use http2.Framer, which would copy the payload once more.
func writeFrame(batch *bufio.Writer, kind http2.FrameType, flags http2.Flags, streamID uint32, payload []byte) {
	length := len(payload)
	header := append(batch.AvailableBuffer(), byte(length>>16), byte(length>>8), byte(length), byte(kind), byte(flags))
	_, _ = batch.Write(binary.BigEndian.AppendUint32(header, streamID))
	_, _ = batch.Write(payload)
}

// isConnectionHeader reports whether HTTP/2 forbids the header with that lower-case name.
func isConnectionHeader(name string) bool {
	return name == "connection" || name == "keep-alive" || name == "proxy-connection" || name == "transfer-encoding" || name == "upgrade"
}

// writeHeaders leaves out the fields, and the outer whitespace of values, for which a client would refuse the response.
func (o *http2Output) writeHeaders(batch *bufio.Writer, streamID uint32, headers sigv4.Fields, endsStream bool) {
	o.headerBlock.Reset()
	for index, header := range headers {
		name := strings.ToLower(header.Name)
		if index == 0 || httpguts.ValidHeaderFieldName(name) && !isConnectionHeader(name) && httpguts.ValidHeaderFieldValue(header.Value) {
			_ = o.encoder.WriteField(hpack.HeaderField{Name: name, Value: strings.Trim(header.Value, " \t")}) // A bytes.Buffer never fails.
		}
	}
	kind, flags := http2.FrameHeaders, http2.Flags(0)
	if endsStream {
		flags = http2.FlagHeadersEndStream
	}
	for ; o.headerBlock.Len() > maxFrameBytes; kind, flags = http2.FrameContinuation, 0 {
		writeFrame(batch, kind, flags, streamID, o.headerBlock.Next(maxFrameBytes))
	}
	writeFrame(batch, kind, flags|http2.FlagHeadersEndHeaders, streamID, o.headerBlock.Bytes())
}

// streamWriter is the pieceWriter of a stream.
type streamWriter struct {
	stream *http2Stream
	// headers starts with :status. Unless it is empty, it precedes the next piece.
	headers sigv4.Fields
	// endsStream means that the last piece has END_STREAM.
	endsStream bool
	// From beginPiece to addPiece, control is taken from the queue, and reservedBytes from both windows.
	control       []byte
	reservedBytes int
	batch         *bufio.Writer
}

// beginPiece waits for a window only if there are no headers to send.
func (w *streamWriter) beginPiece(length int) (int, error) {
	s, c, o := w.stream, w.stream.connection, &w.stream.connection.output
	for {
		select {
		case o.turn <- struct{}{}:
		default:
			select {
			case o.turn <- struct{}{}:
			case <-s.abandoned:
				return 0, errStreamClosed
			}
		}
		c.mutex.Lock()
		w.reservedBytes = int(max(0, min(int64(length), s.sendWindow, c.sendWindow)))
		isOpen := c.streams[s.id] == s
		if isOpen && (w.reservedBytes > 0 || length == 0 || len(w.headers) > 0) {
			break
		}
		c.mutex.Unlock()
		if <-o.turn; !isOpen {
			return 0, errStreamClosed
		}
		select {
		case <-s.windowOpened:
		case <-s.abandoned:
		}
	}
	s.sendWindow, c.sendWindow = s.sendWindow-int64(w.reservedBytes), c.sendWindow-int64(w.reservedBytes)
	// An acknowledgement of SETTINGS thus follows the frames that the earlier values allowed, and precedes all others.
	w.control, o.queuedControl = o.queuedControl, nil
	o.encoder.SetMaxDynamicTableSizeLimit(o.headerTableBytes)
	c.mutex.Unlock()
	return w.reservedBytes, nil
}

func (w *streamWriter) addPiece(data []byte, isLast bool) {
	s, c := w.stream, w.stream.connection
	endsStream := isLast && w.endsStream
	if unusedBytes := int64(w.reservedBytes - len(data)); unusedBytes > 0 || endsStream {
		c.mutex.Lock()
		c.addSendWindow(unusedBytes)
		s.addSendWindow(unusedBytes)
		// The client may open another stream as soon as it has this frame.
		if endsStream && c.streams[s.id] == s {
			if delete(c.streams, s.id); !s.body.hasClientFinished() {
				_ = c.output.control.WriteRSTStream(s.id, http2.ErrCodeNo)
			}
		}
		c.mutex.Unlock()
	}
	w.batch, w.control = c.output.beginBatch(w.control, len(data)), nil
	if len(w.headers) > 0 {
		c.output.writeHeaders(w.batch, s.id, w.headers, endsStream && len(data) == 0)
		w.headers, endsStream = w.headers[:0], endsStream && len(data) > 0
	}
	for ; len(data) > maxFrameBytes; data = data[maxFrameBytes:] {
		writeFrame(w.batch, http2.FrameData, 0, s.id, data[:maxFrameBytes])
	}
	if endsStream {
		writeFrame(w.batch, http2.FrameData, http2.FlagDataEndStream, s.id, data)
	} else if len(data) > 0 {
		writeFrame(w.batch, http2.FrameData, 0, s.id, data)
	}
}

func (w *streamWriter) sendPiece() error {
	batch := w.batch
	w.batch = nil
	return w.stream.connection.output.sendBatch(batch)
}

// sendData sends the headers and data, which may be empty, for a response without a sender.
func (w *streamWriter) sendData(data []byte, isLast bool) error {
	for {
		count, err := w.beginPiece(min(len(data), smallPieceBytes))
		if err != nil {
			return err
		}
		w.addPiece(data[:count], isLast && count == len(data))
		if data, err = data[count:], w.sendPiece(); err != nil || len(data) == 0 {
			return err
		}
	}
}
