package pull

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"plenum/internal/ctxtime"
	"plenum/internal/record"
	"plenum/internal/replica"
)

const (
	// A range is copied in bulk if the donor has at least bulkThreshold records
	// in it, and this member at most one for every bulkOverlap of them.
	bulkThreshold = 1000
	bulkOverlap   = 8
	// maxRecordsInFlight exceeds what mass deletes send to a member within Options.SettleDelay.
	maxRecordsInFlight = 1 << 17
	// workersPerDonor lets a donor read one batch while the last one commits.
	workersPerDonor = 2
	// sampleSize keys of a chunk show whether it is missing or merely outdated.
	sampleSize = 4
	// chunksPerSample chunks are copied for each sample that finds missing records.
	// A sample takes two round trips, which would otherwise bound the copy rate.
	chunksPerSample = 16
)

var errWritesArrived = errors.New("the missing records were in flight")

// copyRange fetches a range that this member nearly lacks, newest chunk first
// and from all healthy voters at once. It keeps no state: after an interruption,
// the digests show what is left. The caller compares the range again afterwards.
func (p *Pass) copyRange(ctx context.Context, missing comparison) error {
	puller := p.puller
	donors := p.selectBulkDonors()
	group, workContext := errgroup.WithContext(ctx)
	chunks := make(chan record.VersionRange)
	workerCount := max(workersPerDonor*len(donors), puller.getSmallStreamCount())
	chunkSize := p.getChunkSize(missing.donor.Count)
	if chunkSize < maxRangeFetchRecords {
		workerCount = max(workerCount, p.puller.getStreamCount())
	}
	for index := range workerCount {
		group.Go(func() error { return p.copyChunks(workContext, donors[index%len(donors)], index, chunks) })
	}
	var planned uint64
	err := p.splitChunks(workContext, missing, chunkSize, func(chunk comparison) error {
		if planned == 0 {
			if err := p.waitForWritesInFlight(workContext, missing); err != nil {
				return err
			}
		}
		planned += chunk.donor.Count
		if err := p.expectRecords(ctx, missing.donor.Count-min(missing.donor.Count, planned)); err != nil {
			return err
		}
		puller.tracker.update((*trackedState).measureCatchUp)
		select {
		case chunks <- chunk.span:
			p.searchingSince = time.Now()
			return nil
		case <-workContext.Done():
			return workContext.Err()
		}
	})
	if close(chunks); errors.Is(err, errWritesArrived) {
		err = nil
	}
	err = errors.Join(group.Wait(), err)
	p.searchingSince = time.Now()
	return err
}

// waitForWritesInFlight returns errWritesArrived if the missing records begin to arrive by themselves. A member that trails a
// mass delete by a few batches would otherwise announce a catch-up, which stops tombstone collection on all members.
func (p *Pass) waitForWritesInFlight(ctx context.Context, missing comparison) error {
	puller := p.puller
	if !p.Deferrable || missing.donor.Count > maxRecordsInFlight || !puller.target.IsUpToDate() {
		return nil
	}
	if err := ctxtime.Sleep(ctx, puller.options.SettleDelay); err != nil {
		return err
	}
	local, err := puller.target.Summarize(ctx, &replica.SummarizeRequest{Ranges: []record.VersionRange{missing.span}})
	if err == nil && local.Summaries[0].Digest.Count > missing.donor.Count/bulkOverlap {
		return errWritesArrived
	}
	return err
}

// selectBulkDonors leaves out the donors that have lost bodies, unless all have.
func (p *Pass) selectBulkDonors() []int {
	puller := p.puller
	donors := puller.SelectPeers(Peer.IsDonor)
	if !slices.Contains(donors, p.Member) {
		donors = append(donors, p.Member)
	}
	peers := puller.GetPeers()
	hasLostBodies := func(member int) bool { return peers[member].hasLostBodies() }
	if intact := slices.DeleteFunc(slices.Clone(donors), hasLostBodies); len(intact) > 0 {
		return intact
	}
	return donors
}

