package follower

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"plenum/internal/backup/feed"
	"plenum/internal/cluster"
	"plenum/internal/record"
)

const (
	// A node that differs is listed instead of split if it has at most leafSize keys, or if the counts differ by one in denseRatio.
	leafSize   = 128
	denseRatio = 16
	// maxComparisonTime is the time after which a comparison continues with new snapshots.
	maxComparisonTime = feed.MaxSnapshotAge / 2
)

var errSnapshotOld = errors.New("the snapshots are too old")

// comparison makes the index include the snapshot of one voter, and makes each selected key that changes pending.
//
// The snapshots of a cover hold every write that was acknowledged before they were opened, or a newer one, unless that was a
// tombstone and has been purged. A purge follows a commit on all members, which removes the deleted record and raises their clock floors
// above it. So the snapshot that was opened last lacks that record, and its clock floor tells it from a record that the voter has yet to copy.
type comparison struct {
	*Follower
	voter
	client feed.Client
	// dropBelow is 0, except for the last snapshot. The index forgets what that lacks, if its version has a lower Time.
	dropBelow uint64
	deadline  time.Time
}

// compareWithCover returns the time before which the index then includes all acknowledged writes. dropsAll ignores the clock floor.
func (f *Follower) compareWithCover(ctx context.Context, set *voterSet, dropsAll bool) (time.Time, error) {
	for {
		started := f.options.Now()
		err := f.compareWithSnapshots(ctx, set, dropsAll)
		if !errors.Is(err, errSnapshotOld) {
			return started, err
		}
		known, err := f.index.getDigest(node{shift: rootShift})
		if err != nil {
			return started, err
		}
		f.options.Logger.Info("listing the cluster's keys", "known_keys", known.Count)
	}
}

func (f *Follower) compareWithSnapshots(ctx context.Context, set *voterSet, dropsAll bool) (err error) {
	comparisons := make([]*comparison, set.countCover())
	for index := range comparisons {
		comparisons[index] = &comparison{Follower: f, voter: set.voters[index], deadline: time.Now().Add(maxComparisonTime)}
		defer func() { comparisons[index].closeSnapshot(ctx, err == nil) }()
	}
	var opens errgroup.Group
	for _, c := range comparisons[1:] {
		opens.Go(func() error { return c.openSnapshot(ctx) })
	}
	last := comparisons[0]
	if err := opens.Wait(); err != nil {
		return err
	} else if err := last.openSnapshot(ctx); err != nil {
		return err
	}
	var replies cluster.Replies
	for _, c := range comparisons {
		if c.state.CountsIn(set.configuration) && findConflict(&set.voters[0].state.Ancestry, c.state.Ancestry) == "" {
			replies.AddVoter(c.state.Member, c.state.Incarnation)
		}
		replies.Observe(&c.state.Incarnations)
	}
	if !set.configuration.IsCover(replies.Voters) {
		return errors.New("a node stopped voting at the start of the pass")
	}
	if last.dropBelow = last.state.ClockFloor + 1; dropsAll {
		last.dropBelow = math.MaxUint64
	}
	for _, c := range comparisons {
		if err := c.run(ctx); err != nil {
			return fmt.Errorf("compare with node %s: %w", c.Name, err)
		}
	}
	return nil
}

func (c *comparison) openSnapshot(ctx context.Context) (err error) {
	c.client, err = c.openClient(ctx, func(client feed.Client) (err error) {
		c.state, err = client.OpenSnapshot(ctx)
		return err
	})
	return err
}

func (c *comparison) closeSnapshot(ctx context.Context, isUsable bool) {
	switch {
	case c.client.Transport == nil:
	case isUsable && c.client.CloseSnapshot(ctx) == nil:
		c.putClient(c.client)
	default:
		_ = c.client.Close()
	}
}

func (c *comparison) run(ctx context.Context) error {
	if err := c.compareNodes(ctx, []node{{shift: rootShift}}); err != nil {
		return err
	}
	// A voter that may have lost an acknowledged write has only a mark for it, which no digest covers.
	for start := ""; ; {
		marks, err := c.client.ListMarks(ctx, start)
		if err != nil {
			return err
		} else if err := c.raiseVersions(marks); err != nil || len(marks) < feed.MaxKeys {
			return err
		}
		start = marks[len(marks)-1].Key + "\x00"
	}
}

