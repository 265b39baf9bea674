package repair

import (
	"context"
	"fmt"
	"slices"
	"time"

	"plenum/internal/record"
	"plenum/internal/replica"
)

// vouchSettleRounds is the number of rounds with unchanged incarnations after
// which Vouch leaves the members to finish a long recovery by themselves.
const vouchSettleRounds = 30

// Vouch asserts that the reachable members' disks hold every acknowledged write.
// Each recovering one among them then votes once it has certified the others,
// as if there were no further members. If the assertion is false, writes that
// only the unreachable members hold are missing until those return.
//
// Vouch fails unless a majority is reachable with disks that are not stale, and
// Cluster.Cover of them are not known to have lost data. A stale disk still needs
// its drop pass. The assertion lapses when one of the members restarts. Vouch
// returns when a majority votes, or after a few seconds if the members have
// accepted the assertion and are still copying records.
func (r *Repairer) Vouch(ctx context.Context) error {
	var previous record.Incarnations
	for settledRounds := 0; settledRounds < vouchSettleRounds; settledRounds++ {
		statuses := r.broadcastStatus(ctx, r.getMembers(), &replica.StatusRequest{OmitReport: true})
		var minEpochs record.Epochs
		reachable := slices.DeleteFunc(r.getMembers(), func(member int) bool { return statuses[member] == nil || statuses[member].Failed })
		for _, member := range reachable {
			minEpochs.Merge(&statuses[member].MinEpochs)
		}
		var vouched record.Incarnations
		var emptied []int
		voterCount, currentCount := 0, 0
		for _, member := range reachable {
			status := statuses[member]
			vouched[member] = status.Incarnation
			if status.Voting {
				voterCount++
			}
			if status.Voting || !isStale(member, status, &minEpochs) {
				currentCount++
				if status.DataLost {
					emptied = append(emptied, member)
				}
			}
		}
		if currentCount < r.cluster.Majority() {
			return fmt.Errorf("vouch needs %d reachable members whose disks are not stale, and there are %d (reachable: %s)",
				r.cluster.Majority(), currentCount, r.joinNames(reachable))
		}
		if completeCount := currentCount - len(emptied); completeCount < r.cluster.Cover() {
			return fmt.Errorf("vouch needs %d reachable members whose disks have lost no data, and there are %d (emptied or restored: %s); "+
				"start the unreachable members, with empty disks if theirs are lost for good", r.cluster.Cover(), completeCount, r.joinNames(emptied))
		}
		if voterCount >= r.cluster.Majority() {
			return nil
		}
		// A member without an incarnation could not be told from an unreachable one.
		complete := !slices.ContainsFunc(reachable, func(member int) bool { return vouched[member] == 0 })
		if complete {
			accepted := r.broadcastStatus(ctx, reachable, &replica.StatusRequest{Vouch: &vouched, OmitReport: true})
			complete = !slices.ContainsFunc(reachable, func(member int) bool { return accepted[member] == nil })
		}
		if !complete || vouched != previous {
			settledRounds, previous = 0, vouched
		}
		if err := sleep(ctx, r.options.RecoveryInterval); err != nil {
			return fmt.Errorf("vouch for %s: %w", r.joinNames(reachable), err)
		}
	}
	return nil
}

// broadcastStatus returns the reply of each of members, or nil if it failed.
// It does not wait long for members that the monitor finds unreachable.
func (r *Repairer) broadcastStatus(ctx context.Context, members []int, request *replica.StatusRequest) [record.MaxMembers]*replica.StatusReply {
	state := r.tracker.getState()
	statuses, _ := callEach(members, func(member int) (*replica.StatusReply, error) {
		if member == r.cluster.Self {
			return r.GetReplica().GetStatus(ctx, request)
		}
		timeout := statusTimeout
		if state.peers[member].isUnreachable() {
			timeout = 250 * time.Millisecond
		}
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		return r.cluster.Replicas[member].GetStatus(ctx, request)
	})
	return statuses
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
