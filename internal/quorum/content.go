package quorum

import (
	"context"
	"io"

	"plenum/internal/content"
	"plenum/internal/record"
)

// Body streams a range of one version's content.
type Body = content.Body

// MaxTileRangeBytes separates a viewer's read of one tile in a large file from a download of that file in parts.
const MaxTileRangeBytes = content.MaxTileRangeBytes

// IsUnchunked reports whether a Body of value is expected to hold its whole range in memory instead of one chunk.
func (c *Coordinator) IsUnchunked(value *Value) bool { return c.content.IsUnchunked(&value.Handle) }

// OpenBody returns the range of value's content with its first chunk loaded. The caller must Close it, and must not
// change value until then.
func (c *Coordinator) OpenBody(ctx context.Context, value *Value, offset, length int64) (*Body, error) {
	return c.content.OpenBody(ctx, &value.Handle, offset, length)
}

// UploadBlob stores source as a new blob on a majority. A record must refer to
// the blob soon, or it is deleted. An error from source is returned wrapped.
func (c *Coordinator) UploadBlob(ctx context.Context, source io.Reader) (record.Blob, error) {
	var id record.BlobID
	c.readRandom(id[:])
	return content.UploadBlob(ctx, c.content, c.space, id, source)
}
