package repair

import (
	"context"
	"fmt"
	"slices"

	"plenum/internal/pull"
	"plenum/internal/record"
	"plenum/internal/replica"
)

// finishPending stores the pending history records of votes.unanimous on all members, since a purge would lose them.
// It removes the tombstones from votes for which that fails.
func (c *collector) finishPending(ctx context.Context, votes *batchVotes) error {
	if len(votes.withPending) == 0 {
		return nil
	}
	request := &replica.ApplyRequest{Origin: votes.origin, Background: true}
	var owners []record.Version
	for index := range votes.withPending {
		for _, pending := range votes.withPending[index].GetPendingRecords() {
			request.Items = append(request.Items, replica.Item{Entry: replica.Entry{Record: pending}})
			owners = append(owners, votes.withPending[index].Version)
		}
	}
	applied, err := pull.CallAllMembers(ctx, c.puller, votes.configuration, replica.Replica.Apply, request)
	if err != nil {
		return fmt.Errorf("apply the pending history records: %w", err)
	}
	isUnfinished := map[record.Version]bool{}
	for member := range votes.configuration.Members.All() {
		for index, result := range applied[member].Results {
			if result.Outcome != replica.Stored {
				isUnfinished[owners[index]] = true
			}
		}
	}
	votes.unanimous = slices.DeleteFunc(slices.Clone(votes.unanimous), func(tombstone record.KeyVersion) bool { return isUnfinished[tombstone.Version] })
	return nil
}

// addPending notes a tombstone that is unanimous, if it has pending history records.
func (v *batchVotes) addPending(tombstone *replica.Entry) {
	if len(tombstone.GetPending()) > 0 && !tombstone.Confirmed {
		v.withPending = append(v.withPending, tombstone.Record)
	}
}
