package archive

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"plenum/internal/catalog"
)

// Visitor receives the entries of a replay.
type Visitor struct {
	// NeedsRange, unless nil, selects the manifest parts to read, by their first and last key.
	NeedsRange func(firstKey, lastKey string) bool
	// Apply gets the entries in the order in which they take effect, and may change the slice.
	Apply func(entries []Entry) error
	// ReportLoss gets each manifest part that is lost. The replay goes on without its entries if that returns nil.
	ReportLoss func(*PartError) error
}

// PartError means that both copies of a manifest part are damaged.
type PartError struct {
	Manifest Header
	Part     ManifestPart
	Cause    error
}

func (e *PartError) Error() string {
	firstKind, firstName := catalog.DescribeRecordKey(e.Part.FirstKey)
	lastKind, lastName := catalog.DescribeRecordKey(e.Part.LastKey)
	return fmt.Sprintf("%v; the manifest of %s lacks everything from %s %q to %s %q",
		e.Cause, FormatTime(e.Manifest.Time), firstKind, firstName, lastKind, lastName)
}

func (e *PartError) Unwrap() error { return e.Cause }

// FailAtLoss is a Visitor.ReportLoss that ends the replay.
func FailAtLoss(loss *PartError) error { return loss }

// ReadManifestEntries passes the entries of manifest to visitor.
func (a *Archive) ReadManifestEntries(ctx context.Context, manifest *Manifest, visitor Visitor) error {
	parts := slices.DeleteFunc(slices.Clone(manifest.Parts), func(part ManifestPart) bool {
		return visitor.NeedsRange != nil && !visitor.NeedsRange(part.FirstKey, part.LastKey)
	})
	readPart := func(ctx context.Context, index int) ([]Entry, error) {
		var content Segment
		err := a.readEnvelope(ctx, parts[index].getName(manifest.Header.Number), &content.Header, &content)
		if errors.Is(err, ErrDamaged) {
			err = &PartError{manifest.Header, parts[index], err}
		}
		return content.Entries, err
	}
	return loadInOrder(ctx, len(parts), readPart, func(entries []Entry, err error) error {
		if loss, isLost := errors.AsType[*PartError](err); isLost {
			return visitor.ReportLoss(loss)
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
	return c.replayFrom(ctx, last, last, visitor)
}

// replayFrom starts at a manifest up to the segment maxBase.
func (c *Catalog) replayFrom(ctx context.Context, maxBase, last uint64, visitor Visitor) error {
	base, err := c.findBase(ctx, maxBase)
	if err != nil {
		return err
	}
	partVisitor := visitor
	partVisitor.ReportLoss = func(loss *PartError) error {
		entries, err := c.recoverPart(ctx, loss)
		if errors.Is(err, ErrDamaged) {
			return visitor.ReportLoss(loss)
		} else if err != nil {
			return err
		}
		c.ReportRedundancyLoss(loss.Cause)
		return visitor.Apply(entries)
	}
	if err := c.ReadManifestEntries(ctx, base, partVisitor); err != nil {
		return err
	}
	return c.ReadSegments(ctx, base.Header, last, func(segment *Segment) error { return visitor.Apply(segment.Entries) })
}

// recoverPart computes the entries of a lost part from the manifest before its own, and the log.
func (c *Catalog) recoverPart(ctx context.Context, loss *PartError) ([]Entry, error) {
	overlaps := func(firstKey, lastKey string) bool {
		return firstKey <= loss.Part.LastKey && loss.Part.FirstKey <= lastKey
	}
	recovered := map[string]Entry{}
	err := c.replayFrom(ctx, loss.Manifest.Number-1, loss.Manifest.Number, Visitor{NeedsRange: overlaps, ReportLoss: FailAtLoss, Apply: func(entries []Entry) error {
		for _, entry := range entries {
			if entry.IsRemoval {
				delete(recovered, entry.Key)
			} else if overlaps(entry.Key, entry.Key) {
				entry.Metadata = slices.Clone(entry.Metadata) // It would keep the whole segment in memory.
				recovered[entry.Key] = entry
			}
		}
		return nil
	}})
	return slices.Collect(maps.Values(recovered)), err
}
