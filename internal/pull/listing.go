package pull

import (
	"cmp"
	"context"
	"sync"

	"plenum/internal/record"
	"plenum/internal/replica"
)

// scanLimit is the most keys in one page of a listing.
const scanLimit = 4096

// scanFunc reads one page of a member's version index.
type scanFunc func(context.Context, *replica.ScanRequest) (*replica.ScanReply, error)

func (s *Session) scan(ctx context.Context, request *replica.ScanRequest) (*replica.ScanReply, error) {
	reply, err := CallDonor(ctx, s, replica.Replica.Scan, request)
	if err == nil {
		s.countIndexRead()
	}
	return reply, err
}

func (s *Session) countIndexRead() {
	s.puller.tracker.update(func(state *trackedState) { state.indexReadCount++ })
}

// listDifferences pages through span on source in ascending order. It calls
// visit with the size of each page and with its keys, less those that one page
// of filter shows. So visit gets every key that filter lacks, and maybe others.
//
// The scans of source, those of filter and the calls of visit overlap. Each page is still requested
// after the reply with the one below it, which is all that a certifying pass needs.
func listDifferences(
	ctx context.Context, source, filter scanFunc, span record.VersionRange, visit func(pageSize int, keys []record.KeyVersion) error,
) error {
	ctx, cancel := context.WithCancel(ctx)
	var stages sync.WaitGroup
	var sourceError, filterError, visitError error
	pages, filteredPages := make(chan []record.KeyVersion), make(chan filteredPage)
	stages.Go(func() {
		defer close(pages)
		sourceError = scanPages(ctx, source, span, pages)
	})
	stages.Go(func() {
		defer close(filteredPages)
		filterError = filterPages(ctx, filter, pages, filteredPages)
	})
	for page := range filteredPages {
		if visitError = visit(page.size, page.keys); visitError != nil {
			break
		}
	}
	cancel()
	stages.Wait()
	return cmp.Or(visitError, filterError, sourceError)
}

// scanPages sends the keys of source in span to output, in pages that are not empty.
func scanPages(ctx context.Context, source scanFunc, span record.VersionRange, output chan<- []record.KeyVersion) error {
	for span.Start != span.End {
		page, err := source(ctx, &replica.ScanRequest{Range: span, Limit: scanLimit})
		if err != nil {
			return err
		}
		if span.Start = page.End; len(page.Keys) > 0 && !send(ctx, output, page.Keys) {
			return ctx.Err()
		}
	}
	return nil
}

// filteredPage has the remaining keys of a page that had size keys.
type filteredPage struct {
	size int
	keys []record.KeyVersion
}

// filterPages sends each of pages to output, less the keys in one page of filter.
func filterPages(ctx context.Context, filter scanFunc, pages <-chan []record.KeyVersion, output chan<- filteredPage) error {
	for keys := range pages {
		covered := record.VersionRange{Start: keys[0].Version, End: keys[len(keys)-1].Version.Next()}
		held, err := filter(ctx, &replica.ScanRequest{Range: covered, Limit: scanLimit})
		if err != nil {
			return err
		}
		if !send(ctx, output, filteredPage{len(keys), subtractKeys(keys, held.Keys)}) {
			return ctx.Err()
		}
	}
	return nil
}

// send reports whether output has taken value before ctx ended.
func send[T any](ctx context.Context, output chan<- T, value T) bool {
	select {
	case output <- value:
		return true
	case <-ctx.Done():
		return false
	}
}

// subtractKeys returns those of keys that are not in held. Both are in version order. If several keys share a
// version, the result may have more.
func subtractKeys(keys, held []record.KeyVersion) (remaining []record.KeyVersion) {
	for _, key := range keys {
		for len(held) > 0 && held[0].Version.Less(key.Version) {
			held = held[1:]
		}
		if len(held) == 0 || held[0] != key {
			remaining = append(remaining, key)
		}
	}
	return remaining
}
