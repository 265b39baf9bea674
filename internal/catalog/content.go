package catalog

import (
	"context"
	"crypto/md5"
	"fmt"
	"hash"
	"io"

	"plenum/internal/checksum"
	"plenum/internal/record"
	"plenum/internal/recycle"
	"plenum/internal/replica"
)

// heldContent is the content of an object that is about to be written: a body or blobs.
type heldContent struct {
	body []byte
	// buffer, unless nil, holds body. Release it after the write.
	buffer *recycle.Shared
	blobs  []record.Blob
	// version is the Record.ContentVersion of the write.
	version record.Version
}

// readBody reads content of size bytes and requires io.EOF after them. io.ReadFull
// would drop an error that comes with the last byte, such as a checksum mismatch.
func readBody(content io.Reader, size int64) (held heldContent, err error) {
	// The first Read may wait for memory, so it precedes the allocation.
	probe := make([]byte, 1)
	received, err := content.Read(probe)
	if received == 0 && err != nil {
		return heldContent{body: []byte{}}, checkContentEnd(err, 0, size)
	}
	if size >= replica.MinRecycledSize {
		held.buffer = recycle.NewShared(int(size))
		held.body = held.buffer.GetBytes()
	} else {
		held.body = make([]byte, size)
	}
	body := held.body
	copy(body, probe[:received])
	for err == nil && received <= len(body) {
		target := body[received:]
		if len(target) == 0 {
			target = probe
		}
		var count int
		count, err = content.Read(target)
		received += count
	}
	return held, checkContentEnd(err, int64(received), size)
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
func (c *Catalog) uploadContent(
	ctx context.Context, caller *Caller, content io.Reader, size int64,
) ([]record.Blob, error) {
	blob, err := c.coordinator.UploadBlob(caller.labelContext(ctx), content)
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
