package archive

import (
	"context"
	"errors"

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
