# One restore from before the upgrade made valid backups of other nodes count as discarded

**Found by** an independent model tester, on real processes.

**Symptom.** One node was restored from a backup from before the upgrade, with the documented vouch. Later backups of the other nodes then needed a vouch too, in a cascade. No data was lost.

**Cause.** A member marks its own disk as discarded with a fork that skips all its earlier states, valid ones included. `isDiscardedBy` took that fork as evidence
against each superseded disk that knew one of those states.

**Fix.** Such a fork has `DiscardedDiskMark`, and is no evidence against another member. A mark of 0 would not identify it, because a recovery of empty disks may have that too.

**Test.** `TestRestoreFromBeforeUpgradeKeepsOtherBackupValid` in `test/interleaving`.

**Cost.** A few bytes for each such fork.
