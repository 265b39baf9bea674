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

// ProveVotes makes each record of the target tentative unless a cover of the voters holds it as a vote. Those that
// arrive meanwhile need no check, because a recovering member stores them as tentative or with a proof.
func (p *Puller) ProveVotes(ctx context.Context) error {
	return p.proveVotes(ctx, record.AllVersions, unknownCount)
}

// proveVotes is ProveVotes for span, which had parentCount records.
func (p *Puller) proveVotes(ctx context.Context, span record.VersionRange, parentCount uint64) error {
	request := &replica.SummarizeRequest{Ranges: []record.VersionRange{span}, Split: chooseSplit(parentCount)}
	local, err := Call(ctx, p, p.cluster.Self, replica.Replica.Summarize, request)
	if err != nil {
		return err
	}
	request = &replica.SummarizeRequest{}
	for _, summary := range local.Summaries {
		request.Ranges = append(request.Ranges, summary.Range)
	}
	configuration := p.cluster.GetConfiguration()
	candidates := cluster.NewSet(p.SelectPeers(Peer.IsVoter)...)
	replies, voters, err := callVoters(ctx, p, candidates, configuration.IsCover, replica.Replica.Summarize, request)
	if !configuration.IsCover(voters) {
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
		case count == 0 || configuration.IsCover(holders):
			continue
		case count <= denseLeafSize || count >= parentCount:
			err = p.proveVotesByKey(ctx, summary.Range, voters)
		default:
			err = p.proveVotes(ctx, summary.Range, count)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (p *Puller) proveVotesByKey(ctx context.Context, span record.VersionRange, voters cluster.Set) error {
	for span.Start != span.End {
		request := &replica.ScanRequest{Range: span, Limit: proofBatchSize}
		page, err := Call(ctx, p, p.cluster.Self, replica.Replica.Scan, request)
		if err != nil || len(page.Keys) == 0 {
			return err
		}
		if err := p.WaitForCatchUp(ctx, len(page.Keys), 0); err != nil {
			return err
		}
		check := &proof{Puller: p, isRecovering: true, votes: make([]cluster.Set, len(page.Keys))}
		check.getWrite = func(index int) record.KeyVersion { return page.Keys[index] }
		check.askVoters(ctx, voters, check.isQuorum)
		if !p.cluster.GetConfiguration().IsCover(check.replies.Voters) {
			return errTooFewVoters
		}
		var unproven []record.KeyVersion
		for index, write := range page.Keys {
			if !check.isProven(index) {
				unproven = append(unproven, write)
			}
		}
		if err := p.target.SetTentative(ctx, unproven, true); err != nil {
			return err
		}
		span.Start = page.End
	}
	return nil
}
