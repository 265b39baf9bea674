package catalog

import (
	"bufio"
	"context"
	"crypto/md5"
	"fmt"
	"hash"
	"io"
	"time"

	"plenum/internal/checksum"
	"plenum/internal/quorum"
	"plenum/internal/record"
)

const (
	// A body declared larger than maxUnprovenSize gets its buffer only after
	// proofSize bytes have arrived.
	maxUnprovenSize = 256 << 10
	proofSize       = 4 << 10
	// bufferTimeout bounds the wait for room in Options.BufferBytes.
	bufferTimeout = time.Second
)

// bufferBody reads all of content, which has size bytes, into memory. After a
// success the caller must pass the body to releaseBody.
func (c *Catalog) bufferBody(ctx context.Context, content io.Reader, size int64) ([]byte, error) {
	if size > maxUnprovenSize {
		buffered := bufio.NewReaderSize(content, proofSize)
		if received, err := buffered.Peek(proofSize); err != nil {
			return nil, checkContentEnd(err, int64(len(received)), size)
		}
		content = buffered
	}
	if !c.buffers.TryAcquire(size) {
		waitContext, cancel := context.WithTimeout(ctx, bufferTimeout)
		defer cancel()
		if c.buffers.Acquire(waitContext, size) != nil {
			return nil, fmt.Errorf("%w: bodies in progress fill the %d bytes of buffer space", quorum.ErrOverloaded, c.options.BufferBytes)
		}
	}
	body := make([]byte, size)
	if err := readToEOF(content, body); err != nil {
		c.releaseBody(body)
		return nil, err
	}
	return body, nil
}

func (c *Catalog) releaseBody(body []byte) { c.buffers.Release(int64(len(body))) }

// readToEOF fills body and requires io.EOF after it. io.ReadFull would drop an
// error that comes with the last byte, such as a checksum mismatch.
func readToEOF(content io.Reader, body []byte) error {
	var received int
	var err error
	for err == nil && received <= len(body) {
		target := body[received:]
		if len(target) == 0 {
			target = make([]byte, 1)
		}
		var count int
		count, err = content.Read(target)
		received += count
	}
	return checkContentEnd(err, int64(received), int64(len(body)))
}

// checkContentEnd judges content that gave received bytes and then readError.
func checkContentEnd(readError error, received, declared int64) error {
	if readError != nil && readError != io.EOF { //nolint:errorlint // A wrapped io.EOF is a failure.
		return fmt.Errorf("read the content: %w", readError)
	}
	if received != declared {
		return fmt.Errorf("%w: received %d bytes of content, but its declared size is %d", ErrInvalidRequest, received, declared)
	}
	return nil
}

// uploadContent stores content, which has size bytes, as a blob.
func (c *Catalog) uploadContent(ctx context.Context, content io.Reader, size int64) ([]record.Blob, error) {
	blob, err := c.coordinator.UploadBlob(ctx, content)
	if err != nil {
		return nil, err
	}
	return []record.Blob{blob}, checkContentEnd(nil, blob.Size, size)
}

// getContentDigests refuses a checksum that could not be decoded once stored.
func getContentDigests(content Content) ([16]byte, Checksum, error) {
	digest, sum := content.GetDigests()
	if len(sum.Value) != sum.Algorithm.GetSize() {
		return digest, sum, fmt.Errorf("%w: a %q checksum has %d bytes, not %d", ErrInvalidRequest, sum.Algorithm, sum.Algorithm.GetSize(), len(sum.Value))
	}
	return digest, sum, nil
}

// digester computes the digests of bytes that are copied within the cluster.
type digester struct {
	algorithm     checksum.Algorithm
	md5, checksum hash.Hash
}

func newDigester(algorithm checksum.Algorithm) *digester {
	return &digester{algorithm: algorithm, md5: md5.New(), checksum: algorithm.NewHash()}
}

func (d *digester) Write(data []byte) (int, error) {
	if d.checksum != nil {
		d.checksum.Write(data)
	}
	return d.md5.Write(data)
}

func (d *digester) getDigests() (digest [16]byte, sum Checksum) {
	if d.checksum != nil {
		sum = Checksum{Algorithm: d.algorithm, Value: d.checksum.Sum(nil)}
	}
	return [16]byte(d.md5.Sum(nil)), sum
}
