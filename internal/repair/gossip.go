package repair

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"plenum/internal/cluster"
	"plenum/internal/ctxtime"
	"plenum/internal/pull"
	"plenum/internal/recovery"
	"plenum/internal/replica"
)

// runGossip stores the peers' gossip, and advances this member's checkpoint once its
// records have changed. An idle cluster thus commits nothing, and a copy of a disk is
// recognized as old a few intervals after the first write that it lacks.
//
// That commit also follows each frame with records in the log, so that only a frame
// from the last interval before a power loss can pass as torn when one of its sectors has become zeros.
func (r *Repairer) runGossip(ctx context.Context) {
	r.checkpointedDigest.Store(nil)
	var pushes sync.WaitGroup
	defer pushes.Wait()
	for ctxtime.Sleep(ctx, r.options.StatusInterval) == nil {
		r.cluster.CatchingUp[r.cluster.Self].Store(r.isCatchingUp())
		r.stopVotingIfObsolete(ctx)
		view, err := r.getCurrentView(ctx)
		if err != nil {
			continue
		}
		local, err := r.mergePeerGossip(ctx, view)
		if err == nil {
			err = r.checkpointChanges(ctx, local)
		}
		if err != nil {
			// The status reports the causes: a full, hung or failed disk.
			r.options.Logger.Debug("cannot store the checkpoints", "error", err)
		}
		pushes.Go(func() { r.pushCheckpoint(ctx, view) })
	}
}

// mergePeerGossip stores, in one commit, the gossip of the peers in view with which this member may exchange it, and returns this member's status.
func (r *Repairer) mergePeerGossip(ctx context.Context, view *recovery.View) (*replica.StatusReply, error) {
	local, peers := view.States[view.Self].Status, view.SelectGossipPeers()
	if peers == 0 && !local.Voting {
		return local, nil
	}
	gossip := local.GetGossip()
	for member := range peers.All() {
		// The monitor excludes a peer only at its next poll.
		if peer := view.States[member].Status; recovery.FindAncestryConflict(gossip.Ancestry, peer.Ancestry) == "" {
			gossip.Merge(peer.GetGossip())
		}
	}
	return r.mergeGossip(ctx, gossip)
}