// compareNodes goes from new to old, because each new version removes the one that it replaces from an older node.
func (c *comparison) compareNodes(ctx context.Context, nodes []node) error {
	if time.Now().After(c.deadline) {
		return errSnapshotOld
	}
	ranges := make([]record.VersionRange, len(nodes))
	for index, n := range nodes {
		ranges[index] = n.getRange()
	}
	digests, err := c.client.Summarize(ctx, ranges)
	if err != nil {
		return err
	}
	for index, n := range slices.Backward(nodes) {
		local, err := c.index.getDigest(n)
		if err != nil {
			return err
		}
		remote := digests[index]
		larger, smaller := max(local.Count, remote.Count), min(local.Count, remote.Count)
		switch {
		case local == remote, remote.Count == 0 && ranges[index].Start.Time >= c.dropBelow:
		case larger <= leafSize || (larger-smaller)*denseRatio >= larger || n.shift == 0:
			err = c.compareKeys(ctx, ranges[index])
		default:
			children := make([]node, childCount)
			for index := range children {
				children[index] = n.getChild(index)
			}
			err = c.compareNodes(ctx, children)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *comparison) compareKeys(ctx context.Context, versions record.VersionRange) error {
	for versions.Start != versions.End {
		if time.Now().After(c.deadline) {
			return errSnapshotOld
		}
		page, err := c.client.Scan(ctx, versions)
		if err != nil {
			return err
		} else if err := c.comparePage(ctx, record.VersionRange{Start: versions.Start, End: page.End}, page.Keys); err != nil {
			return err
		}
		versions.Start = page.End
	}
	return nil
}

// comparePage takes all keys that the snapshot has in versions.
func (c *comparison) comparePage(ctx context.Context, versions record.VersionRange, listed []record.KeyVersion) error {
	isKnown := make(map[record.KeyVersion]bool, len(listed))
	for _, write := range listed {
		isKnown[write] = false
	}
	var surplus []string
	err := c.index.scanVersions(versions, func(known record.KeyVersion) (err error) {
		if _, isListed := isKnown[known]; isListed {
			isKnown[known] = true
		} else if known.Version.Time < c.dropBelow {
			surplus = append(surplus, known.Key)
		}
		if len(surplus) == keysPerUpdate {
			err, surplus = errors.Join(c.dropKeys(surplus), ctx.Err()), surplus[:0]
		}
		return err
	})
	if err := errors.Join(err, c.dropKeys(surplus)); err != nil {
		return err
	}
	return c.raiseVersions(slices.DeleteFunc(listed, func(write record.KeyVersion) bool { return isKnown[write] }))
}

// dropKeys forgets keys that may have been deleted and purged.
func (c *comparison) dropKeys(keys []string) error {
	if len(keys) == 0 {
		return nil
	}
	u := c.index.beginUpdate()
	u.loadVersions(keys)
	stored, err := u.GetEntries(keys)
	u.check(err)
	for index, key := range keys {
		u.setVersion(key, record.Version{})
		// In another history, a lower version may replace the key's.
		if stored[index] != nil || c.dropBelow == math.MaxUint64 && c.options.Filter.Selects(key) {
			u.addPending(key, "")
		}
	}
	return u.commit()
}

// raiseVersions takes writes that may not be committed. The read of a pending key sets its version anew.
func (c *comparison) raiseVersions(writes []record.KeyVersion) error {
	if len(writes) == 0 {
		return nil
	}
	u := c.index.beginUpdate()
	u.loadVersions(record.GetKeys(writes))
	for _, write := range writes {
		if u.getVersion(write.Key).Less(write.Version) {
			if u.setVersion(write.Key, write.Version); c.options.Filter.Selects(write.Key) {
				u.addPending(write.Key, "")
			}
		}
	}
	return u.commit()
}
