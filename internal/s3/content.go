package s3

import (
	"bytes"
	"cmp"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"hash"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"

	"plenum/internal/catalog"
	"plenum/internal/checksum"
	"plenum/internal/s3/admission"
	"plenum/internal/sigv4"
	"plenum/internal/usage"
)

// content is a request body that verifies itself: its length, signatures, payload
// hash, Content-MD5 and checksum. It withholds the last bytes of a body that
// fails a check, so even a reader that stops at the declared size sees the error.
type content struct {
	source io.Reader
	// chunks is source if the body is aws-chunked, and otherwise nil.
	chunks               *sigv4.ChunkReader
	size, remainingBytes int64
	err                  error
	usage                *usage.Counters
	// upload reads from the verifier.
	upload admission.Upload

	// payloadHash and checksumHash may be nil.
	md5Hash, payloadHash, checksumHash hash.Hash
	// An expected value is nil if the client sent none.
	expectedMD5, expectedPayloadHash, expectedChecksum []byte
	hasTrailer                                         bool

	md5      [md5.Size]byte
	checksum catalog.Checksum
}

// getContentSize returns the length of the body after aws-chunked decoding.
func (x *exchange) getContentSize() (int64, error) {
	header := "content-length"
	if x.authorization.IsChunked() {
		header = "x-amz-decoded-content-length"
	}
	text, found := x.Headers.Lookup(header)
	if !found {
		return 0, codeMissingContentLength.newError("the %s header is required", header)
	}
	size, err := strconv.ParseUint(text, 10, 63)
	if err != nil {
		return 0, codeInvalidArgument.newError("%s is %q, expected a number of bytes", header, text)
	}
	return int64(size), nil
}

// declaresChunkFraming reports whether the headers say that a body of size bytes is not the content itself.
func (x *exchange) declaresChunkFraming(size int64) bool {
	if decodedLength, found := x.Headers.Lookup("x-amz-decoded-content-length"); found {
		return decodedLength != strconv.FormatInt(size, 10)
	}
	return size > 0 && slices.ContainsFunc(x.Headers, func(header sigv4.Field) bool {
		return header.Name == "content-encoding" && slices.ContainsFunc(strings.Split(header.Value, ","), isChunkedEncoding)
	})
}

// openContent reads no byte of the body yet, so it sends no 100 Continue.
func (x *exchange) openContent(maxBytes int64, tooLarge errorCode) (*content, error) {
	size, err := x.getContentSize()
	if err != nil {
		return nil, err
	}
	if size > maxBytes {
		return nil, tooLarge.newError("the body has %d bytes, and the limit is %d", size, maxBytes)
	}
	c := &content{source: x.request.Body, size: size, remainingBytes: size, md5Hash: md5.New(), usage: x.getUsage()}
	x.admitContent(c)
	switch mode := x.authorization.PayloadHash; {
	case x.authorization.IsChunked():
		if c.chunks, err = x.authorization.NewChunkReader(c.source); err != nil {
			return nil, err
		}
		c.source = c.chunks
	case x.Headers.Has("x-amz-trailer"):
		return nil, codeInvalidRequest.newError("x-amz-trailer requires a streaming value of x-amz-content-sha256")
	case x.declaresChunkFraming(size):
		return nil, codeInvalidRequest.newError("an aws-chunked body requires a streaming value of x-amz-content-sha256")
	case mode != sigv4.UnsignedPayload:
		if c.expectedPayloadHash, err = hex.DecodeString(mode); err != nil || len(c.expectedPayloadHash) != sha256.Size {
			return nil, codeInvalidArgument.newError("x-amz-content-sha256 is %q, expected a SHA-256 or a payload mode", mode)
		}
		c.payloadHash = sha256.New()
	}
	if text, found := x.Headers.Lookup("content-md5"); found {
		if c.expectedMD5, err = base64.StdEncoding.DecodeString(text); err != nil || len(c.expectedMD5) != md5.Size {
			return nil, codeInvalidDigest.newError("Content-MD5 is %q, expected the base64 form of %d bytes", text, md5.Size)
		}
	}
	return c, nil
}

// openCheckedContent is openContent for the operations whose checksum headers
// describe the body, which is all but CompleteMultipartUpload.
func (x *exchange) openCheckedContent(maxBytes int64, tooLarge errorCode) (*content, error) {
	c, err := x.openContent(maxBytes, tooLarge)
	if err != nil {
		return nil, err
	}
	declared, err := x.getHeaderChecksum()
	if err != nil {
		return nil, err
	}
	if trailer := x.Headers.Get("x-amz-trailer"); trailer != "" {
		if declared.Algorithm != checksum.None {
			return nil, codeInvalidRequest.newError("the request has a checksum both in a header and in x-amz-trailer")
		}
		if declared.Algorithm = getHeaderAlgorithm(strings.ToLower(trailer)); declared.Algorithm == checksum.None {
			return nil, codeNotImplemented.newError("the trailer %q is not implemented", trailer)
		}
		c.hasTrailer = true
	}
	header := "x-amz-sdk-checksum-algorithm"
	if !x.Headers.Has(header) {
		header = "x-amz-checksum-algorithm"
	}
	named, err := x.getNamedAlgorithm(header)
	if err != nil {
		return nil, err
	}
	// The S3 API ignores the named algorithm if the request has a checksum.
	c.expectedChecksum = declared.Value
	return c, c.requireAlgorithm(cmp.Or(declared.Algorithm, named))
}

