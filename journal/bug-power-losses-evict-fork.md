# Eight power losses evicted the fork of a cluster restore

**Found by** an independent model tester, on real processes.

**Symptom.** After a restore of the cluster and eight power losses, one node was restored from the discarded history. It voted
without a vouch, and all 20 discarded objects returned.

**Cause.** Each reboot of a majority is a [fork](bug-backup-from-before-rollback-discards-writes.md), and a member keeps eight.
A disk from before them counted as merely old.

**Fix.** Such a disk counts as discarded: its records are kept and not served until an operator vouches. Evicting the forks
of intact disks first would have been wrong, because a restore of all disks with a reboot makes exactly such forks.

**Remainder.** A restore under a release without forks left no record; see [that bug](bug-earlier-release-discarded-history-returns.md).

**Test.** `TestDiscardedHistoryStaysDiscardedAfterItsForkIsEvicted` in `test/interleaving`.

**Cost.** A valid backup from before the last eight forks needs `plenum vouch`. The other nodes go on serving.
