package recovery

import (
	"time"

	"plenum/internal/cluster"
)

const (
	// DefaultMaxUnseenRollbacks lets six rebooted members of seven resume.
	DefaultMaxUnseenRollbacks = 2
	// AbsentMemberTimeout is how long a resume quorum waits for an unreachable member, and
	// SlowMemberTimeout how long for the certification of a reachable one.
	AbsentMemberTimeout, SlowMemberTimeout = 30 * time.Second, 5 * time.Second
)

// IsResumeQuorum reports whether the disks of members together hold every acknowledged write, although up to
// maxUnseenRollbacks of the rebooted ones may be old copies that no one recognizes. It is false unless the disk of
// Self is intact and among members. Disks that are known to be old or empty do not count.
func (v *View) IsResumeQuorum(members cluster.Set, maxUnseenRollbacks int) bool {
	return v.isResumeQuorum(members&v.SelectVoters(), members&v.Select(DiskIntact), maxUnseenRollbacks)
}

// isResumeQuorum requires a cover without the rebooted members that may be old. All members
// suffice for any maxUnseenRollbacks, since a write that a whole majority has lost is on no disk.
func (v *View) isResumeQuorum(voters, rebooted cluster.Set, maxUnseenRollbacks int) bool {
	counted := voters | rebooted
	distrustedCount := min(maxUnseenRollbacks, v.GetMajoritySize()-1, rebooted.Count())
	return rebooted.Contains(v.Self) && v.IsMajority(counted) && counted.Count()-distrustedCount >= v.GetCoverSize()
}
