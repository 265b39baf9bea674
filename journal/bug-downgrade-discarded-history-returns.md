# A backup from an upgrade that was undone returned, or overruled the cluster

**Found by** an independent model tester, on real processes.

**Symptom.** A cluster was upgraded, returned to the earlier release and its backup, and upgraded again. A node that was then restored from the first upgrade revived 20 discarded
objects. If that happened before the second upgrade had ended, all six current disks counted as discarded, and the advised vouch deleted 20 acknowledged writes.

**Cause.** Neither the return nor the upgrade stored a fork. And the current disks kept their counters until the last node was upgraded, so any clock value passed as a later state.

**Fix.**

1. A node takes its clock incarnation [at its own upgrade](bug-upgrade-recovery-stops-cluster.md), and stores a fork from its last checkpoint.
2. The member had only counters before that fork. A disk that knows a clock checkpoint within it is therefore discarded, even if its own member was never upgraded again.
3. A majority of disks with only counters [keeps its later records](bug-mark-ahead-hides-discarded-backup.md) in the drop pass.
4. While no node has been upgraded again, the earlier release cannot refuse the restored disk, so that disk refuses: a recovering node accepts no connection with
   a member that votes under a counter, if it knows a fork of that member.

**Open, with no possible fix.** If the nodes of the earlier release reboot too, the discarded history is merged. Take two branches of one backup: X stays at the earlier release, and U is upgraded.
Either the cluster ran U and returned to X, and one node is restored from U; or it ran X and returned to U, and the others are restored from X. The disks are the same in both cases
apart from their times, since the earlier release records no restore, and the correct results are opposite. The status reports a possible data loss, and the third part keeps the later writes.
The fourth part also needs that fork, so it misses an upgrade that was undone before it reached those members.

A backup that an earlier release has discarded likewise equals a valid one until its node has voted after its upgrade. Distrusting every old disk of format 2 was rejected:
a plain upgrade after a damaged end of the log would need a vouch, and a discarded disk with the higher counters would still pass.

**Tests.** `TestHistoryOfEarlierUpgradeStaysDiscarded` and `TestHistoryOfEarlierUpgradeReachesNoVoterOfTheEarlierRelease` in `test/interleaving`. The open cases are expected failures:
`TestHistoryOfEarlierUpgradeReturnsBeforeAnyNodeIsUpgraded`, which also checks the third part, and `TestHistoryThatAnEarlierReleaseDiscardedReturnsBeforeItsNodeIsUpgraded`.

**Cost.** One of each member's eight forks.
