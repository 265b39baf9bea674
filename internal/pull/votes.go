package pull

import (
	"context"
	"errors"

	"plenum/internal/cluster"
	"plenum/internal/record"
	"plenum/internal/replica"
)

// proofBatchSize is the most keys in one query of proveVotesByKey.
const proofBatchSize = 512

var errTooFewVoters = errors.New("too few voting peers")

// ProveVotes makes each record of the target in span tentative unless the voting peers that hold it as a vote satisfy isProof.
// Those that arrive meanwhile need no check if the target stores them as tentative or with a proof, as a recovering one does.
func (p *Puller) ProveVotes(ctx context.Context, span record.VersionRange, isProof func(cluster.Set) bool) error {
	return p.proveVotes(ctx, span, unknownCount, isProof)
}

// ClearVotes makes all records of the target tentative.
func (p *Puller) ClearVotes(ctx context.Context) error {
	return p.markTentative(ctx, record.AllVersions, func(page []record.KeyVersion) ([]record.KeyVersion, error) { return page, nil })
}

// proveVotes is ProveVotes for span, which had parentCount records.
func (p *Puller) proveVotes(ctx context.Context, span record.VersionRange, parentCount uint64, isProof func(cluster.Set) bool) error {
	request := &replica.SummarizeRequest{Ranges: []record.VersionRange{span}, Split: chooseSplit(parentCount)}
	local, err := Call(ctx, p, p.cluster.Self, replica.Replica.Summarize, request)
	if err != nil {
		return err
	}
	request = &replica.SummarizeRequest{}
	for _, summary := range local.Summaries {
		request.Ranges = append(request.Ranges, summary.Range)
	}
	candidates := cluster.NewSet(p.SelectPeers(Peer.IsVoter)...)
	replies, voters, err := callVoters(ctx, p, candidates, isProof, replica.Replica.Summarize, request)
	if !isProof(voters) {
		return errors.Join(errTooFewVoters, err)
	}
	p.tracker.update(func(state *trackedState) { state.indexReadCount++ })
	for index, summary := range local.Summaries {
		var holders cluster.Set
		for member := range voters.All() {
			if held := replies[member].Summaries[index]; held.Digest == summary.Digest && !held.HasTentative {
				holders.Add(member)
			}
		}
		switch count := summary.Digest.Count; {
		case count == 0 || isProof(holders):
			continue
		case count <= denseLeafSize || count >= parentCount:
			err = p.proveVotesByKey(ctx, summary.Range, voters, isProof)
		default:
			err = p.proveVotes(ctx, summary.Range, count, isProof)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (p *Puller) proveVotesByKey(ctx context.Context, span record.VersionRange, voters cluster.Set, isProof func(cluster.Set) bool) error {
	return p.markTentative(ctx, span, func(page []record.KeyVersion) (unproven []record.KeyVersion, _ error) {
		check := &proof{Puller: p, configuration: p.cluster.GetConfiguration(), isQuorum: isProof, votes: make([]cluster.Set, len(page))}
		check.getWrite = func(index int) record.KeyVersion { return page[index] }
		check.askVoters(ctx, voters, isProof)
		if !isProof(check.replies.Voters) {
			return nil, errTooFewVoters
		}
		for index, write := range page {
			if !check.isProven(index) {
				unproven = append(unproven, write)
			}
		}
		return unproven, nil
	})
}

// markTentative makes those records of each page of span tentative that selectUnproven returns.
func (p *Puller) markTentative(
	ctx context.Context, span record.VersionRange, selectUnproven func(page []record.KeyVersion) ([]record.KeyVersion, error),
) error {
	for span.Start != span.End {
		request := &replica.ScanRequest{Range: span, Limit: proofBatchSize}
		page, err := Call(ctx, p, p.cluster.Self, replica.Replica.Scan, request)
		if err != nil || len(page.Keys) == 0 {
			return err
		}
		if err := p.WaitForCatchUp(ctx, len(page.Keys), 0); err != nil {
			return err
		}
		unproven, err := selectUnproven(page.Keys)
		if err != nil {
			return err
		}
		if err := p.target.SetTentative(ctx, unproven, true); err != nil {
			return err
		}
		span.Start = page.End
	}
	return nil
}
