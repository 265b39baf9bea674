package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store/bodies"
	"plenum/internal/store/extent"
	"plenum/internal/store/filecache"
	"plenum/internal/store/keyindex"
	"plenum/internal/store/schema"
)

const (
	// maxFetchBytes leaves room for one more item in replica.MaxMessageSize.
	maxFetchBytes = 16 << 20
)

// Lookup implements replica.LocalMaintenance.
func (s *Store) Lookup(key string, result *replica.LocalEntry) error {
	if err := s.acquireReference(); err != nil {
		return err
	}
	defer s.releaseReference()
	return s.index.LookUp(key, (*schema.Entry)(result))
}

// LookupAll implements replica.LocalReader.
func (s *Store) LookupAll(keys []string, visit func(index int, entry *replica.LocalEntry)) error {
	if err := s.acquireReference(); err != nil {
		return err
	}
	defer s.releaseReference()
	return s.index.LookUpAll(keys, func(index int, e *schema.Entry) { visit(index, (*replica.LocalEntry)(e)) })
}

// LookupVersion implements replica.LocalReader.
func (s *Store) LookupVersion(write record.KeyVersion, result *replica.LocalEntry) error {
	if err := s.acquireReference(); err != nil {
		return err
	}
	defer s.releaseReference()
	return s.index.LookUpVersion(write, (*schema.Entry)(result))
}

// Query implements replica.Replica.
func (s *Store) Query(ctx context.Context, request *replica.QueryRequest) (*replica.QueryReply, error) {
	return s.answerQuery(ctx, request, false)
}

// Propose implements replica.Replica.
func (s *Store) Propose(ctx context.Context, request *replica.QueryRequest) (*replica.QueryReply, error) {
	return s.answerQuery(ctx, request, true)
}

func (s *Store) answerQuery(ctx context.Context, request *replica.QueryRequest, mayWait bool) (*replica.QueryReply, error) {
	return serve(s, &replica.QueryReply{}, func(reply *replica.QueryReply) (err error) {
		if request.Clock != 0 {
			s.ObserveClock(request.Clock)
		}
		if len(request.Proposals) > 0 || len(request.Keys) == 0 {
			reply.WallTime = s.options.Now().UnixMicro()
		}
		reply.Outcomes = slices.Grow(reply.Outcomes, len(request.Proposals))
		for _, proposal := range request.Proposals {
			if proposal.Index < 0 || proposal.Index >= len(request.Keys) {
				return fmt.Errorf("a proposal names key %d of %d", proposal.Index, len(request.Keys))
			}
			outcome, err := s.recordProposal(ctx, request.Keys[proposal.Index].Key, proposal.Proposal, mayWait)
			if err != nil {
				return err
			}
			reply.Outcomes = append(reply.Outcomes, outcome)
		}
		reply.Differences, err = s.findDifferences(request)
		if err != nil || len(request.Proposals) == 0 {
			return err
		}
		// The fence is read last, so it covers each purge that a lookup saw.
		err = s.checkOrigin(request.Origin, &s.votingState.Load().MemberState)
		if err == nil || mayWait {
			return err
		}
		for index := range reply.Outcomes {
			reply.Outcomes[index] = replica.ProposalDeferred
		}
		return nil
	})
}

// findDifferences looks up buckets last, so that none is older than an object in the same reply.
func (s *Store) findDifferences(request *replica.QueryRequest) ([]replica.Difference, error) {
	differences, err := s.appendDifferences(nil, request, false)
	if err == nil {
		differences, err = s.appendDifferences(differences, request, true)
	}
	slices.SortFunc(differences, func(a, b replica.Difference) int { return a.Index - b.Index })
	return differences, err
}

