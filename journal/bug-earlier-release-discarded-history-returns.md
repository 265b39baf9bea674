# A history that an earlier release had discarded returned

**Found by** a model developer, as the remainder of [the eviction of forks](bug-power-losses-evict-fork.md).

**Symptom.** A cluster was returned to a backup under disk format 2, and upgraded. One node was then restored from a backup of the discarded history.
Its objects returned. If that history had seen more reboots, its higher incarnations also made the current disks look old.

**Cause.** Earlier releases stored no forks, and counted incarnations from 1. An upgraded node that kept its witness also kept its counter.

**Fix.** Each voter records in the gossip that it runs this release. Once all have done so and vote, each recovers once, in turn, and so takes its incarnation
from the clock. A disk that then returns with a counter is from before the upgrade. It counts as discarded: it keeps what the others hold, and drops the rest
only after `plenum vouch`.

| Other option | Result |
|---|---|
| Distrust only a backup that predates a reported loss | Built first. It misses a restore of all disks across a reboot, which reports none |
| Recognize the backup by a later checkpoint alone | Witnesses keep those, so returning the whole cluster to that backup needed a vouch |
| Raise the incarnation of a voter without a recovery | No majority would know it first, so its uniqueness would depend on the clock |

**Limit.** The protection starts with those recoveries, seconds after the last node's upgrade. They wait while a member is down.

**Test.** `TestHistoryThatAnEarlierReleaseDiscardedStaysDiscarded` in `test/interleaving`. It was an expected failure, and now also gives the discarded history the higher counters.
The same run on real processes, from 4560ac0, passed with no failed PUT during the recoveries.

**Cost.** One recovery for each member, without a copy. A valid backup from before the upgrade needs `plenum vouch` if it has objects that were deleted since.

**Later changes.** The recovery [moved to each node's own upgrade](bug-upgrade-recovery-stops-cluster.md), and the evidence to [a vector of its own](bug-backup-during-upgrade-is-discarded.md).
