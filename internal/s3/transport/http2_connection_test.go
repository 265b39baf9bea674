package transport

import (
	"bytes"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"golang.org/x/sync/errgroup"

	"plenum/internal/sigv4"
)

// formatRequest returns the HEADERS of POST https://a/, with pairs of names and values that replace or follow its fields.
func formatRequest(flags byte, streamID uint32, pairs ...string) []byte {
	fields := []hpack.HeaderField{{Name: ":method", Value: "POST"}, {Name: ":scheme", Value: "https"}, {Name: ":path", Value: "/"}, {Name: ":authority", Value: "a"}}
	for pair := range slices.Chunk(pairs, 2) {
		if index := slices.IndexFunc(fields[:4], func(field hpack.HeaderField) bool { return field.Name == pair[0] }); index >= 0 {
			fields[index].Value = pair[1]
		} else {
			fields = append(fields, hpack.HeaderField{Name: pair[0], Value: pair[1]})
		}
	}
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for _, field := range fields {
		field.Sensitive = true // It leaves the table unchanged.
		_ = encoder.WriteField(field)
	}
	return formatFrame(frameHeaders, flags|flagEndHeaders, streamID, block.Bytes()...)
}

func formatNumberFrame(kind byte, streamID, number uint32) []byte {
	return formatFrame(kind, 0, streamID, binary.BigEndian.AppendUint32(nil, number)...)
}

func formatSetting(id http2.SettingID, value uint32) []byte {
	return formatFrame(frameSettings, 0, 0, binary.BigEndian.AppendUint32([]byte{0, byte(id)}, value)...)
}

// synchronize returns once the server has handled all earlier frames.
func (c *frameClient) synchronize() {
	c.send(formatFrame(framePing, 0, 0, make([]byte, 8)...))
	c.receiveFrame(framePing)
}

// startDiscardingServer answers each request with the error of its body.
func startDiscardingServer(t *testing.T) *testServer {
	return startTLSServerWithHandler(t, handlerFunc(func(request *Request) Response {
		_, err := io.Copy(io.Discard, request.Body)
		body := fmt.Append(nil, request.Err, err)
		return Response{Status: http.StatusOK, ContentLength: int64(len(body)), Chunk: body}
	}))
}

type errorCase struct {
	frames [][]byte
	code   http2.ErrCode
}

func TestInvalidStreamsAreResetAndKeepTheirConnection(t *testing.T) {
	t.Parallel()
	open, fullFrame := formatRequest(0, 1), formatFrame(frameData, 0, 1, make([]byte, maxFrameBytes)...)
	for name, c := range map[string]errorCase{
		"no path":          {[][]byte{formatRequest(0, 1, ":path", "")}, http2.ErrCodeProtocol},
		"line break":       {[][]byte{formatRequest(0, 1, "a", "b\r\nc: d")}, http2.ErrCodeProtocol},
		"invalid length":   {[][]byte{formatRequest(0, 1, "content-length", "+1")}, http2.ErrCodeProtocol},
		"two lengths":      {[][]byte{formatRequest(0, 1, "content-length", "1", "content-length", "2")}, http2.ErrCodeProtocol},
		"absent body":      {[][]byte{formatRequest(flagEndStream, 1, "content-length", "1")}, http2.ErrCodeProtocol},
		"short body":       {[][]byte{formatRequest(0, 1, "content-length", "2"), formatFrame(frameData, flagEndStream, 1, 'a')}, http2.ErrCodeProtocol},
		"long body":        {[][]byte{formatRequest(0, 1, "content-length", "1"), formatFrame(frameData, 0, 1, 'a', 'b')}, http2.ErrCodeProtocol},
		"data after end":   {[][]byte{formatRequest(flagEndStream, 1), fullFrame}, http2.ErrCodeStreamClosed},
		"repeated headers": {[][]byte{open, open}, http2.ErrCodeProtocol},
		"beyond window":    {[][]byte{open, bytes.Repeat(fullFrame, http2StreamWindowBytes/maxFrameBytes+1)}, http2.ErrCodeFlowControl},
		"window overflow":  {[][]byte{open, formatNumberFrame(frameWindowUpdate, 1, maxWindowBytes)}, http2.ErrCodeFlowControl},
	} {
		t.Run(name, func(t *testing.T) {
			client := startTLSServerWithHandler(t, blockingHandler{t: t, requests: make(chan *Request, 2)}).connect(t)
			client.send(slices.Concat(c.frames...))
			require.EqualValues(t, c.code, binary.BigEndian.Uint32(client.receiveFrame(frameReset)))
			client.synchronize()
		})
	}
}