// appendDifferences compares the keys of buckets if selectsBuckets is true, and otherwise all other keys.
func (s *Store) appendDifferences(
	differences []replica.Difference, request *replica.QueryRequest, selectsBuckets bool,
) (_ []replica.Difference, err error) {
	var keys []string
	var indexes []int
	for index, known := range request.Keys {
		if strings.HasPrefix(known.Key, string(record.BucketKeySpace)) != selectsBuckets {
			continue
		}
		if index >= len(request.SlotDigests) || !s.index.MatchesSlot(known.Key, request.SlotDigests[index]) {
			keys, indexes = append(keys, known.Key), append(indexes, index)
		}
	}
	if len(keys) == 0 {
		return differences, nil
	}
	err = s.index.LookUpAll(keys, func(position int, e *schema.Entry) {
		known := request.Keys[indexes[position]].Version
		if e.IsVote() && e.Version == known {
			return
		}
		e.Key = ""
		if known == record.MaxVersion {
			e.Record = record.Record{Version: e.Version, Tombstone: e.Tombstone}
		}
		differences = append(differences, replica.Difference{Index: indexes[position], Entry: e.Entry})
	})
	return differences, err
}

// newReadBuffer returns a buffer of a reply that holds all blocks of any range of length bytes, and their checksums.
func newReadBuffer(buffers *replica.ContentBuffers, length int64) *[]byte {
	length = min(length, replica.MaxMessageSize)
	return buffers.NewBuffer(length, schema.GetStoredSize(length+2*schema.BlockSize))
}

// readStoredBody reads a range of the copy that e names.
func (s *Store) readStoredBody(
	e *schema.Entry, offset, length int64, mode filecache.ReadMode, buffer *[]byte,
) ([]byte, error) {
	if e.Location.File == 0 {
		return e.Location.Inline[offset : offset+length : offset+length], nil
	}
	if id := bodies.FileID(e.Location.File); bodies.IsFileID(e.Location.File) {
		return readBodyFile(s, e, bodyReader{s.bodies, id, mode}, offset, length, buffer)
	}
	file, err := s.log.OpenSegment(e.Location.File)
	if err != nil {
		return nil, err
	}
	defer file.Release()
	data, err := extent.GetBody(e).Read(mode.GetReader(file.File), offset, length, buffer)
	if err != nil {
		return nil, fmt.Errorf("segment %d: %w", e.Location.File, err)
	}
	return data, nil
}

// readBody returns a verified range of e's body in *buffer, past the queue of its disk.
func (s *Store) readBody(e *schema.Entry, offset, length int64, buffer *[]byte) ([]byte, error) {
	if err := extent.CheckRange(offset, length, e.BodySize()); err != nil {
		return nil, fmt.Errorf("read key %q: %w", e.Key, err)
	}
	for {
		data, cause := s.readStoredBody(e, offset, length, filecache.BufferedRead, buffer)
		if cause == nil || !bodies.IsDamage(cause) {
			return data, cause
		}
		current := new(schema.Entry)
		switch err := s.index.GetEntry(e.Key, current); {
		case err != nil:
			return nil, err
		case current.GetContentVersion() != e.GetContentVersion():
			return nil, fmt.Errorf("key %q, version %s: %w", e.Key, e.Version, replica.ErrGone)
		case current.HasSameBody(e):
			if !current.Damaged {
				s.reportDamage(current, cause)
			}
			return nil, fmt.Errorf("key %q, version %s: %w: %w", e.Key, e.Version, replica.ErrDamaged, cause)
		}
		e = current
	}
}

// limitOrMaximum treats a limit that is absent or too high as maximum.
func limitOrMaximum[T int | int64](limit, maximum T) T {
	if limit <= 0 {
		return maximum
	}
	return min(limit, maximum)
}

// Scan implements replica.Replica.
func (s *Store) Scan(_ context.Context, request *replica.ScanRequest) (*replica.ScanReply, error) {
	return serve(s, &replica.ScanReply{}, func(reply *replica.ScanReply) (err error) {
		limit := limitOrMaximum(request.Limit, keyindex.MaxPageEntries)
		switch {
		case !request.ChangedSince.IsZero():
			err = s.scanChanges(request.ChangedSince, limit, reply)
		case request.OnlyTentative:
			view := s.index.TakeSnapshot()
			defer view.Release()
			reply.Keys, reply.End, err = view.ListTentative(request.Range, limit)
		case request.OnlyTombstones:
			reply.Keys, reply.End, err = s.index.ListTombstones(request.Range, limit)
		default:
			reply.Keys, reply.End, err = s.index.ListVersions(request.Range, limit)
		}
		return err
	})
}

