// Package membership adds and removes members while the cluster serves. An operator's command only records the goal, and any
// voter takes the steps toward it. docs/architecture.md has the rules.
package membership

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"plenum/internal/ctxtime"
	"plenum/internal/members"
	"plenum/internal/quorum"
	"plenum/internal/record"
	"plenum/internal/repair"
	"plenum/internal/replica"
	"plenum/internal/wire"
)

// These count Options.Interval. No wait affects safety.
const (
	// settleIntervals let the rounds of the previous membership end before a step voids them.
	settleIntervals = 2
	// adoptionIntervals bound the wait for a reachable member to adopt a membership, and transferIntervals that for its transfer
	// once a majority has finished. It would otherwise have to recover.
	adoptionIntervals, transferIntervals = 10, 60
	// lookupIntervals separate the searches for a successor whose proposer has stopped before adopting it.
	lookupIntervals = 5
)

// Options configures a Changer.
type Options struct {
	Cluster     *members.Cluster
	Coordinator *quorum.Coordinator
	Repairer    *repair.Repairer
	// Addresses has the peer addresses in this node's configuration file, by name.
	Addresses map[string]string
	// Interval is repair.Options.StatusInterval.
	Interval time.Duration
	Logger   *slog.Logger
}

// Changer is one member's part in the changes of the membership. Its methods are safe for concurrent use.
type Changer struct{ options Options }

// New returns a Changer that takes no step until Run.
func New(options Options) *Changer {
	options.Interval = cmp.Or(options.Interval, time.Second)
	return &Changer{options}
}

func (c *Changer) getState(ctx context.Context) *state {
	return &state{c.options.Cluster.GetMembership(), c.options.Repairer.GetStatuses(ctx)}
}

// Run takes the steps of each change until ctx ends. Each voter leaves a step to the lower ones for a while.
func (c *Changer) Run(ctx context.Context) {
	view, interval := c.options.Cluster, c.options.Interval
	var current *replica.Membership
	var adoptionTime, dueTime time.Time
	for lookupTime, delay := time.Now(), interval; ctxtime.Sleep(ctx, delay) == nil; {
		if adopted := view.GetMembership(); adopted != current {
			current, adoptionTime, dueTime = adopted, time.Now(), time.Time{}
		}
		if delay = interval; !view.Local.GetHeader().Voting {
			continue
		}
		if time.Since(lookupTime) >= lookupIntervals*interval {
			lookupTime = time.Now()
			c.logFailure(ctx, c.adoptStoredSuccessor(ctx, current))
		}
		if current.SelectChanging() == 0 {
			continue
		}
		s := &state{current, c.options.Repairer.GetStatuses(ctx)}
		next := s.planStep()
		if delay = interval / 4; next == nil || !s.IsMajority(s.selectWorking(nil)) {
			dueTime = time.Time{}
			continue
		}
		dueTime = cmp.Or(dueTime, time.Now())
		switch rank := time.Duration(s.selectWorking(nil).GetRank(view.Self, 0)); {
		case time.Since(adoptionTime) < (settleIntervals+2*rank)*interval || time.Since(dueTime) < 2*rank*interval:
		case s.selectBehind() != 0 && time.Since(adoptionTime) < adoptionIntervals*interval:
		case next.RequiredTransfer != s.RequiredTransfer && s.selectUntransferred() != 0 && time.Since(dueTime) < transferIntervals*interval:
		default:
			_, err := c.propose(ctx, current, next)
			c.logFailure(ctx, err)
			delay = interval
		}
	}
}

func (c *Changer) logFailure(ctx context.Context, err error) {
	if err != nil && ctx.Err() == nil {
		c.options.Logger.Warn("a step of a change of the members failed, and is repeated", "error", err)
	}
}

// getSuccessorKey returns the key of the record with the successor of current. It is written once, so the members agree on that.
func getSuccessorKey(current *replica.Membership) string {
	return fmt.Sprintf("%c%d/%016x", record.MembershipKeySpace, current.Number, current.ID)
}

var errHasSuccessor = errors.New("the membership has a successor")

// propose tries to commit next as the successor of current, and adopts whichever is committed. isAccepted means that this is next.
func (c *Changer) propose(ctx context.Context, current, next *replica.Membership) (isAccepted bool, err error) {
	key := getSuccessorKey(current)
	write, err := c.options.Coordinator.BeginConditionalWrite(ctx, key, nil, quorum.Condition{Check: func(stored *record.Record) error {
		if stored.IsLive() {
			return errHasSuccessor
		}
		return nil
	}})
	if err == nil {
		err = write.Commit(ctx, nil, []replica.Item{{Entry: replica.Entry{Record: record.Record{Key: key, Metadata: wire.Append(nil, next)}}}})
	}
	if errors.Is(err, errHasSuccessor) {
		return false, c.adoptSuccessor(ctx, current)
	} else if err != nil {
		return false, err
	}
	return true, c.adopt(ctx, next)
}

// adoptStoredSuccessor is adoptSuccessor if this member has a record for that.
func (c *Changer) adoptStoredSuccessor(ctx context.Context, current *replica.Membership) error {
	var local quorum.Value
	if isStored := c.options.Coordinator.ReadLocal(getSuccessorKey(current), &local) == nil && local.IsLive(); !isStored {
		return nil
	}
	return c.adoptSuccessor(ctx, current)
}

// adoptSuccessor adopts the successor of current, if one is committed.
func (c *Changer) adoptSuccessor(ctx context.Context, current *replica.Membership) error {
	values, successor := make([]quorum.Value, 1), new(replica.Membership)
	if _, err := c.options.Coordinator.Read(ctx, quorum.ConsistencyQuorum, []string{getSuccessorKey(current)}, values); err != nil || !values[0].IsLive() {
		return err
	}
	if err := wire.Decode(values[0].Metadata, successor); err != nil {
		return fmt.Errorf("decode the successor of membership %d: %w", current.Number, err)
	}
	return c.adopt(ctx, successor)
}

func (c *Changer) adopt(ctx context.Context, next *replica.Membership) error {
	s := &state{Membership: next}
	c.options.Logger.Info("the members are changing", "number", next.Number, "members", s.joinNames(next.Members),
		"old_voters", s.joinNames(next.OldVoters), "new_voters", s.joinNames(next.NewVoters), "leaving", s.joinNames(next.Leaving))
	return c.options.Repairer.AdoptMembership(ctx, next)
}