func TestProtocolErrorsEndTheConnection(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]errorCase{
		"even stream":         {[][]byte{formatRequest(0, 2)}, http2.ErrCodeProtocol},
		"lower stream":        {[][]byte{formatRequest(0, 3), formatRequest(0, 1)}, http2.ErrCodeProtocol},
		"data of idle stream": {[][]byte{formatFrame(frameData, 0, 1, 'a')}, http2.ErrCodeProtocol},
		"window overflow":     {[][]byte{formatNumberFrame(frameWindowUpdate, 0, maxWindowBytes)}, http2.ErrCodeFlowControl},
		"invalid setting":     {[][]byte{formatSetting(http2.SettingMaxFrameSize, 1)}, http2.ErrCodeProtocol},
		"invalid index":       {[][]byte{formatFrame(frameHeaders, flagEndHeaders, 1, 0xfe)}, http2.ErrCodeCompression},
		"large frame":         {[][]byte{{1, 0, 1, frameUnknown, 0, 0, 0, 0, 0}}, http2.ErrCodeFrameSize},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			client := startDiscardingServer(t).connect(t)
			client.send(slices.Concat(c.frames...))
			require.EqualValues(t, c.code, binary.BigEndian.Uint32(client.receiveFrame(frameGoAway)[4:]))
			client.server.waitForClosedConnections(t)
		})
	}
}

// A gateway would otherwise write these into a request of HTTP/1.1.
func TestFieldsThatHTTP1CannotCarryAreRefused(t *testing.T) {
	t.Parallel()
	c := startDiscardingServer(t).connect(t)
	for _, pair := range [][]string{{":method", "GET /a"}, {":path", "/a HTTP/1.1"}, {":authority", "a b"}, {"transfer-encoding", "chunked"}, {"te", "gzip"}} {
		c.streamID += 2
		c.send(formatRequest(flagEndStream, c.streamID, pair...))
		require.Contains(t, string(c.receiveFrame(frameData)), ErrMalformed.Error(), pair)
	}
}

func TestResetStreamsStartNoMoreHandlersThanOpenOnes(t *testing.T) {
	t.Parallel()
	requests, release := make(chan *Request, 2*maxStreamsPerConnection), make(chan struct{})
	s := startTLSServerWithHandler(t, handlerFunc(func(request *Request) Response {
		requests <- request
		<-release
		return Response{Status: http.StatusOK, ContentLength: 1, Chunk: []byte("x")}
	}))
	c := s.connect(t)
	for range 20 * maxStreamsPerConnection {
		c.sendRequest()
		c.send(formatNumberFrame(frameReset, c.streamID, uint32(http2.ErrCodeCancel)))
	}
	// A viewer that cancels one screen gets the next one, but no stream beyond the limit.
	for range maxStreamsPerConnection + 1 {
		c.sendRequest()
	}
	assert.EqualValues(t, http2.ErrCodeRefusedStream, binary.BigEndian.Uint32(c.receiveFrame(frameReset)))
	assert.LessOrEqual(t, len(requests), maxStreamsPerConnection)
	close(release)
	for range maxStreamsPerConnection {
		require.Equal(t, "x", string(c.receiveFrame(frameData)))
	}
	require.Len(t, requests, 2*maxStreamsPerConnection)
}

func TestUnreadControlFramesCloseTheConnection(t *testing.T) {
	t.Parallel()
	c := startDiscardingServer(t).connect(t)
	require.NoError(t, c.SetWriteDeadline(time.Now().Add(30*time.Second)))
	pings := bytes.Repeat(formatFrame(framePing, 0, 0, make([]byte, 8)...), 1000)
	for err := error(nil); err == nil; {
		_, err = c.Write(pings)
	}
	c.server.waitForClosedConnections(t)
}

func TestSettingsChangeTheWindowOfAnOpenStream(t *testing.T) {
	t.Parallel()
	c := startTLSServerWithHandler(t, bodyHandler{body: []byte("abcdef")}).connect(t)
	c.send(formatSetting(http2.SettingInitialWindowSize, 0))
	c.sendRequest()
	c.receiveFrame(frameHeaders)
	c.send(formatSetting(http2.SettingInitialWindowSize, 2))
	require.Equal(t, "ab", string(c.receiveFrame(frameData)))
	c.send(slices.Concat(formatSetting(http2.SettingInitialWindowSize, 0), formatNumberFrame(frameWindowUpdate, c.streamID, 3)))
	require.Equal(t, "c", string(c.receiveFrame(frameData)))
	c.send(formatNumberFrame(frameWindowUpdate, c.streamID, 10))
	require.Equal(t, "def", string(c.receiveFrame(frameData)))
}

