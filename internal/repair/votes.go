package repair

import (
	"context"
	"errors"

	"plenum/internal/cluster"
	"plenum/internal/record"
	"plenum/internal/replica"
)

var errTooFewVoters = errors.New("too few voting peers")

// proveVotes makes each local record in span tentative unless a cover of the voters
// holds it as a vote. span had parentCount records. Those that arrive meanwhile need no
// check, because a recovering member stores them as tentative or with a proof.
func (r *Repairer) proveVotes(ctx context.Context, span record.VersionRange, parentCount uint64) error {
	request := &replica.SummarizeRequest{Ranges: []record.VersionRange{span}, Split: chooseSplit(parentCount)}
	local, err := call(ctx, r, r.cluster.Self, replica.Replica.Summarize, request)
	if err != nil {
		return err
	}
	request = &replica.SummarizeRequest{}
	for _, summary := range local.Summaries {
		request.Ranges = append(request.Ranges, summary.Range)
	}
	configuration := r.cluster.GetConfiguration()
	candidates := r.getTrackedView().SelectVoters()
	replies, voters, err := callVoters(ctx, r, candidates, configuration.IsCover, replica.Replica.Summarize, request)
	if !configuration.IsCover(voters) {
		return errors.Join(errTooFewVoters, err)
	}
	r.tracker.update(func(state *trackedState) { state.indexReadCount++ })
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
			err = r.proveVotesByKey(ctx, summary.Range, voters)
		default:
			err = r.proveVotes(ctx, summary.Range, count)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *Repairer) proveVotesByKey(ctx context.Context, span record.VersionRange, voters cluster.Set) error {
	for span.Start != span.End {
		request := &replica.ScanRequest{Range: span, Limit: surveyBatchSize}
		page, err := call(ctx, r, r.cluster.Self, replica.Replica.Scan, request)
		if err != nil || len(page.Keys) == 0 {
			return err
		}
		if err := r.waitForCatchUp(ctx, len(page.Keys), 0); err != nil {
			return err
		}
		p := &proof{Repairer: r, isRecovering: true, votes: make([]cluster.Set, len(page.Keys))}
		p.getWrite = func(index int) record.KeyVersion { return page.Keys[index] }
		p.askVoters(ctx, voters, p.isQuorum)
		if !r.cluster.GetConfiguration().IsCover(p.replies.Voters) {
			return errTooFewVoters
		}
		var unproven []record.KeyVersion
		for index, write := range page.Keys {
			if !p.isProven(index) {
				unproven = append(unproven, write)
			}
		}
		if err := r.local.SetTentative(ctx, unproven, true); err != nil {
			return err
		}
		span.Start = page.End
	}
	return nil
}
