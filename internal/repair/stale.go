package repair

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"plenum/internal/record"
	"plenum/internal/replica"
)

// A stale disk with more than pullFirstThreshold records pulls before its drop
// pass, which then need not ask about the records that were overwritten.
const pullFirstThreshold = 10_000

var errTooFewVoters = errors.New("too few voting peers")

// clearStale makes a drop pass, and raises the disk epoch to the minimum that
// local, the status from before that pass, has for it.
func (c *recovery) clearStale(ctx context.Context, local *replica.StatusReply, voters []int) error {
	c.certificates = [record.MaxMembers]*certificate{}
	// A rebuild may have lost every record, and only a voter can supply them.
	if local.Digest.Count > 0 || local.IndexRebuilt {
		err := errTooFewVoters
		if len(voters) > 0 {
			// A voter that fails is not the first choice in the next attempt.
			c.dropAttempts++
			err = c.makeDropPass(ctx, voters[(c.dropAttempts-1)%len(voters)], local.Digest.Count, len(voters))
		}
		if errors.Is(err, errTooFewVoters) {
			c.reportStaleDisk(local, len(voters))
			return sleep(ctx, c.options.StatusInterval)
		}
		if err != nil {
			return err
		}
	}
	c.options.Logger.Info("stale disk cleared", "epoch", local.MinEpochs[c.cluster.Self])
	return c.local.ClearStale(local.MinEpochs[c.cluster.Self])
}

func (c *recovery) reportStaleDisk(local *replica.StatusReply, voterCount int) {
	cause := "it may hold deleted objects"
	if local.IndexRebuilt {
		cause = "its index was rebuilt, so it may hold deleted objects and lack small ones"
	}
	c.setBlocker(
		fmt.Sprintf("This disk is stale: %s. Checking it needs %d voting peers, and there are %d.", cause, c.cluster.Cover(), voterCount),
		"Get the other members voting. If too few of them have a current disk, save this node's objects with `plenum export`, "+
			"and start it with a backup of its data directory or an empty one.")
}

func (c *recovery) makeDropPass(ctx context.Context, member int, recordCount uint64, voterCount int) error {
	donor, err := c.openDonor(ctx, member, true)
	if err != nil {
		return err
	}
	if voterCount >= c.cluster.Cover() {
		c.setPhase(PhaseDropping)
	}
	if recordCount > pullFirstThreshold {
		if err := c.pullOnce(ctx, donor); err != nil {
			return err
		}
	}
	drop := &dropPass{session: donor}
	if err := drop.walk(ctx, record.AllVersions, unknownCount); err != nil {
		return err
	}
	return drop.flush(ctx)
}

// dropPass removes each local record whose exact version no voter holds. A
// newer version on a voter does not save a record: it may be a tombstone that
// is purged before this member pulls it.
type dropPass struct {
	*session
	// candidates are local records that the donor may lack.
	candidates []record.KeyVersion
}

func (d *dropPass) walk(ctx context.Context, span record.VersionRange, recordCount uint64) error {
	comparisons, err := d.compare(ctx, span, chooseSplit(recordCount))
	if err != nil {
		return err
	}
	steps := planSteps(comparisons, func(c *comparison) action {
		if c.donor == c.local || c.local.Count == 0 {
			return actionSkip
		}
		return c.chooseAction(recordCount)
	})
	for _, step := range slices.Backward(steps) {
		switch step.action {
		case actionList:
			err = listDifferences(ctx, d.repairer.local.Scan, d.scan, step.span, func(_ int, keys []record.KeyVersion) error {
				if d.candidates = append(d.candidates, keys...); len(d.candidates) < surveyBatchSize {
					return nil
				}
				return d.flush(ctx)
			})
		case actionSplit:
			err = d.walk(ctx, step.span, step.donor.Count)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// flush drops the candidates that none of at least Cluster.Cover voters holds.
func (d *dropPass) flush(ctx context.Context) error {
	r := d.repairer
	for batch := range slices.Chunk(d.candidates, surveyBatchSize) {
		if err := r.throttle.wait(ctx, len(batch), 0); err != nil {
			return err
		}
		voters := slices.DeleteFunc(r.surveyPeers(ctx, batch), func(peer survey) bool { return !peer.isVoter() })
		var unheld []record.KeyVersion
		for index, candidate := range batch {
			if !slices.ContainsFunc(voters, func(voter survey) bool {
				return voter.entries[index].Version == candidate.Version || voter.entries[index].Suspect == candidate.Version
			}) {
				unheld = append(unheld, candidate)
			}
		}
		if len(unheld) == 0 {
			continue
		}
		if len(voters) < r.cluster.Cover() {
			return errTooFewVoters
		}
		if err := r.local.Drop(unheld); err != nil {
			return err
		}
		r.tracker.update(func(state *trackedState) { state.counters.RecordsDropped += int64(len(unheld)) })
	}
	d.candidates = nil
	return nil
}
