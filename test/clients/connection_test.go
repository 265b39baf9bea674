package clients_test

import (
	"bufio"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"plenum/test/harness"
)

// connection is a raw HTTP/1.1 connection to node 0.
type connection struct {
	net.Conn
	t      *testing.T
	reader *bufio.Reader
}

func (d *deployment) openConnection(t *testing.T) *connection {
	socket := d.dialNode(t, d.Nodes[0])
	return &connection{socket, t, bufio.NewReader(socket)}
}

func (c *connection) formatRequest(method, target string, headers ...string) string {
	return fmt.Sprintf("%s %s HTTP/1.1\r\n%s\r\n\r\n", method, target, strings.Join(append(headers, "Host: "+c.RemoteAddr().String()), "\r\n"))
}

// send ignores errors, because the server may answer and close before it has read everything.
func (c *connection) send(text string) { _, _ = io.WriteString(c, text) }

func (c *connection) closeWrite() {
	require.NoError(c.t, c.Conn.(interface{ CloseWrite() error }).CloseWrite())
}

type rawResponse struct {
	body           string
	header         http.Header
	announcesClose bool
}

func (c *connection) requireResponse(method string, expectedStatus int) rawResponse {
	c.t.Helper()
	response, err := http.ReadResponse(c.reader, &http.Request{Method: method})
	require.NoError(c.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	require.Equal(c.t, expectedStatus, response.StatusCode, "%.500s", body)
	return rawResponse{string(body), response.Header, response.Close}
}

func (c *connection) requireUsable() {
	c.t.Helper()
	c.send(c.formatRequest("GET", "/-/live"))
	c.requireResponse("GET", 200)
}

// readUntilClosed returns what the server sends before it closes the connection.
func (c *connection) readUntilClosed() string {
	c.t.Helper()
	remainder, err := io.ReadAll(c.reader)
	require.NotErrorIs(c.t, err, os.ErrDeadlineExceeded)
	return string(remainder)
}

// requireSynchronized checks that the connection either closes as response announced, or serves the next request.
func (c *connection) requireSynchronized(response rawResponse) {
	c.t.Helper()
	if response.announcesClose {
		require.Empty(c.t, c.readUntilClosed())
	} else {
		c.requireUsable()
	}
}

func formatContentLength(length int) string { return fmt.Sprint("Content-Length: ", length) }

// rawBucket makes presigned request targets for node 0, and verifies through another node.
type rawBucket struct {
	harness.Bucket
	*deployment
}

func (b rawBucket) presignTarget(t *testing.T, method, key string) string {
	return presignTarget(t, b.Nodes[0].OpenBucket(b.Name), method, key)
}

// presignTarget returns the path and query of a presigned URL for the endpoint of b.
func presignTarget(t *testing.T, b harness.Bucket, method, key string) string {
	presigner, ctx := s3.NewPresignClient(b.Client), t.Context()
	request, err := presigner.PresignGetObject(ctx, &s3.GetObjectInput{Bucket: &b.Name, Key: &key})
	switch method {
	case "HEAD":
		request, err = presigner.PresignHeadObject(ctx, &s3.HeadObjectInput{Bucket: &b.Name, Key: &key})
	case "PUT":
		request, err = presigner.PresignPutObject(ctx, &s3.PutObjectInput{Bucket: &b.Name, Key: &key})
	case "DELETE":
		request, err = presigner.PresignDeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &b.Name, Key: &key})
	}
	require.NoError(t, err)
	return strings.TrimPrefix(request.URL, *b.Options().BaseEndpoint)
}

// formatSigned returns the head of a presigned request for key.
func (b rawBucket) formatSigned(c *connection, method, key string, headers ...string) string {
	return c.formatRequest(method, b.presignTarget(c.t, method, key), headers...)
}

func (b rawBucket) requireAbsent(t *testing.T, key string) {
	t.Helper()
	require.Equal(t, http.StatusNotFound, b.Get(t.Context(), key).Status)
}

func TestRawConnections(t *testing.T) {
	runForEachScheme(t, func(t *testing.T, d *deployment) {
		for name, check := range map[string]func(*testing.T, rawBucket){
			"unread-body": checkUnreadBody, "continue": checkContinue, "chunked": checkChunkedBody, "pipelining": checkPipelining,
			"head": checkHead, "truncated": checkTruncatedBody, "malformed": checkMalformedRequests, "slow": checkSlowConnections,
			"opaque": checkOpaqueBody,
		} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				check(t, rawBucket{d.createBucket(t, name), d})
			})
		}
	})
}