// requireAlgorithm makes c compute that checksum. It must precede Read.
func (c *content) requireAlgorithm(algorithm checksum.Algorithm) error {
	switch current := c.checksum.Algorithm; {
	case current == checksum.None:
		c.checksum.Algorithm, c.checksumHash = algorithm, algorithm.NewHash()
	case algorithm != checksum.None && algorithm != current:
		return codeInvalidRequest.newError("the request has a %v checksum, but the upload uses %v", current, algorithm)
	}
	return nil
}

// openUpload opens the body of an object or a part. The catalog reads it only once
// it has authorized the caller, so the first Read reserves its memory.
func (x *exchange) openUpload() (*content, error) {
	return x.openCheckedContent(maxUploadBytes, codeEntityTooLarge)
}

// readBody returns the verified body of a request that is not an upload.
func (x *exchange) readBody(action catalog.Action, maxBytes int64) ([]byte, error) {
	c, err := x.openCheckedContent(maxBytes, codeMessageTooLong)
	if err != nil {
		return nil, err
	}
	return x.readDocument(c, action)
}

// readDocument authorizes action, and only then reserves memory for c and reads it.
func (x *exchange) readDocument(c *content, action catalog.Action) ([]byte, error) {
	err := x.catalog.Authorize(x.ctx, &x.caller, x.bucket, x.key, action)
	if err != nil && (x.operation != operationCreateBucket || !errors.Is(err, catalog.ErrNoSuchBucket)) {
		return nil, err
	}
	document, err := io.ReadAll(c)
	if err != nil {
		return nil, err
	}
	// The client's speed does not decide how long the memory for decoding is held.
	return document, x.reservation.Reserve(x.ctx, classWrite, xmlExpansion*c.size)
}

// GetSize implements catalog.Content.
func (c *content) GetSize() int64 { return c.size }

// GetDigests implements catalog.Content.
func (c *content) GetDigests() ([md5.Size]byte, catalog.Checksum) { return c.md5, c.checksum }

// Read implements catalog.Content.
func (c *content) Read(buffer []byte) (int, error) { return c.upload.Read(buffer) }

// verifier reads a content from its client.
type verifier content

func (v *verifier) Read(buffer []byte) (count int, err error) {
	c := (*content)(v)
	if c.err != nil {
		return 0, c.err
	}
	if c.remainingBytes > 0 {
		count, err = c.source.Read(buffer[:min(int64(len(buffer)), c.remainingBytes)])
		c.remainingBytes -= int64(count)
		c.usage.ReceivedBytes.Add(int64(count))
		for _, digest := range [...]hash.Hash{c.md5Hash, c.payloadHash, c.checksumHash} {
			if digest != nil {
				digest.Write(buffer[:count])
			}
		}
	}
	if c.remainingBytes == 0 && (err == nil || errors.Is(err, io.EOF)) {
		if err = c.verifyContent(); err == nil {
			c.err = io.EOF
			return count, io.EOF
		}
	}
	if err != nil {
		c.err = c.convertReadError(err)
		return 0, c.err
	}
	return count, nil
}

func (c *content) convertReadError(err error) error {
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return codeRequestTimeout.newError("the body arrived too slowly: %d of %d bytes", c.size-c.remainingBytes, c.size)
	}
	if converted, isKnown := convertError(err); isKnown {
		return &converted
	}
	return codeIncompleteBody.newError("the body is incomplete after %d of %d bytes: %v", c.size-c.remainingBytes, c.size, err)
}

func (c *content) verifyContent() error {
	if c.chunks != nil {
		if err := c.readTrailer(); err != nil {
			return err
		}
	}
	if c.payloadHash != nil && !bytes.Equal(c.payloadHash.Sum(nil), c.expectedPayloadHash) {
		return codePayloadHashMismatch.newError("the SHA-256 of the body differs from x-amz-content-sha256")
	}
	c.md5Hash.Sum(c.md5[:0])
	if c.expectedMD5 != nil && !bytes.Equal(c.md5[:], c.expectedMD5) {
		return codeBadDigest.newError("the MD5 of the body differs from Content-MD5")
	}
	if c.checksumHash != nil {
		c.checksum.Value = c.checksumHash.Sum(nil)
	}
	if c.expectedChecksum != nil && !bytes.Equal(c.checksum.Value, c.expectedChecksum) {
		return codeBadDigest.newError("the %v of the body differs from the checksum in the request", c.checksum.Algorithm)
	}
	return nil
}

// readTrailer reads what follows the declared size of an aws-chunked body.
func (c *content) readTrailer() error {
	if _, err := io.ReadFull(c.chunks, make([]byte, 1)); err == nil {
		return codeIncompleteBody.newError("the body is longer than x-amz-decoded-content-length, %d bytes", c.size)
	} else if !errors.Is(err, io.EOF) {
		return err
	}
	trailers := c.chunks.GetTrailers()
	if !c.hasTrailer && len(trailers) == 0 {
		return nil
	}
	if !c.hasTrailer || len(trailers) != 1 || trailers[0].Name != checksumHeaders[c.checksum.Algorithm] {
		return codeMalformedTrailer.newError("the trailer must have exactly the checksum that x-amz-trailer names")
	}
	expected, err := parseChecksum(c.checksum.Algorithm, trailers[0].Value)
	c.expectedChecksum = expected.Value
	return err
}
