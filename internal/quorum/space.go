package quorum

import (
	"context"
	"errors"
	"fmt"
	"math"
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
	return c.joinSpacePoll(items[index].BodySize())
}

func (c *Coordinator) joinSpacePoll(size int64) error {
	_, err, _ := c.space.polls.Do(strconv.FormatInt(size, 10), func() (any, error) { return nil, c.pollSpace(size) })
	return err
}

// errBodyDisksAbsent makes the client retry, since those disks may return.
var errBodyDisksAbsent = fmt.Errorf("%w: too many nodes have no usable body disk", ErrNoQuorum)

// explainRefusal returns err, or errBodyDisksAbsent if that has caused an ErrDiskFull. A member's refusal is the same for both.
func (c *Coordinator) explainRefusal(err error) error {
	if errors.Is(err, ErrDiskFull) {
		if cause := c.joinSpacePoll(math.MaxInt64); errors.Is(cause, errBodyDisksAbsent) {
			return cause
		}
	}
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
	var accepting, notFull, lackingDisks cluster.Set
	// The pending replies may decide whether a majority accepts, or else whether the absent disks would complete one.
	isUndecided := func(members cluster.Set) bool { return !isMajority(members) && isMajority(members|p.pending) }
	for p.askAll(); (isUndecided(accepting) || isUndecided(accepting|lackingDisks)) && p.receive(nil); {
		accepting, notFull, lackingDisks = 0, 0, 0
		for member := range p.Voters.All() {
			if p.replies[member].HasSpaceFor(size) {
				accepting.Add(member)
			} else if p.replies[member].LacksBodyDisks() {
				lackingDisks.Add(member)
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
	case lackingDisks != 0 && isMajority(accepting|lackingDisks|p.pending):
		return c.describeFailure(errBodyDisksAbsent, accepting)
	case accepting != p.Voters && !isMajority(accepting|p.pending):
		return c.describeFailure(ErrDiskFull, accepting)
	default:
		return c.describeFailure(ErrNoQuorum, accepting)
	}
}
