package store

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store/bodies"
	"plenum/internal/store/keyindex"
	"plenum/internal/store/schema"
)

// This file lets a version move between an object's record and its history record without a transfer of its body.
// The two are siblings. They share a body in a body file, which lasts as long as either refers to it. Any other body
// is copied, because the compaction of a segment finds only one key for each of its bodies.

const (
	// maxCopiedBytes bounds the bodies that one request reads from siblings. Its further items get BlobsMissing.
	maxCopiedBytes = 32 << 20
	// maxParallelCopies bounds the concurrent reads of one request.
	maxParallelCopies = 8
)

// appendSiblingKeys appends the keys of the siblings of items, and sets each item's siblingIndex.
func appendSiblingKeys(keys []string, items []preparedItem) []string {
	for index := range items {
		if key := items[index].GetSiblingKey(); key != "" {
			items[index].siblingIndex, keys = len(keys), append(keys, key)
		}
	}
	return keys
}

// canShareSibling reports whether item, which replaces current, can refer to the body of sibling.
func canShareSibling(item *replica.Item, current, sibling *schema.Entry) bool {
	// Only the key through which a body was read gets the damage mark.
	return hasSameContent(item, sibling) && bodies.IsFileID(sibling.Location.File) && (!current.Damaged || !current.HasSameBody(sibling))
}

// isSharedWithSibling is canShareSibling for the prefetched entries of a request.
func (item *preparedItem) isSharedWithSibling(current *schema.Entry, entries []schema.Entry) bool {
	return item.siblingIndex > 0 && canShareSibling(item.Item, current, &entries[item.siblingIndex])
}

// findSharedBody sets item.sharedBody. It must precede applyItem, in the same transaction.
func (t *transaction) findSharedBody(p keyindex.Prefetch, item *preparedItem, current *schema.Entry) {
	if item.sharedBody = nil; item.siblingIndex > 0 {
		if sibling := t.get(p, item.siblingIndex); canShareSibling(item.Item, current, sibling) {
			item.sharedBody = &sibling.Location
		}
	}
}

// copySiblingBodies gives each item without a body the one that its sibling has or recently had, if it needs one and cannot share that.
func (s *Store) copySiblingBodies(items []preparedItem, entries []schema.Entry) {
	var reads *errgroup.Group
	var byteCount int64
	for index := range items {
		item, current := &items[index], &entries[index]
		if item.siblingIndex == 0 || !item.IsBodyOmitted() || !supersedes(item.Item, current) || hasSameContent(item.Item, current) {
			continue
		}
		source := &entries[item.siblingIndex]
		if !hasSameContent(item.Item, source) {
			source = s.replacedBodies.findBody(item.Item)
		} else if bodies.IsFileID(source.Location.File) {
			continue
		}
		if source == nil || byteCount >= maxCopiedBytes {
			continue
		}
		if byteCount += item.Size; reads == nil {
			reads = new(errgroup.Group)
			reads.SetLimit(maxParallelCopies)
		}
		reads.Go(func() error {
			// After a failure, the sender has to supply the body.
			if body, err := s.readBody(source, 0, source.Size, new([]byte)); err == nil {
				item.Item = new(*item.Item)
				item.Body, item.isCopiedFromSibling = body, true
			}
			return nil
		})
	}
	if reads != nil {
		_ = reads.Wait()
	}
}

// repeatOvertakenItems applies those items of request again whose sibling was replaced between its lookup and the commit.
func (s *Store) repeatOvertakenItems(ctx context.Context, request *replica.ApplyRequest, reply *replica.ApplyReply) error {
	var indexes []int
	var items []replica.Item
	for index, result := range reply.Results {
		if item := &request.Items[index]; result.Outcome == replica.BlobsMissing && item.IsBodyOmitted() && s.replacedBodies.findBody(item) != nil {
			indexes, items = append(indexes, index), append(items, *item)
		}
	}
	if len(items) == 0 {
		return nil
	}
	repeated := &replica.ApplyRequest{Origin: request.Origin, Guard: request.Guard, Background: request.Background, WriteBack: request.WriteBack, Items: items}
	repeatedReply := new(replica.ApplyReply)
	if err := s.applyItems(ctx, repeated, repeatedReply); err != nil {
		return err
	}
	for position, index := range indexes {
		reply.Results[index] = repeatedReply.Results[position]
	}
	reply.IsGuardOutdated = reply.IsGuardOutdated || repeatedReply.IsGuardOutdated
	return nil
}

// precedesRemoval reports whether a version cannot be removed without item, which is live.
func (item *preparedItem) precedesRemoval() bool {
	isMarker := item.Key[0] == record.HistoryKeySpace && item.Size == 0
	return isMarker || slices.ContainsFunc(item.GetPending(), func(change record.HistoryChange) bool { return change.IsRemoval })
}

// isBodyOmitted reports whether the reply to request has e without its body.
func isBodyOmitted(request *replica.FetchRequest, e *schema.Entry) bool {
	return request.OmitsSharedBodies && bodies.IsFileID(e.Location.File) && e.GetSiblingKey() != ""
}
