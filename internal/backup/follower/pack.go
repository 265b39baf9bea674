package follower

import (
	"context"
	"errors"
	"slices"

	"plenum/internal/backup/archive"
	"plenum/internal/backup/feed"
	"plenum/internal/record"
	"plenum/internal/recycle"
)

// blobExtentBytes is the size of the extents of an object above record.MaxBodySize.
const blobExtentBytes = 4 << 20

// piece is one extent to be copied: the body of change, or a range of one of its blobs.
type piece struct {
	change *change
	// blob is nil for a body. extentIndex is the position of the range in the object.
	blob        *feed.BlobRange
	extentIndex int
}

// pack is the plan of one pack.
type pack struct {
	*copier
	group  *group
	id     archive.PackID
	pieces []piece
	size   int64
	// content grows while the pack is filled.
	content []byte
}

// planContent adds the content of planned to the open pack, and to as many further ones as it needs.
func (c *copier) planContent(ctx context.Context, planned *change, blobs []record.Blob) {
	if len(blobs) == 0 {
		c.addPiece(ctx, piece{change: planned}, planned.entry.Size)
		return
	}
	var ranges []feed.BlobRange
	for _, blob := range blobs {
		for offset := int64(0); offset < blob.Size; offset += blobExtentBytes {
			ranges = append(ranges, feed.BlobRange{ID: blob.ID, Offset: offset, Length: min(blob.Size-offset, blobExtentBytes)})
		}
	}
	planned.entry.Extents = make([]archive.Extent, len(ranges))
	for index := 0; index < len(ranges) && ctx.Err() == nil; index++ {
		c.addPiece(ctx, piece{planned, &ranges[index], index}, ranges[index].Length)
	}
}

func (c *copier) addPiece(ctx context.Context, added piece, size int64) {
	if c.openPack != nil && c.openPack.size+size > c.options.PackBytes {
		c.closePack(ctx)
	}
	if c.openPack == nil {
		c.openPack = &pack{copier: c, group: c.openGroup, id: archive.PackID{Segment: c.firstSegment, Random: archive.NewID()}}
	}
	c.openPack.pieces, c.openPack.size = append(c.openPack.pieces, added), c.openPack.size+size
	c.openGroup.contentBytes += size
}

// closePack starts the copy of the open pack, once fewer than Options.Concurrency are in progress.
func (c *copier) closePack(ctx context.Context) {
	p := c.openPack
	if c.openPack = nil; p == nil || ctx.Err() != nil {
		return
	}
	p.group.packs.Add(1)
	c.packWriters.Go(func() error {
		defer p.group.packs.Done()
		c.checkError(p.copyContent(ctx))
		return nil
	})
}

func (p *pack) copyContent(ctx context.Context) (err error) {
	buffer := recycle.GetBuffer(int(p.size))
	p.content = (*buffer)[:0]
	for pieces := p.pieces; len(pieces) > 0; {
		count := 1
		if pieces[0].blob != nil {
			err = p.readBlobRange(ctx, pieces[0])
		} else {
			count, err = p.readBodies(ctx, pieces)
		}
		if err != nil {
			return err
		}
		pieces = pieces[count:]
	}
	if len(p.content) > 0 {
		if err := p.archive.WritePack(ctx, p.id, p.content); err != nil {
			return err
		}
	}
	p.copiedBytes.Add(int64(len(p.content)))
	recycle.PutBuffer(buffer)
	return nil
}

// readBodies copies the first of pieces, and returns how many.
func (p *pack) readBodies(ctx context.Context, pieces []piece) (count int, err error) {
	var contents []record.KeyVersion
	var size int64
	for _, next := range pieces[:min(len(pieces), feed.MaxKeys)] {
		entry := &next.change.entry
		if size += entry.Size; next.blob != nil || size > feed.MaxContentBytes && len(contents) > 0 {
			break
		}
		contents = append(contents, record.KeyVersion{Key: entry.Key, Version: entry.GetContentVersion()})
	}
	err = p.voters.callAny(ctx, func(client feed.Client) error {
		results, err := client.ReadBodies(ctx, contents)
		for count = 0; count < len(results) && err == nil; count++ {
			p.addBody(pieces[count].change, &results[count])
		}
		return err
	})
	return count, err
}

// addBody needs no lock, because a change with a body has no other piece.
func (p *pack) addBody(planned *change, result *feed.Result) {
	if replacement := result.Record; replacement != nil {
		replacement.Metadata = slices.Clone(replacement.Metadata)
		planned.entry = newEntry(replacement)
	}
	switch {
	case result.Failure != "":
		planned.failure = result.Failure
	case int64(len(result.Body)) != planned.entry.Size, int64(len(p.content)) > p.size+record.MaxBodySize:
		planned.failure = "the object was replaced during each attempt to copy it"
	case len(result.Body) > 0:
		planned.entry.Extents = []archive.Extent{archive.NewExtent(p.id, len(p.content), result.Body)}
		p.content = append(p.content, result.Body...)
	}
}

func (p *pack) readBlobRange(ctx context.Context, next piece) error {
	p.group.mutex.Lock()
	hasFailed := next.change.failure != ""
	p.group.mutex.Unlock()
	if hasFailed {
		return nil
	}
	offset := len(p.content)
	err := p.voters.callAny(ctx, func(client feed.Client) (err error) {
		p.content, err = client.AppendBlob(ctx, p.content, *next.blob)
		return err
	})
	if errors.Is(err, feed.ErrGone) {
		p.group.mutex.Lock()
		defer p.group.mutex.Unlock()
		next.change.failure = "the object is damaged, or was replaced during each attempt to copy it: " + err.Error()
		return nil
	}
	next.change.entry.Extents[next.extentIndex] = archive.NewExtent(p.id, offset, p.content[offset:])
	return err
}