// getChunkSize returns about the most records that one worker takes at a time, in a range of recordCount.
func (p *Pass) getChunkSize(recordCount uint64) uint64 {
	sizeLimit := min(max(recordCount/minChunkCount, maxRangeFetchRecords), maxChunkSize)
	return uint64(p.estimateRecordCount(chunkBytes, minChunkSize, int(sizeLimit)))
}

// splitChunks calls emit for each chunk of a range, from the newest to the
// oldest, except for chunks that this member does not need.
func (p *Pass) splitChunks(ctx context.Context, parent comparison, chunkSize uint64, emit func(comparison) error) error {
	split := int(min(max(parent.donor.Count/(chunkSize/2), 4), 4*fanOut))
	comparisons, err := p.compare(ctx, parent.span, split)
	if err != nil {
		return err
	}
	unsampledCount := 0
	for _, chunk := range slices.Backward(comparisons) {
		switch {
		case chunk.local.Count >= chunk.donor.Count:
		case chunk.donor.Count > chunkSize:
			err = p.splitChunks(ctx, chunk, chunkSize, emit)
		case unsampledCount > 0 && chunk.local.Count == 0:
			unsampledCount--
			err = emit(chunk)
		default:
			var missing bool
			if missing, err = p.isChunkMissing(ctx, chunk.span); missing {
				unsampledCount = chunksPerSample - 1
				err = emit(chunk)
			} else if err == nil {
				err = p.addRedundantKeys(ctx, int(chunk.donor.Count), chunk.span.Start)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// isChunkMissing samples a chunk. The donor may instead hold records that this
// member has overwritten, or confirmed tombstones that this member has purged.
func (p *Pass) isChunkMissing(ctx context.Context, span record.VersionRange) (bool, error) {
	sample, err := p.scan(ctx, &replica.ScanRequest{Range: span, Limit: sampleSize})
	if err != nil {
		return false, err
	}
	missing, err := p.puller.selectMissing(sample.Keys)
	if mostlyMissing := len(missing) > len(sample.Keys)/2; !mostlyMissing || !p.Deferrable {
		return mostlyMissing, err
	}
	reply, err := p.QueryEntries(ctx, missing[0].Key)
	return err == nil && !slices.ContainsFunc(reply.Differences, func(key replica.Difference) bool {
		return key.Entry.Confirmed || key.Entry.Version.IsZero() // The donor may have purged it since the scan.
	}), err
}

// copyChunks copies chunks from member until there are no more. While a donor is slow, the fast one
// that rotation selects replaces it. When a donor other than that of the pass fails, the donor of the pass replaces it.
func (p *Pass) copyChunks(ctx context.Context, member, rotation int, chunks <-chan record.VersionRange) error {
	preferred, replaceable := p.Session, WithReplaceableDonor(ctx)
	if member != p.Member {
		preferred = cmp.Or(p.openOtherVoter(replaceable, member), preferred)
	}
	for chunk := range chunks {
		donor, batchContext := preferred, replaceable
		for replacementCount := 0; chunk.Start != chunk.End; {
			end, err := donor.copyBatch(batchContext, chunk)
			switch {
			case errors.Is(err, ErrDonorSlow):
				replacementCount++
				if donor = p.openFastDonor(ctx, rotation+replacementCount); donor == nil || replacementCount > len(p.puller.cluster.ListPeers()) {
					donor, batchContext = p.Session, ctx
				}
			case err == nil, donor == p.Session && p.deferFailure(err):
				chunk.Start = end
			case donor == p.Session:
				return err
			default:
				donor, preferred = p.Session, p.Session
			}
		}
	}
	return nil
}

// copyBatch copies the first records of span, and returns the version after them.
func (s *Session) copyBatch(ctx context.Context, span record.VersionRange) (record.Version, error) {
	reply, err := s.Fetch(ctx, replica.FetchRequest{Range: &span})
	if err != nil {
		return record.Version{}, err
	}
	_, retry, err := s.Apply(ctx, s.puller.target, reply)
	// Only some large records do not fit, and PullKeys accounts for those.
	if refusal, ok := errors.AsType[noSpaceError](err); ok && !s.puller.IsDiskFull(ctx) {
		retry, err = append(retry, record.GetKeys(refusal)...), nil
	}
	if err == nil {
		_, err = s.PullKeys(ctx, retry)
	}
	return reply.End, err
}
