package repair

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"plenum/internal/cluster"
	"plenum/internal/ctxtime"
	"plenum/internal/pull"
	"plenum/internal/recovery"
	"plenum/internal/replica"
)

const (
	// vouchSettleRounds is the number of rounds with unchanged incarnations after
	// which Vouch leaves the members to finish a long recovery by themselves.
	vouchSettleRounds = 30
	// unreachableTimeout is how long a command waits for a member that the monitor
	// finds unreachable.
	unreachableTimeout = 250 * time.Millisecond
)

// Vouch asserts that the current disks among the reachable members hold every
// acknowledged write. Each recovering member then votes once it has synced with the
// others, as if there were no further members. If all members are reachable, stale
// disks drop the records that no current one holds. Disks from a discarded history do so too.
//
// Vouch fails as recovery.View.CheckVouch does, or if a member keeps refusing the assertion. That lapses when
// one of the members restarts. Vouch returns when a majority votes and no such disk is left, or after a few
// seconds if the members have accepted the assertion and are still copying records.
func (r *Repairer) Vouch(ctx context.Context) error {
	var previous replica.VouchRequest
	failedRounds := 0
	// The first round merges what the members know about each other's disks.
	if _, err := r.pollMembers(ctx); err != nil {
		return err
	}
	for settledRounds := 0; settledRounds < vouchSettleRounds; settledRounds++ {
		view, err := r.pollMembers(ctx)
		if err == nil {
			err = view.CheckVouch()
		}
		if err != nil || view.IsMajority(view.Select(recovery.DiskVoting)) && view.SelectAbandoned() == 0 {
			return err
		}
		reachable := slices.Collect(view.SelectReachable().All())
		var request replica.VouchRequest
		for _, member := range reachable {
			request.Incarnations[member] = view.States[member].Status.Incarnation
		}
		// A member without an incarnation could not be told from an unreachable one.
		isAccepted := !slices.ContainsFunc(reachable, func(member int) bool { return request.Incarnations[member] == 0 })
		if isAccepted {
			_, errs := pull.CallEach(reachable, func(member int) (*replica.Header, error) {
				return pull.Call(ctx, r.puller, member, replica.Replica.Vouch, &request)
			})
			if failure := errors.Join(errs...); failure != nil {
				if isAccepted, failedRounds = false, failedRounds+1; failedRounds == vouchSettleRounds {
					return fmt.Errorf("vouch for %s: %w", r.joinNames(view.SelectReachable()), failure)
				}
			}
		}
		if !isAccepted || request != previous {
			settledRounds, previous = 0, request
		}
		if err := ctxtime.Sleep(ctx, r.options.RecoveryInterval); err != nil {
			return fmt.Errorf("vouch for %s: %w", r.joinNames(view.SelectReachable()), err)
		}
	}
	return nil
}

// Vouch refuses an assertion that this member needs but cannot use, because it names an unreachable peer.
func (p reportingReplica) Vouch(ctx context.Context, request *replica.VouchRequest) (*replica.Header, error) {
	view := p.repairer.getTrackedView()
	for member := range (view.GetPeers() &^ view.SelectReachable()).All() {
		if request.Incarnations[member] != 0 && !p.repairer.isVoting() {
			return nil, fmt.Errorf("%[1]s cannot reach %[2]s: reconnect them, or run `plenum vouch` on %[1]s",
				view.Names[view.Self], view.Names[member])
		}
	}
	return p.Replica.Vouch(ctx, request)
}

// pollMembers reads and merges the state of all members now.
func (r *Repairer) pollMembers(ctx context.Context) (*recovery.View, error) {
	tracked, view := r.puller.GetPeers(), r.newView()
	peers, _ := pull.CallEach(r.peers, func(member int) (pull.Peer, error) {
		timeout := pull.StatusTimeout
		if !tracked[member].IsReachable() {
			timeout = unreachableTimeout
		}
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		return r.readPeerState(ctx, member, false)
	})
	for _, member := range r.peers {
		view.States[member] = recovery.Member(peers[member])
	}
	return view, r.mergeView(ctx, view)
}

// AcknowledgeDataLoss clears Report.PossibleDataLoss on all members. Those that are
// unreachable learn of that from their peers.
func (r *Repairer) AcknowledgeDataLoss(ctx context.Context) error {
	view, err := r.pollMembers(ctx)
	if err != nil {
		return err
	}
	gossip := &replica.Gossip{DataLoss: view.States[view.Self].Status.DataLoss}
	if !gossip.DataLoss.IsPending() {
		return nil
	}
	gossip.DataLoss.AcknowledgedAt = gossip.DataLoss.DetectedAt
	if _, err := r.mergeGossip(ctx, gossip); err != nil {
		return fmt.Errorf("store the acknowledgment: %w", err)
	}
	r.options.Logger.Warn("an operator acknowledged the possible data loss")
	_, err = r.sendGossip(ctx, view.SelectReachable()&view.GetPeers(), gossip, func(cluster.Set) bool { return false })
	r.logFailure(ctx, "some members will learn of the acknowledgment later", err)
	return nil
}

// ForceRecovery makes the member stop voting and recover as after a reboot. It
// is for a machine that was restored with its memory, and so with its witness.
func (r *Repairer) ForceRecovery(context.Context) error {
	if err := r.local.StopVoting("an operator forced recovery"); err != nil {
		return err
	}
	r.restartRecovery()
	return nil
}
