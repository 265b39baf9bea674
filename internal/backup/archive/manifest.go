package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"plenum/internal/catalog"
	"plenum/internal/wire"
)

// partBytes is the size of a manifest part before compression. A restore of one prefix reads only the parts that overlap it.
const partBytes = 2 << 20

// ListManifests returns the numbers of the checkpoints that have a manifest, ascending.
func (a *Archive) ListManifests(ctx context.Context) ([]uint64, error) {
	return a.listNumbers(ctx, manifestDirectory, 0)
}

// ReadManifest fails with ErrDamaged also if the manifest belongs to another segment than the one in the log,
// as after the end of the log was lost and written anew.
func (a *Archive) ReadManifest(ctx context.Context, number uint64) (*Manifest, error) {
	manifest, name := new(Manifest), getNumberedName(manifestDirectory, number)
	if err := a.readEnvelope(ctx, name, &manifest.Header, manifest); err != nil {
		return nil, err
	}
	switch header, err := a.ReadHeader(ctx, number); {
	case err != nil && !errors.Is(err, ErrDamaged):
		return nil, err
	case err == nil && header.ID != manifest.Header.ID:
		return nil, damageError{description: name + " does not belong to the log"}
	}
	return manifest, nil
}

// ManifestWriter writes the manifest of one checkpoint. The manifest exists only after Finish.
type ManifestWriter struct {
	archive  *Archive
	manifest Manifest
	// part has the entries that are not written yet, which take partSize bytes.
	part      Segment
	partSize  int
	liveBytes map[PackID]int64
}

// NewManifestWriter returns the writer for checkpoint.
func (a *Archive) NewManifestWriter(checkpoint Header) *ManifestWriter {
	return &ManifestWriter{archive: a, manifest: Manifest{Header: checkpoint}, liveBytes: map[PackID]int64{}}
}

// AddEntry must be called in key order.
func (w *ManifestWriter) AddEntry(ctx context.Context, entry *Entry) error {
	for _, extent := range entry.Extents {
		w.liveBytes[extent.Pack] += extent.Length
	}
	w.part.Entries = append(w.part.Entries, *entry)
	if w.partSize += wire.MeasureEncoding(entry); w.partSize < partBytes {
		return nil
	}
	return w.writePart(ctx)
}

func (w *ManifestWriter) writePart(ctx context.Context) error {
	entries := w.part.Entries
	if len(entries) == 0 {
		return nil
	}
	part := ManifestPart{Random: NewID(), FirstKey: entries[0].Key, LastKey: entries[len(entries)-1].Key}
	err := w.archive.createEnvelope(ctx, part.getName(w.manifest.Header.Number), &w.manifest.Header, &w.part)
	w.manifest.Parts, w.part.Entries, w.partSize = append(w.manifest.Parts, part), entries[:0], 0
	return err
}

// Finish makes the manifest visible.
func (w *ManifestWriter) Finish(ctx context.Context) error {
	if err := w.writePart(ctx); err != nil {
		return err
	}
	for id, liveBytes := range w.liveBytes {
		w.manifest.Packs = append(w.manifest.Packs, PackUsage{id, liveBytes})
	}
	return w.archive.createEnvelope(ctx, getNumberedName(manifestDirectory, w.manifest.Header.Number), &w.manifest.Header, &w.manifest)
}

// Visitor receives the entries of a replay.
type Visitor struct {
	// NeedsRange, unless nil, selects the manifest parts to read, by their first and last key.
	NeedsRange func(firstKey, lastKey string) bool
	// Apply gets the entries in the order in which they take effect.
	Apply func(entries []Entry) error
	// ReportLoss gets the error of a manifest part that is lost. The replay goes on without its entries if that returns nil.
	ReportLoss func(error) error
}

// ReadManifestEntries passes the entries of manifest to visitor.
func (a *Archive) ReadManifestEntries(ctx context.Context, manifest *Manifest, visitor Visitor) error {
	parts := slices.DeleteFunc(slices.Clone(manifest.Parts), func(part ManifestPart) bool {
		return visitor.NeedsRange != nil && !visitor.NeedsRange(part.FirstKey, part.LastKey)
	})
	readPart := func(ctx context.Context, index int) ([]Entry, error) {
		var content Segment
		part := &parts[index]
		err := a.readEnvelope(ctx, part.getName(manifest.Header.Number), &content.Header, &content)
		if errors.Is(err, ErrDamaged) {
			firstKind, firstName := catalog.DescribeRecordKey(part.FirstKey)
			lastKind, lastName := catalog.DescribeRecordKey(part.LastKey)
			err = fmt.Errorf("%w; the manifest of %s lacks everything from %s %q to %s %q",
				err, FormatTime(manifest.Header.Time), firstKind, firstName, lastKind, lastName)
		}
		return content.Entries, err
	}
	return loadInOrder(ctx, len(parts), readPart, func(entries []Entry, err error) error {
		if errors.Is(err, ErrDamaged) {
			return visitor.ReportLoss(err)
		} else if err != nil {
			return err
		}
		return visitor.Apply(entries)
	})
}

// findBase returns the last intact manifest up to the segment last. An empty one stands for the start of the log.
func (c *Catalog) findBase(ctx context.Context, last uint64) (*Manifest, error) {
	for _, number := range slices.Backward(c.Manifests) {
		if number > last {
			continue
		}
		manifest, err := c.ReadManifest(ctx, number)
		if !errors.Is(err, ErrDamaged) {
			return manifest, err
		} else if c.Segments[0] > 1 && number == c.Manifests[0] {
			return nil, &GapError{Cause: err}
		}
		c.ReportRedundancyLoss(err)
	}
	return new(Manifest), nil
}

// Replay passes to visitor the entries that lead to the state after the segment last.
func (c *Catalog) Replay(ctx context.Context, last uint64, visitor Visitor) error {
	base, err := c.findBase(ctx, last)
	if err != nil {
		return err
	} else if err := c.ReadManifestEntries(ctx, base, visitor); err != nil {
		return err
	}
	return c.ReadSegments(ctx, base.Header, last, func(segment *Segment) error { return visitor.Apply(segment.Entries) })
}