// Fetch implements replica.Replica.
func (s *Store) Fetch(ctx context.Context, request *replica.FetchRequest) (*replica.FetchReply, error) {
	return serve(s, &replica.FetchReply{}, func(reply *replica.FetchReply) error {
		entries, err := s.findFetchEntries(request, reply)
		if err != nil {
			return err
		}
		defer keyindex.ReleaseEntries(entries)
		var size int64
		for index := range entries {
			if size >= limitOrMaximum(request.MaxBytes, maxFetchBytes) && (request.Range == nil || entries[index].Version != entries[index-1].Version) {
				if request.Range != nil {
					reply.End = entries[index].Version
				}
				entries = entries[:index]
				break
			}
			if size += entries[index].GetRecordSize(); !isBodyOmitted(request, &entries[index]) {
				size += entries[index].BodySize()
			}
		}
		reply.Items = reply.NewItems(len(entries))
		order, prefetchedCount := sortByLocation(entries), 0
		for position, index := range order {
			if position == prefetchedCount {
				prefetchedCount += s.prefetchSegmentBodies(request, entries, order[position:])
			}
			if err := cmp.Or(ctx.Err(), s.readItem(ctx, request, &entries[index], &reply.Items[index], &reply.ContentBuffers)); err != nil {
				return err
			}
		}
		return nil
	})
}

// findFetchEntries returns the requested entries, and sets reply.End.
func (s *Store) findFetchEntries(request *replica.FetchRequest, reply *replica.FetchReply) ([]schema.Entry, error) {
	if request.Range == nil {
		return s.index.GetEntries(request.Keys[:min(len(request.Keys), keyindex.MaxPageEntries)])
	}
	view := s.index.TakeSnapshot()
	defer view.Release()
	keys, end, err := view.ListVersions(*request.Range, limitOrMaximum(request.Limit, keyindex.MaxPageEntries))
	if err != nil {
		return nil, err
	}
	reply.End = end
	return view.GetEntries(record.GetKeys(keys))
}

// sortByLocation returns the indexes of entries in the disk order of the bodies.
func sortByLocation(entries []schema.Entry) []int {
	return keyindex.SortIndexes(len(entries), func(a, b int) int {
		first, second := &entries[a].Location, &entries[b].Location
		return cmp.Or(cmp.Compare(first.File, second.File), cmp.Compare(first.Offset, second.Offset))
	})
}

// readItem sets *item to e with its body, or to a later state of the key if that
// body is gone.
func (s *Store) readItem(
	ctx context.Context, request *replica.FetchRequest, e *schema.Entry, item *replica.Item,
	buffers *replica.ContentBuffers,
) (err error) {
	for {
		if item.Entry = e.Entry; e.Damaged || e.BodySize() == 0 || isBodyOmitted(request, e) {
			return nil
		}
		if e.Location.File == 0 {
			item.Body = e.Location.Inline
			return nil
		}
		item.Body, err = s.readWholeBody(ctx, e, request.Background, newReadBuffer(buffers, e.Size))
		if errors.Is(err, replica.ErrDamaged) {
			e.Damaged = true
		} else if !errors.Is(err, replica.ErrGone) {
			return err
		} else if err := s.index.GetEntry(e.Key, e); err != nil {
			return err
		}
	}
}

// Summarize implements replica.Replica.
func (s *Store) Summarize(ctx context.Context, request *replica.SummarizeRequest) (*replica.SummarizeReply, error) {
	return serve(s, &replica.SummarizeReply{}, func(reply *replica.SummarizeReply) (err error) {
		view := s.index.TakeSnapshot()
		defer view.Release()
		reply.Summaries, err = view.Summarize(ctx, request)
		return err
	})
}
