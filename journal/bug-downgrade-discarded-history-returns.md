# A backup from an upgrade that was undone returned, or overruled the cluster

**Found by** an independent model tester, on real processes.

**Symptom.** A cluster was upgraded, returned to the earlier release and its backup, and upgraded again. A node that was then restored from the first upgrade revived 20 discarded
objects. If that happened before the second upgrade had ended, all six current disks counted as discarded, and the advised vouch deleted 20 acknowledged writes.

**Cause.** Neither the return nor the upgrade stored a fork. And the current disks kept their counters until the last node was upgraded, so any clock value passed as a later state.

**Fix.**

1. A node takes its clock incarnation [at its own upgrade](bug-upgrade-recovery-stops-cluster.md), and stores a fork from its last checkpoint.
2. The member had only counters before that fork. A disk that knows a clock checkpoint within it is therefore discarded, even if its own member was never upgraded again.
3. A checkpoint records the member's mark, which dates a disk that has only counters. If the disk has voted after the clock incarnation that would discard it, it counts only as an old copy.

**Open.** While no node has been upgraded again, the discarded history is merged. The third part then keeps the later writes, unless that history has purged a later tombstone, and the
status reports a possible data loss. A voter of the earlier release cannot refuse that disk. Letting a dated disk discard the others was rejected: one old backup with a fast clock would overrule all current disks.

**Tests.** `TestHistoryOfEarlierUpgradeStaysDiscarded` in `test/interleaving`. `TestHistoryOfEarlierUpgradeReturnsBeforeAnyNodeIsUpgraded` checks the third part, and has the open case as an expected failure.

**Cost.** One of each member's eight forks, and one number in the member state.
