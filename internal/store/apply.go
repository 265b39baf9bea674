package store

import (
	"context"
	"fmt"

	"plenum/internal/record"
	"plenum/internal/recycle"
	"plenum/internal/register"
	"plenum/internal/replica"
	"plenum/internal/store/bodies"
	"plenum/internal/store/extent"
	"plenum/internal/store/keyindex"
	"plenum/internal/store/schema"
)

// minBulkItems is the size from which a background apply waits for the index.
const minBulkItems = 64

// preparedItem is an item with the work that need not be done in the committer.
type preparedItem struct {
	*replica.Item
	checksums      []byte
	missingBlobs   []record.Blob
	lacksBlobSpace bool
	blobDisks      []replica.DiskNumber
	// written is the outcome of writing the body to a body file, if that was tried.
	written *bodies.Body
	// siblingIndex, unless 0, is the index of the item's sibling in the prefetch. sharedBody, unless nil, is that one's body.
	siblingIndex        int
	sharedBody          *replica.Location
	isCopiedFromSibling bool
}

var preparedItemPool recycle.SlicePool[preparedItem]

func (item *preparedItem) computeChecksums() {
	if item.checksums == nil {
		item.checksums = extent.GetBodyChecksums(item.Item)
	}
}

func (item *preparedItem) isInBodyFile() bool { return item.written != nil && item.written.File != 0 }

func checkKeyVersion(write record.KeyVersion) error {
	if len(write.Key) == 0 || len(write.Key) > record.MaxKeySize {
		return fmt.Errorf("key has %d bytes; expected 1 to %d", len(write.Key), record.MaxKeySize)
	} else if write.Version.IsZero() || write.Version == record.MaxVersion {
		return fmt.Errorf("key %q has the reserved version %s", write.Key, write.Version)
	}
	return nil
}

func checkItem(item *replica.Item, mayOmitBody bool) error {
	if err := checkKeyVersion(item.KeyVersion()); err != nil {
		return err
	}
	if item.Tombstone && (item.Size != 0 || len(item.Metadata)+len(item.Blobs) > 0 || !item.ContentVersion.IsZero()) {
		return fmt.Errorf("the tombstone of key %q has content or metadata", item.Key)
	}
	size := int64(len(item.Body))
	if item.IsBodyOmitted() && (mayOmitBody || item.GetSiblingKey() != "") {
		size = item.BodySize()
	}
	if size != item.BodySize() || size > record.MaxBodySize {
		return fmt.Errorf("key %q has a body of %d bytes; expected %d, and at most %d",
			item.Key, size, item.BodySize(), record.MaxBodySize)
	}
	for _, blob := range item.Blobs {
		if size += blob.Size; blob.Size < 0 || size < 0 {
			return fmt.Errorf("key %q has blob %s of size %d", item.Key, blob.ID, blob.Size)
		}
	}
	if size != item.Size {
		return fmt.Errorf("key %q has size %d, but its blobs have %d bytes", item.Key, item.Size, size)
	}
	return nil
}

// supersedes reports whether item replaces or repairs current.
func supersedes(item *replica.Item, current *schema.Entry) bool {
	return current.Version.Less(item.Version) || current.Version == item.Version && current.Damaged
}

// hasSameContent reports whether item can refer to the stored content of current.
func hasSameContent(item *replica.Item, current *schema.Entry) bool {
	return current.IsLive() && !current.Damaged && item.GetContentVersion() == current.GetContentVersion()
}