// checkUnreadBody sends bodies that consist of requests, which must get no responses.
func checkUnreadBody(t *testing.T, b rawBucket) {
	const embedded = "GET /embedded/key HTTP/1.1\r\nHost: h\r\n\r\n"
	for _, repeatCount := range []int{1, 500, 20_000} {
		body := strings.Repeat(embedded, repeatCount)
		for framing, payload := range map[string]string{
			formatContentLength(len(body)): body,
			"Transfer-Encoding: chunked":   fmt.Sprintf("%x\r\n%s\r\n0\r\n\r\n", len(body), body),
		} {
			for _, request := range []struct {
				method, target string
				status         int
			}{
				{"PUT", "/" + b.Name + "/anonymous", 403},
				{"PUT", b.presignTarget(t, "PUT", "key") + "&altered", 403},
				{"GET", b.presignTarget(t, "GET", "absent"), 404},
				{"HEAD", b.presignTarget(t, "HEAD", "absent"), 404},
				{"GET", "/-/live", 200},
			} {
				t.Run(fmt.Sprint(request.method, request.status, " ", repeatCount, " ", framing), func(t *testing.T) {
					c := b.openConnection(t)
					c.send(c.formatRequest(request.method, request.target, framing) + payload)
					c.requireSynchronized(c.requireResponse(request.method, request.status))
				})
			}
		}
	}
}

func checkContinue(t *testing.T, b rawBucket) {
	const expectHeader = "Expect: 100-continue"
	c := b.openConnection(t)
	for _, size := range []int{1, 100_000, 9 << 20} {
		content := generateContent(size, size)
		c.send(b.formatSigned(c, "PUT", "key", expectHeader, formatContentLength(size)))
		c.requireResponse("PUT", 100)
		c.send(string(content))
		c.requireResponse("PUT", 200)
		requireObject(t, b.Bucket, "key", content)
	}
	// A client need not wait for the interim response.
	c.send(b.formatSigned(c, "PUT", "key", expectHeader, formatContentLength(5)) + "early")
	c.requireResponse("PUT", 100)
	c.requireResponse("PUT", 200)
	requireObject(t, b.Bucket, "key", []byte("early"))

	// After a refusal the server cannot know whether the body follows, so it must close.
	c.send(c.formatRequest("PUT", "/"+b.Name+"/anonymous", expectHeader, formatContentLength(100)))
	require.True(t, c.requireResponse("PUT", 403).announcesClose)
	c = b.openConnection(t)
	c.send(b.formatSigned(c, "PUT", "key", expectHeader, formatContentLength(6<<30)))
	require.Contains(t, c.requireResponse("PUT", 400).body, "EntityTooLarge")
}

func checkChunkedBody(t *testing.T, b rawBucket) {
	const chunkedHeader = "Transfer-Encoding: chunked"
	c := b.openConnection(t)
	c.send(b.formatSigned(c, "PUT", "unknown-length", chunkedHeader) + "3\r\nabc\r\n0\r\n\r\n")
	c.requireSynchronized(c.requireResponse("PUT", 411))
	b.requireAbsent(t, "unknown-length")

	// The AWS clients' form over HTTPS: aws-chunked framing with a checksum, inside HTTP chunks.
	content := generateContent(1, 20_000)
	digest := base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(content)))
	var chunks string
	for piece := range slices.Chunk(fmt.Appendf(nil, "%x\r\n%s\r\n0\r\nx-amz-checksum-crc32:%s\r\n\r\n", len(content), content, digest), 997) {
		chunks += fmt.Sprintf("%x\r\n%s\r\n", len(piece), piece)
	}
	sendUpload := func(key, body string) *connection {
		const payloadMode = "STREAMING-UNSIGNED-PAYLOAD-TRAILER"
		request, err := http.NewRequest(http.MethodPut, b.Nodes[0].GetEndpoint()+"/"+b.Name+"/"+key, nil)
		require.NoError(t, err)
		request.Header.Set("x-amz-content-sha256", payloadMode)
		request.Header.Set("x-amz-decoded-content-length", fmt.Sprint(len(content)))
		request.Header.Set("x-amz-trailer", "x-amz-checksum-crc32")
		credentials, err := b.Options().Credentials.Retrieve(t.Context())
		require.NoError(t, err)
		require.NoError(t, v4.NewSigner().SignHTTP(t.Context(), credentials, request, payloadMode, "s3", "us-east-1", time.Now()))
		headers := []string{chunkedHeader}
		for name, values := range request.Header {
			headers = append(headers, name+": "+values[0])
		}
		c := b.openConnection(t)
		c.send(c.formatRequest("PUT", request.URL.Path, headers...) + body)
		return c
	}
	for key, body := range map[string]string{
		"plain": chunks + "0\r\n\r\n", "extension": chunks + "0;name=value\r\n\r\n", "http-trailer": chunks + "0\r\nX-Note: value\r\n\r\n",
	} {
		c := sendUpload(key, body)
		c.requireSynchronized(c.requireResponse("PUT", 200))
		requireObject(t, b.Bucket, key, content)
	}
	for key, body := range map[string]string{
		"truncated": chunks[:len(chunks)/2], "ended-early": "1\r\n4\r\n0\r\n\r\n",
		"invalid-size": "zz\r\n" + chunks, "overflowing-size": "ffffffffffffffffff\r\n" + chunks,
	} {
		c := sendUpload(key, body)
		c.closeWrite()
		c.requireResponse("PUT", 400)
		require.Empty(t, c.readUntilClosed(), key)
		b.requireAbsent(t, key)
	}
}

