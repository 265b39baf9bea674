package quorum

import (
	"context"
	"slices"
	"strconv"
	"sync/atomic"

	"golang.org/x/sync/singleflight"

	"plenum/internal/cluster"
	"plenum/internal/record"
	"plenum/internal/replica"
)

// spaceState keeps new objects from being sent while too many members are full. Each refused
// write would otherwise stay on the members that have space, and fill them too (journal/full-disks.md).
type spaceState struct {
	// isShort is set when a write fails for lack of space, and cleared when a majority is not full.
	isShort atomic.Bool
	// polls has one call of pollSpace for each body size.
	polls singleflight.Group
}

// checkSpace returns an error if items has a new object that a majority would not accept.
// It costs a round trip only while space is short.
func (c *Coordinator) checkSpace(items []replica.Item) error {
	if !c.space.isShort.Load() {
		return nil
	}
	index := slices.IndexFunc(items, func(item replica.Item) bool {
		return !item.Tombstone && len(item.Blobs) == 0 && item.Key[0] == record.ObjectKeySpace
	})
	if index < 0 {
		return nil
	}
	size := items[index].BodySize()
	_, err, _ := c.space.polls.Do(strconv.FormatInt(size, 10), func() (any, error) { return nil, c.pollSpace(size) })
	return err
}

// pollSpace returns nil if a majority has space for a body of size bytes.
func (c *Coordinator) pollSpace(size int64) error {
	p := newPoll(c.lifetime, c, c.configuration.Members, refusalDelay,
		func(ctx context.Context, target replica.Replica) (*replica.StatusReply, error) {
			return target.GetStatus(ctx, &replica.StatusRequest{OmitReport: true})
		})
	defer p.release()
	isMajority := c.configuration.IsMajority
	var accepting, notFull cluster.Set
	for p.askAll(); !isMajority(accepting) && isMajority(accepting|p.pending) && p.receive(nil); {
		accepting, notFull = 0, 0
		for member := range p.Voters.All() {
			if p.replies[member].HasSpaceFor(size) {
				accepting.Add(member)
			}
			if !p.replies[member].DiskFull {
				notFull.Add(member)
			}
		}
	}
	switch {
	case isMajority(accepting):
		c.space.isShort.Store(!isMajority(notFull))
		return nil
	case accepting != p.Voters && !isMajority(accepting|p.pending):
		return c.describeFailure(ErrDiskFull, accepting)
	default:
		return c.describeFailure(ErrNoQuorum, accepting)
	}
}
