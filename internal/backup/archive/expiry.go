package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

// Expire deletes the files that are needed only to restore to a moment before cutoff. packs is the result of
// ListPacks. It returns the manifest that is now the oldest, or nil if nothing has expired.
//
// It decides from the target alone. No entry after a checkpoint refers to an earlier pack that the checkpoint does not use.
func (c *Catalog) Expire(ctx context.Context, cutoff time.Time, packs PackSizes) (*Manifest, error) {
	count, err := c.countSegments(ctx, func(h *Header) bool { return h.Checkpoint == 0 || !h.Time.After(cutoff) })
	if err != nil || count == 0 {
		return nil, err
	}
	base, err := c.findBase(ctx, c.Segments[count-1])
	if err != nil || base.Header.Number == 0 || base.Header.Time.After(cutoff) {
		return nil, err
	}
	// The files to delete may be all that can replace a damaged part.
	ignoreEntries := func([]Entry) error { return nil }
	if err := c.ReadManifestEntries(ctx, base, Visitor{Apply: ignoreEntries, ReportLoss: FailAtLoss}); err != nil {
		return nil, fmt.Errorf("expire checkpoints: %w", err)
	}
	// In this order, an interruption leaves no checkpoint that LoadCatalog lists but that is incomplete: without the first
	// segment, it ignores those before the oldest manifest.
	number := base.Header.Number
	for _, step := range []struct {
		directory string
		below     uint64
	}{{manifestDirectory, number}, {logDirectory, min(number, 2)}, {logDirectory, number}, {partDirectory, number}} {
		if err := c.deleteBelow(ctx, step.directory, step.below); err != nil {
			return nil, err
		}
	}
	isUsed := make(map[PackID]bool, len(base.Packs))
	for _, usage := range base.Packs {
		isUsed[usage.ID] = true
	}
	var names []string
	for id := range packs {
		if id.Segment <= base.Header.Number && !isUsed[id] {
			names = append(names, id.GetName())
		}
	}
	return base, c.deleteFiles(ctx, names)
}

// deleteBelow deletes both copies of the files in directory whose numbers are below number.
func (c *Catalog) deleteBelow(ctx context.Context, directory string, number uint64) error {
	var names []string
	errEnd := errors.New("end")
	for _, prefix := range copyPrefixes {
		err := c.store.List(ctx, prefix+directory, "", func(name string, _ int64) error {
			if name >= getNumberedName(prefix+directory, number) {
				return errEnd
			} else if strings.HasPrefix(name, prefix+directory+"0") {
				names = append(names, name)
			}
			return nil
		})
		if err != nil && !errors.Is(err, errEnd) {
			return err
		}
	}
	slices.SortFunc(names, func(a, b string) int {
		return strings.Compare(strings.TrimPrefix(a, copyDirectory), strings.TrimPrefix(b, copyDirectory))
	})
	return c.deleteFiles(ctx, names)
}

func (c *Catalog) deleteFiles(ctx context.Context, names []string) error {
	deletes, deleteContext := errgroup.WithContext(ctx)
	deletes.SetLimit(maxConcurrentRequests)
	for index := 0; index < len(names) && deleteContext.Err() == nil; index++ {
		deletes.Go(func() error { return c.store.Delete(deleteContext, names[index]) })
	}
	return errors.Join(deletes.Wait(), ctx.Err())
}