// commitItems validates and prepares items, and then commits decide. The entries
// in its prefetch belong to the items, then to extraKey, unless that is "", and then to siblings.
func (s *Store) commitItems(ctx context.Context, request *replica.ApplyRequest, extraKey string,
	decide func(*transaction, keyindex.Prefetch, []preparedItem) error,
) error {
	items, keys := preparedItemPool.Get(len(request.Items)), make([]string, 0, len(request.Items)+1)
	var blobs []record.Blob
	var bodyBytes int64
	for index := range request.Items {
		item := &request.Items[index]
		if err := checkItem(item, request.WriteBack); err != nil {
			return err
		}
		items[index].Item = item
		keys, blobs = append(keys, item.Key), append(blobs, item.Blobs...)
		bodyBytes += int64(len(item.Body))
	}
	if err := s.abandoned.checkLimit(bodyBytes); err != nil {
		return err
	}
	if extraKey != "" {
		keys = append(keys, extraKey)
	}
	// The pins last until the references are visible, so no blob is deleted
	// between its check and the commit.
	unpin := s.PinBlobs(blobs)
	p, err := s.index.PrefetchAbridged(appendSiblingKeys(keys, items))
	for index := 0; index < len(items) && err == nil; index++ {
		items[index].blobDisks, items[index].missingBlobs, err = s.blobs.Locate(ctx, items[index].Blobs)
		items[index].lacksBlobSpace = !s.blobs.HasSpaceFor(ctx, items[index].missingBlobs)
	}
	var batch bodies.Batch
	if err == nil {
		s.copySiblingBodies(items, p.Entries)
		batch, err = s.writeBodies(ctx, items, p.Entries)
	}
	charge := &abandonedCharge{total: &s.abandoned, byteCount: bodyBytes}
	release := func(err error) {
		charge.release()
		unpin()
		s.releaseBodies(batch, err)
		preparedItemPool.Put(items)
		keyindex.ReleaseEntries(p.Entries)
	}
	if err != nil {
		release(err)
		return err
	}
	cost, keyCount := int64(0), int64(len(items))
	for index := range items {
		item := &items[index]
		cost += recordCost + int64(len(item.Key)+len(item.Metadata)) + keyindex.GetReferenceBytes(item.Key, item.Blobs)
		if !item.isInBodyFile() && (item.checksums != nil || item.BodySize() <= s.options.MaxInlineBytes) {
			cost += int64(len(item.Body))
		}
	}
	defer charge.abandon()
	return s.commit(ctx, &commitRequest{cost: cost, keyCount: keyCount, background: request.Background, finish: release, decide: func(t *transaction) error {
		if err := s.checkOrigin(request.Origin, &t.state); err != nil {
			return err
		}
		return decide(t, p, items)
	}})
}

// Apply implements replica.Replica.
func (s *Store) Apply(ctx context.Context, request *replica.ApplyRequest) (*replica.ApplyReply, error) {
	return serve(s, &replica.ApplyReply{}, func(reply *replica.ApplyReply) error {
		if request.Background && len(request.Items) >= minBulkItems {
			if err := s.index.WaitForCompactions(ctx); err != nil {
				return err
			}
		}
		if err := s.applyItems(ctx, request, reply); err != nil {
			return err
		}
		return s.repeatOvertakenItems(ctx, request, reply)
	})
}

// applyItems commits request, and sets the results in reply.
func (s *Store) applyItems(ctx context.Context, request *replica.ApplyRequest, reply *replica.ApplyReply) error {
	var guard record.KeyVersion
	if request.Guard != nil {
		guard = *request.Guard
	}
	reply.Results = make([]replica.ApplyResult, len(request.Items))
	nextIndex := 0
	return s.commitItems(ctx, request, guard.Key, func(t *transaction, p keyindex.Prefetch, items []preparedItem) error {
		reply.IsGuardOutdated = reply.IsGuardOutdated || guard.Key != "" && guard.Version.Less(t.get(p, len(items)).GetHighestVersion())
		return t.decideEach(p, &nextIndex, len(items), func(index int, current *schema.Entry) {
			item := &items[index]
			switch t.findSharedBody(p, item, current); {
			case item.Tombstone && item.Confirmed && t.voting && current.IsEmpty():
				reply.Results[index].Outcome = replica.Stored
			case supersedes(item.Item, current) && !t.hasSpaceFor(request, item, current):
				reply.Results[index].Outcome = replica.NoSpace
			default:
				reply.Results[index] = t.applyItem(item, current, current)
				if request.WriteBack {
					s.blobs.MarkWriteBack(reply.Results[index].MissingBlobs, item.lacksBlobSpace)
				}
			}
		})
	})
}