// pushCheckpoint sends this member's checkpoint to the peers in view that lack it, because they may be unable to poll it.
func (r *Repairer) pushCheckpoint(ctx context.Context, view *recovery.View) {
	local, err := r.getLocalStatus(ctx)
	if err != nil || !local.Voting {
		return
	}
	var uninformed cluster.Set
	for member := range view.SelectGossipPeers().All() {
		if view.States[member].Status.Checkpoints[view.Self].Less(local.Checkpoint) {
			uninformed.Add(member)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, pull.StatusTimeout)
	defer cancel()
	// The next interval repeats a call that fails.
	_, _ = r.sendGossip(ctx, uninformed, local.GetGossip(), waitForAll)
}

// mergeGossip makes gossip durable on this member, and returns its status.
func (r *Repairer) mergeGossip(ctx context.Context, gossip *replica.Gossip) (*replica.StatusReply, error) {
	ctx, cancel := context.WithTimeout(ctx, r.options.CallTimeout)
	defer cancel()
	return r.local.MergeGossip(ctx, gossip)
}

// MergeGossip completes the status as GetStatus does. A disk that has just joined a history takes gossip only
// within a quorum that it sees itself, because the sender may be from the other side of a fork.
func (p reportingReplica) MergeGossip(ctx context.Context, request *replica.Gossip) (*replica.StatusReply, error) {
	if p.repairer.local.GetHeader().Stale {
		view, err := p.repairer.getCurrentView(ctx)
		if err == nil && view.States[view.Self].Status.Joining && !view.HasGossipQuorum() {
			return nil, errors.New("the disk has joined a history, and too few members are reachable to exchange gossip")
		}
	}
	status, err := p.repairer.mergeGossip(ctx, request)
	if err == nil {
		status.CatchingUp = p.repairer.isCatchingUp()
	}
	return status, err
}

// mergeStatus durably merges a peer's gossip, minimum epochs and clock floor.
func (r *Repairer) mergeStatus(ctx context.Context, peer *replica.StatusReply) error {
	local, err := r.mergeGossip(ctx, peer.GetGossip())
	if err != nil {
		return err
	}
	merged := local.MinEpochs
	merged.Merge(&peer.MinEpochs)
	if merged == local.MinEpochs && peer.ClockFloor <= local.ClockFloor {
		return nil
	}
	return r.local.MergeFences(&peer.MinEpochs, peer.ClockFloor)
}

// mergeView merges the statuses of the peers in view with which this member may exchange gossip, and refreshes view.
func (r *Repairer) mergeView(ctx context.Context, view *recovery.View) error {
	if err := r.refreshView(ctx, view); err != nil {
		return err
	}
	return r.mergeStatuses(ctx, view, view.SelectGossipPeers())
}

// mergeStatuses merges the statuses of peers in view, and then refreshes view.
func (r *Repairer) mergeStatuses(ctx context.Context, view *recovery.View, peers cluster.Set) error {
	for member := range (peers & view.GetPeers()).All() {
		if err := r.mergeStatus(ctx, view.States[member].Status); err != nil {
			return fmt.Errorf("store the state of member %s: %w", r.cluster.GetName(member), err)
		}
	}
	return r.refreshView(ctx, view)
}

// mergeFences reads the donor's state again and merges it. Its fences then cover each
// purge that an earlier reply of the session reflects.
func (r *Repairer) mergeFences(ctx context.Context, donor *pull.Session) (pull.Peer, error) {
	last, err := r.readPeerState(ctx, donor.Member, false)
	if err == nil {
		err = donor.CheckHeader(&last.Status.Header)
	}
	if err == nil {
		err = r.mergeStatus(ctx, last.Status)
	}
	return last, err
}

// sendGossip makes peers store gossip, which this member has or will have. It returns
// those that have done so, with this member, as soon as they satisfy isEnough.
func (r *Repairer) sendGossip(
	ctx context.Context, peers cluster.Set, gossip *replica.Gossip, isEnough func(cluster.Set) bool,
) (informed cluster.Set, failures error) {
	return r.sendCheckedGossip(ctx, peers, gossip, func(*replica.StatusReply) bool { return true }, isEnough)
}

func waitForAll(cluster.Set) bool { return false }

// sendCheckedGossip is sendGossip, but counts only the peers whose resulting statuses satisfy isStored.
func (r *Repairer) sendCheckedGossip(
	ctx context.Context, peers cluster.Set, gossip *replica.Gossip, isStored func(*replica.StatusReply) bool, isEnough func(cluster.Set) bool,
) (informed cluster.Set, failures error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		member int
		err    error
	}
	results := make(chan result)
	for member := range peers.All() {
		go func() {
			status, err := pull.Call(ctx, r.puller, member, replica.Replica.MergeGossip, gossip)
			if err == nil && !isStored(status) {
				err = fmt.Errorf("member %s knows a later state: %w", r.cluster.GetName(member), pull.ErrDonorChanged)
			}
			results <- result{member, err}
		}()
	}
	informed.Add(r.cluster.Self)
	for range peers.Count() {
		if next := <-results; next.err != nil {
			failures = errors.Join(failures, next.err)
		} else {
			informed.Add(next.member)
		}
		if isEnough(informed) {
			cancel()
		}
	}
	return informed, failures
}

// IsEpochAccepted reports whether a majority accepts the writes that this member coordinates. After a wipe or a
// restore, the peers refuse them until recovery has begun a new incarnation.
func (r *Repairer) IsEpochAccepted() bool {
	if r.isVoting() {
		return true
	}
	view, epoch := r.getTrackedView(), r.cluster.CaptureOrigin().Epoch
	known := view.SelectReachable() & view.GetPeers()
	accepting := known
	// The start of a recovery discards the peers' statuses, but a disk failure leaves the epoch valid.
	if local, err := r.getLocalStatus(context.Background()); err == nil && local.Failed {
		accepting = view.GetPeers()
	}
	for member := range known.All() {
		if epoch.Less(view.States[member].Status.MinEpochs[view.Self]) {
			accepting.Remove(member)
		}
	}
	return view.IsMajority(accepting)
}