func TestSmallResponseIsOneRecord(t *testing.T) {
	t.Parallel()
	c := startTLSServerWithHandler(t, bodyHandler{body: []byte("tile")}).connect(t)
	c.receiveFrame(frameWindowUpdate)
	c.synchronize()
	c.sendRequest()
	record := make([]byte, maxRecordBytes)
	count, err := c.Read(record)
	require.NoError(t, err)
	require.EqualValues(t, frameHeaders, record[3])
	require.True(t, bytes.HasSuffix(record[:count], formatFrame(frameData, flagEndStream, c.streamID, []byte("tile")...)))
}

func TestContinueFollowsTheFirstReadOfTheBody(t *testing.T) {
	t.Parallel()
	c := startDiscardingServer(t).connect(t)
	c.send(formatRequest(0, 1, "expect", "100-continue"))
	fields, err := hpack.NewDecoder(initialHeaderTableBytes, nil).DecodeFull(c.receiveFrame(frameHeaders))
	require.NoError(t, err)
	require.Equal(t, []hpack.HeaderField{{Name: ":status", Value: "100"}}, fields)
}

// echoHandler returns the request body in chunks, which it overwrites when it frees them.
type echoHandler struct {
	content, chunk []byte
	offset         int
}

func (h *echoHandler) HandleRequest(request *Request) Response {
	h.offset = 0
	h.content, _ = io.ReadAll(request.Body)
	chunk, _ := h.GetNextChunk()
	headers := sigv4.Fields{{Name: "Digest", Value: fmt.Sprintf("%x", sha256.Sum256(h.content))}, {Name: "Invalid", Value: "a\nb"}}
	return Response{Status: http.StatusOK, Headers: headers, ContentLength: int64(len(h.content)), Chunk: chunk}
}

func (h *echoHandler) GetNextChunk() ([]byte, error) {
	h.Release()
	h.chunk = bytes.Clone(h.content[h.offset:min(h.offset+300_000, len(h.content))])
	h.offset += len(h.chunk)
	return h.chunk, nil
}

func (h *echoHandler) ReleaseBuffer(unsent []byte) bool {
	h.offset -= len(unsent)
	h.Release()
	return true
}

func (h *echoHandler) Release() { clear(h.chunk) }

func TestConcurrentTransfersArriveIntactBesideCanceledAndSlowOnes(t *testing.T) {
	t.Parallel()
	s := startTLSServerWithOptions(t, Options{NewHandler: func() Handler { return new(echoHandler) }, TransferTimeout: time.Minute, MaxConnections: 1000})
	for _, usesHTTP2 := range []bool{true, false} {
		client := &http.Transport{
			TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, ForceAttemptHTTP2: usesHTTP2,
			HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 100_000, MaxDecoderHeaderTableSize: 100},
		}
		var group errgroup.Group
		group.SetLimit(40)
		for seed := range 200 {
			group.Go(func() error {
				source := rand.NewChaCha8([32]byte{byte(seed)})
				content := make([]byte, rand.New(source).IntN(2<<(seed%21)))
				_, _ = source.Read(content)
				request, _ := http.NewRequestWithContext(t.Context(), http.MethodPut, "https://"+s.address+"/"+strconv.Itoa(seed), bytes.NewReader(content))
				response, err := client.RoundTrip(request)
				if err != nil {
					return err
				}
				defer response.Body.Close()
				assert.Equal(t, fmt.Sprintf("%x", sha256.Sum256(content)), response.Header.Get("Digest"))
				if seed%5 == 0 {
					return nil
				}
				time.Sleep(time.Duration(seed%3) * releaseDelay)
				received, err := io.ReadAll(response.Body)
				assert.True(t, bytes.Equal(content, received), "seed %d", seed)
				return err
			})
		}
		require.NoError(t, group.Wait())
		client.CloseIdleConnections()
	}
}

// FuzzHTTP2Frames requires that no input makes a connection panic or outlive its client.
func FuzzHTTP2Frames(f *testing.F) {
	f.Add(slices.Concat(formatRequest(0, 1, "content-length", "2", "expect", "100-continue"), formatFrame(frameData, flagEndStream|8, 1, 1, 'a', 'b', 0)))
	f.Add(slices.Concat(formatSetting(http2.SettingInitialWindowSize, 1), formatRequest(flagEndStream, 3), formatNumberFrame(frameWindowUpdate, 3, 2)))
	f.Add(slices.Concat(formatRequest(0, 1), formatFrame(frameHeaders, flagsEndStreamAndHeaders, 1), formatNumberFrame(frameReset, 1, 8)))
	f.Fuzz(func(t *testing.T, frames []byte) {
		c := startDiscardingServer(t).connect(t)
		_, _ = c.Write(frames) // The server may have closed the connection.
		_ = c.CloseWrite()
		require.NoError(t, c.SetReadDeadline(time.Now().Add(30*time.Second)))
		_, _ = io.Copy(io.Discard, c)
		c.server.waitForClosedConnections(t)
	})
}