// checkOpaqueBody uses headers that an HTTP server library might act on.
func checkOpaqueBody(t *testing.T, b rawBucket) {
	c := b.openConnection(t)
	for _, header := range []string{
		"Content-Type: multipart/form-data; boundary=x", "Content-Type: application/x-www-form-urlencoded", "Content-Encoding: gzip",
	} {
		c.send(b.formatSigned(c, "PUT", "key", header, formatContentLength(3)) + "a=b")
		c.requireResponse("PUT", 200)
		c.send(b.formatSigned(c, "GET", "key", "Accept-Encoding: gzip"))
		response := c.requireResponse("GET", 200)
		name, value, _ := strings.Cut(header, ": ")
		require.Equal(t, []string{value}, response.header.Values(name))
		require.Equal(t, "a=b", response.body)
	}
}

func checkPipelining(t *testing.T, b rawBucket) {
	c := b.openConnection(t)
	var requests string
	var contents []string
	for index, size := range []int{0, 1, 4096, 8192, 8193, 40_000, 2 << 20, 5} {
		contents = append(contents, string(generateContent(index, size)))
		requests += b.formatSigned(c, "PUT", "key", formatContentLength(size)) + contents[index] + b.formatSigned(c, "HEAD", "key") +
			b.formatSigned(c, "GET", "key") + b.formatSigned(c, "DELETE", "key") + b.formatSigned(c, "GET", "key")
	}
	go c.send(requests)
	for _, content := range contents {
		c.requireResponse("PUT", 200)
		require.Equal(t, fmt.Sprint(len(content)), c.requireResponse("HEAD", 200).header.Get("Content-Length"))
		requireContent(t, "key", []byte(content), []byte(c.requireResponse("GET", 200).body))
		c.requireResponse("DELETE", 204)
		require.Empty(t, c.requireResponse("GET", 404).header.Get("ETag"))
	}
	// A complete request is answered although the next one has arrived only in part.
	next := b.formatSigned(c, "PUT", "key", formatContentLength(2))
	c.send(c.formatRequest("GET", "/-/live") + next + "a")
	c.requireResponse("GET", 200)
	c.send("b")
	c.requireResponse("PUT", 200)
	// An empty line after a body is ignored.
	c.send(next + "ab\r\n")
	c.requireResponse("PUT", 200)
	c.requireUsable()
}

