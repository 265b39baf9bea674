package content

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
	"plenum/internal/members"
	"plenum/internal/record"
	"plenum/internal/replica"
)

// Space keeps new objects from being sent while too many members are full. Each refused
// write would otherwise stay on the members that have space, and fill them too (journal/full-disks.md).
type Space struct {
	client *members.Client
	// isShort is set when a write fails for lack of space, and cleared when a majority is not full.
	isShort atomic.Bool
	// polls has one call of pollSpace for each body size.
	polls singleflight.Group
}

// NewSpace returns a Space that polls the members through client.
func NewSpace(client *members.Client) *Space { return &Space{client: client} }

// MarkShort records that a write has failed for lack of space.
func (s *Space) MarkShort() { s.isShort.Store(true) }

// CheckSpace returns an error if items has a new object that a majority would not accept.
// It costs a round trip only while space is short.
func (s *Space) CheckSpace(items []replica.Item) error {
	if !s.isShort.Load() {
		return nil
	}
	index := slices.IndexFunc(items, func(item replica.Item) bool {
		return !item.Tombstone && len(item.Blobs) == 0 && item.Key[0] == record.ObjectKeySpace &&
			!item.IsBodyOmitted() && len(item.GetPending()) == 0
	})
	if index < 0 {
		return nil
	}
	return s.joinSpacePoll(items[index].BodySize())
}

func (s *Space) joinSpacePoll(size int64) error {
	_, err, _ := s.polls.Do(strconv.FormatInt(size, 10), func() (any, error) { return nil, s.pollSpace(size) })
	return err
}

// errBodyDisksAbsent makes the client retry, since those disks may return.
var errBodyDisksAbsent = fmt.Errorf("%w: too many nodes have no usable body disk", members.ErrNoQuorum)

// ExplainRefusal returns err, or errBodyDisksAbsent if that has caused an replica.ErrDiskFull. A member's refusal is the same for both.
func (s *Space) ExplainRefusal(err error) error {
	if errors.Is(err, replica.ErrDiskFull) {
		if cause := s.joinSpacePoll(math.MaxInt64); errors.Is(cause, errBodyDisksAbsent) {
			return cause
		}
	}
	return err
}

// pollSpace returns nil if a majority has space for a body of size bytes.
func (s *Space) pollSpace(size int64) error {
	c := s.client
	p := members.NewPoll(c.Lifetime, c, c.GetConfiguration().Members, members.RefusalDelay,
		func(ctx context.Context, target replica.Replica) (*replica.StatusReply, error) {
			return target.GetStatus(ctx, &replica.StatusRequest{OmitReport: true})
		})
	defer p.Release()
	isMajority := p.IsMajority
	var accepting, notFull, lackingDisks cluster.Set
	// The pending replies may decide whether a majority accepts, or else whether the absent disks would complete one.
	isUndecided := func(members cluster.Set) bool { return !isMajority(members) && isMajority(members|p.Pending) }
	for p.AskAll(); (isUndecided(accepting) || isUndecided(accepting|lackingDisks)) && p.Receive(nil); {
		accepting, notFull, lackingDisks = 0, 0, 0
		for member := range p.Voters.All() {
			if p.Responses[member].HasSpaceFor(size) {
				accepting.Add(member)
			} else if p.Responses[member].LacksBodyDisks() {
				lackingDisks.Add(member)
			}
			if !p.Responses[member].DiskFull {
				notFull.Add(member)
			}
		}
	}
	switch {
	case isMajority(accepting):
		s.isShort.Store(!isMajority(notFull))
		return nil
	case lackingDisks != 0 && isMajority(accepting|lackingDisks|p.Pending):
		return c.DescribeFailure(errBodyDisksAbsent, accepting)
	case accepting != p.Voters && !isMajority(accepting|p.Pending):
		return c.DescribeFailure(replica.ErrDiskFull, accepting)
	default:
		return c.DescribeFailure(members.ErrNoQuorum, accepting)
	}
}
