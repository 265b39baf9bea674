package sigv4

import (
	"bufio"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"strconv"
	"strings"
)

const (
	chunkAlgorithm   = Algorithm + "-PAYLOAD"
	maxLineBytes     = 512
	maxTrailerLines  = 8
	trailerSignature = "x-amz-trailer-signature"
)

// ChunkReader decodes an aws-chunked body in constant memory. It returns a
// chunk's bytes before it has verified that chunk's signature, so the caller
// must discard all of them unless Read ends with io.EOF.
type ChunkReader struct {
	source        *bufio.Reader
	authorization *Authorization
	// digest is nil if the chunks are unsigned.
	digest                       hash.Hash
	previousSignature, signature string
	remainingBytes               int64
	isStarted                    bool
	trailers                     Fields
	err                          error
}

// IsChunked reports whether the payload mode uses aws-chunked framing.
func (a *Authorization) IsChunked() bool {
	return a.PayloadHash == StreamingSigned || a.PayloadHash == StreamingSignedTrailer || a.PayloadHash == StreamingUnsignedTrailer
}

// NewChunkReader returns the decoder for a request whose payload IsChunked.
// Signed chunks require an Authorization that Verify has accepted.
func (a *Authorization) NewChunkReader(body io.Reader) (*ChunkReader, error) {
	reader := &ChunkReader{source: bufio.NewReaderSize(body, maxLineBytes), authorization: a, previousSignature: a.signature}
	if a.PayloadHash != StreamingUnsignedTrailer {
		if a.key == nil {
			return nil, fmt.Errorf("%w: %s requires a Version 4 signature", ErrUnsupported, a.PayloadHash)
		}
		reader.digest = sha256.New()
	}
	return reader, nil
}

// GetTrailers returns the trailing headers, with lower-case names, after io.EOF.
func (r *ChunkReader) GetTrailers() Fields { return r.trailers }

// Read returns io.ErrUnexpectedEOF if the body is truncated.
func (r *ChunkReader) Read(buffer []byte) (int, error) {
	if r.err == nil && r.remainingBytes == 0 {
		r.err = r.advanceChunk()
	}
	if r.err != nil {
		return 0, r.err
	}
	count, err := r.source.Read(buffer[:min(int64(len(buffer)), r.remainingBytes)])
	r.remainingBytes -= int64(count)
	if r.digest != nil {
		r.digest.Write(buffer[:count])
	}
	r.err = convertEOF(err)
	return count, r.err
}

// advanceChunk verifies the chunk just read and parses the next one's header.
func (r *ChunkReader) advanceChunk() error {
	if r.isStarted {
		line, err := r.readLine()
		if err != nil {
			return convertEOF(err)
		}
		if line != "" {
			return fmt.Errorf("%w: a chunk is longer than its declared size", ErrMalformedChunk)
		}
		if err := r.verifyChunk(); err != nil {
			return err
		}
	}
	r.isStarted = true
	line, err := r.readLine()
	if err != nil {
		return convertEOF(err)
	}
	sizeText, signature, _ := strings.Cut(line, ";chunk-signature=")
	size, err := strconv.ParseUint(sizeText, 16, 63)
	if err != nil {
		return fmt.Errorf("%w: invalid chunk header %q", ErrMalformedChunk, line)
	}
	r.remainingBytes, r.signature = int64(size), signature
	if size > 0 {
		return nil
	}
	if err := r.verifyChunk(); err != nil {
		return err
	}
	return r.readTrailers()
}

func (r *ChunkReader) verifyChunk() error {
	return r.verifyDigest(chunkAlgorithm, r.previousSignature, EmptyPayloadHash)
}

// verifyDigest compares r.signature with the signature of the bytes in r.digest.
func (r *ChunkReader) verifyDigest(algorithm string, extraLines ...string) error {
	if r.digest == nil {
		return nil
	}
	a := r.authorization
	expected := a.key.signDigest(algorithm, a.timestamp, [sha256.Size]byte(r.digest.Sum(nil)), extraLines...)
	if !expected.isEqual(r.signature) {
		return fmt.Errorf("aws-chunked body: %w", ErrMismatch)
	}
	r.previousSignature = r.signature
	r.digest.Reset()
	return nil
}

// readTrailers reads to the end of the body and returns io.EOF if it is valid.
// Clients differ in where they send empty lines, so those are skipped.
func (r *ChunkReader) readTrailers() error {
	r.signature = ""
	for range maxTrailerLines {
		line, err := r.readLine()
		if errors.Is(err, io.EOF) {
			return r.verifyTrailers()
		}
		if err != nil {
			return err
		}
		name, value, found := strings.Cut(line, ":")
		name, value = strings.ToLower(name), strings.TrimSpace(value)
		switch {
		case line == "":
		case !found || r.authorization.PayloadHash == StreamingSigned:
			return fmt.Errorf("%w: unexpected line %q after the last chunk", ErrMalformedChunk, line)
		case name == trailerSignature:
			r.signature = value
		default:
			r.trailers = append(r.trailers, Field{name, value})
		}
	}
	return fmt.Errorf("%w: the trailer has %d or more lines", ErrMalformedChunk, maxTrailerLines)
}

func (r *ChunkReader) verifyTrailers() error {
	if r.authorization.PayloadHash == StreamingSignedTrailer {
		for _, trailer := range r.trailers {
			r.digest.Write([]byte(trailer.Name + ":" + trailer.Value + "\n"))
		}
		if err := r.verifyDigest(Algorithm+"-TRAILER", r.previousSignature); err != nil {
			return err
		}
	}
	return io.EOF
}

// readLine returns io.EOF only at the start of a line.
func (r *ChunkReader) readLine() (string, error) {
	line, err := r.source.ReadSlice('\n')
	switch {
	case errors.Is(err, bufio.ErrBufferFull):
		err = fmt.Errorf("%w: a line is longer than %d bytes", ErrMalformedChunk, maxLineBytes)
	case len(line) > 0:
		err = convertEOF(err)
	}
	return strings.TrimSuffix(strings.TrimSuffix(string(line), "\n"), "\r"), err
}

func convertEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}