// applyItem replaces current with the higher of item and base.
func (t *transaction) applyItem(item *preparedItem, current, base *schema.Entry) replica.ApplyResult {
	isVote := register.IsVote(&base.Entry, item.Version, t.isVoteAllowed(item.Item))
	if !supersedes(item.Item, base) {
		if base.Version == item.Version {
			t.setTentative(current, !isVote)
		}
		return makeResult(base, false, isVote)
	}
	if len(item.missingBlobs) > 0 || item.IsBodyOmitted() && !hasSameContent(item.Item, base) && item.sharedBody == nil {
		t.store.blobs.MarkNeeded(item.Blobs)
		return replica.ApplyResult{Outcome: replica.BlobsMissing, MissingBlobs: item.missingBlobs}
	}
	next := schema.Entry{Entry: replica.Entry{Record: item.Record, Confirmed: item.Tombstone && item.Confirmed, Tentative: !isVote}}
	// A reproposal or a repair of a write that is known to be committed stays so.
	next.Provisional = item.Provisional && !item.Committed && !next.Confirmed && (base.Provisional || base.GetWriteVersion() != item.GetWriteVersion())
	t.store.predecessors.observeChange(base, &next)
	t.store.replacedBodies.observeChange(base, &next)
	if item.Version.Less(base.Suspect) {
		next.Suspect, next.SuspectAfterLoss = base.Suspect, base.SuspectAfterLoss
	}
	if next.Confirmed {
		t.state.ClockFloor = max(t.state.ClockFloor, item.Version.Time)
	}
	switch {
	case hasSameContent(item.Item, base):
		next.Location = base.Location
	case item.sharedBody != nil:
		next.Location = *item.sharedBody
	case item.isInBodyFile():
		next.Location = replica.Location{File: uint64(item.written.File), Offset: item.written.Offset}
		item.written.IsUsed = true
	case len(item.Blobs) > 0:
		next.Location.BlobDisks = item.blobDisks
	case item.BodySize() > t.store.options.MaxInlineBytes:
		item.computeChecksums()
		next.Location = t.appendBody(item.Body, item.checksums)
	default:
		next.Location.Inline = item.Body
	}
	t.store.index.UpdateLoss(&next)
	t.store.clock.Observe(item.Version.Time)
	t.put(current, next)
	return makeResult(&next, true, isVote)
}

func makeResult(e *schema.Entry, changed, isVote bool) replica.ApplyResult {
	switch {
	case !e.IsCountable():
		return replica.ApplyResult{Outcome: replica.Uncountable, Changed: changed}
	case !isVote:
		return replica.ApplyResult{Outcome: replica.Denied, Changed: changed}
	default:
		return replica.ApplyResult{Outcome: replica.Stored, Changed: changed}
	}
}

// Revert implements replica.LocalMaintenance. If the key is no longer damaged at
// or suspected of lost, nothing changes, and the outcome is Stored only if the
// key countably holds at least the replacement.
func (s *Store) Revert(origin replica.Origin, lost record.KeyVersion, replacement *replica.Item) (result replica.ApplyResult, err error) {
	request := &replica.ApplyRequest{Origin: origin}
	if err := checkKeyVersion(lost); err != nil {
		return result, err
	}
	if replacement != nil {
		if replacement.Key != lost.Key {
			return result, fmt.Errorf("revert key %q: the replacement has key %q", lost.Key, replacement.Key)
		}
		request.Items = []replica.Item{*replacement}
	}
	if err := s.acquireReference(); err != nil {
		return result, err
	}
	defer s.releaseReference()
	err = s.commitItems(context.Background(), request, lost.Key, func(t *transaction, p keyindex.Prefetch, items []preparedItem) error {
		current := t.get(p, len(items))
		base := *current
		switch {
		case current.Suspect == lost.Version:
			base.Suspect, base.SuspectAfterLoss = record.Version{}, false
		case current.Damaged && current.Version == lost.Version:
			base = current.WithoutRecord()
			t.uncoverPeers()
		default:
			if result = makeResult(current, false, !current.Tentative); replacement != nil && supersedes(replacement, current) {
				result.Outcome = replica.Uncountable
			}
			return nil
		}
		if replacement != nil && supersedes(replacement, &base) {
			result = t.applyItem(&items[0], current, &base)
		} else {
			t.put(current, base)
			result = makeResult(&base, true, !base.Tentative)
		}
		return nil
	})
	return result, err
}