// checkHead uses one connection, so a body after any response would corrupt the next.
func checkHead(t *testing.T, b rawBucket) {
	require.NoError(t, b.Put(t.Context(), "key", generateContent(1, 2<<20)))
	c := b.openConnection(t)
	c.send(b.formatSigned(c, "HEAD", "key"))
	etag := c.requireResponse("HEAD", 200).header.Get("ETag")
	for status, request := range map[int]string{
		206: b.formatSigned(c, "HEAD", "key", "Range: bytes=5-9"),
		304: b.formatSigned(c, "HEAD", "key", "If-None-Match: "+etag),
		403: c.formatRequest("HEAD", "/"+b.Name+"/key"),
		404: b.formatSigned(c, "HEAD", "absent"),
		412: b.formatSigned(c, "HEAD", "key", `If-Match: "other"`),
		416: b.formatSigned(c, "HEAD", "key", "Range: bytes=99999999-"),
	} {
		c.send(request)
		c.requireResponse("HEAD", status)
		c.requireUsable()
	}
	c.send(b.formatSigned(c, "GET", "key", "If-None-Match: "+etag))
	c.requireResponse("GET", 304)
	c.send(b.formatSigned(c, "GET", "key", "Connection: close"))
	require.True(t, c.requireResponse("GET", 200).announcesClose)
	require.Empty(t, c.readUntilClosed())
}

func checkTruncatedBody(t *testing.T, b rawBucket) {
	for _, size := range []int{2, 20_000, 3 << 20, 9 << 20} {
		c := b.openConnection(t)
		c.send(b.formatSigned(c, "PUT", "key", formatContentLength(size)) + string(generateContent(1, size-1)))
		c.closeWrite()
		require.NotContains(t, c.readUntilClosed(), "200 OK")
		b.requireAbsent(t, "key")
	}
}

func checkMalformedRequests(t *testing.T, b rawBucket) {
	c := b.openConnection(t)
	c.send(c.formatRequest("GET", "/-/live", "X-Padding: "+strings.Repeat("x", 15<<10)))
	c.requireResponse("GET", 200)
	for name, request := range map[string]string{
		"oversized header":    b.formatSigned(c, "PUT", "key", formatContentLength(0), "X-Padding: "+strings.Repeat("x", 64<<10)),
		"oversized target":    c.formatRequest("GET", "/"+strings.Repeat("x", 64<<10)),
		"conflicting lengths": b.formatSigned(c, "PUT", "key", formatContentLength(1), formatContentLength(2)) + "ab",
		"negative length":     b.formatSigned(c, "PUT", "key", formatContentLength(-1)),
		"unknown encoding":    b.formatSigned(c, "PUT", "key", "Transfer-Encoding: gzip", formatContentLength(2)) + "ab",
		"space before colon":  b.formatSigned(c, "PUT", "key", "Content-Length : 2") + "ab",
		"invalid escape":      c.formatRequest("GET", "/"+b.Name+"/%zz"),
		"not HTTP":            "text\r\n\r\n",
	} {
		t.Run(name, func(t *testing.T) {
			c := b.openConnection(t)
			c.send(request)
			c.closeWrite()
			require.Regexp(t, `^HTTP/1.1 (400|431|501) `, c.readUntilClosed())
			b.requireAbsent(t, "key")
		})
	}
}

// checkSlowConnections waits out the header and body timeouts of all its connections at once.
func checkSlowConnections(t *testing.T, b rawBucket) {
	idle, silent, stalledHeader, stalledBody, slow := b.openConnection(t), b.openConnection(t), b.openConnection(t), b.openConnection(t), b.openConnection(t)
	idle.send(b.formatSigned(idle, "PUT", "idle", formatContentLength(1)) + "a")
	idle.requireResponse("PUT", 200)
	stalledHeader.send("GET /-/live HTTP/1.1\r\nHo")
	stalledBody.send(b.formatSigned(stalledBody, "PUT", "stalled", formatContentLength(100_000)) + "a")

	// The upload lasts longer than either timeout, at 20 times the minimum rate.
	const pieceCount, pieceSize = 22, 64 << 10
	content := generateContent(1, pieceCount*pieceSize)
	slow.send(b.formatSigned(slow, "PUT", "slow", formatContentLength(len(content))))
	for index := range pieceCount {
		time.Sleep(time.Second)
		slow.send(string(content[index*pieceSize:][:pieceSize]))
	}
	slow.requireResponse("PUT", 200)
	requireObject(t, b.Bucket, "slow", content)

	require.NotContains(t, silent.readUntilClosed(), "200 OK")
	require.NotContains(t, stalledHeader.readUntilClosed(), "200 OK")
	require.Contains(t, stalledBody.readUntilClosed(), "RequestTimeout")
	b.requireAbsent(t, "stalled")
	idle.send(b.formatSigned(idle, "PUT", "idle", formatContentLength(1), "Expect: 100-continue"))
	idle.requireResponse("PUT", 100)
	idle.send("b")
	idle.requireResponse("PUT", 200)
}
