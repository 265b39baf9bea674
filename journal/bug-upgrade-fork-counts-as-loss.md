# After a past loss, a disk that was replaced during the upgrade made a valid backup count as discarded

**Found by** an independent model tester, on real processes. It is a regression of [an earlier fix](bug-old-loss-makes-valid-backup-abandoned.md).

**Symptom.** A cluster had had a loss under 4560ac0. One node got an empty disk at its upgrade. Another node's valid backup from during the upgrade then needed `plenum vouch`. No data was lost.

**Cause.** `planFork` took any fork to mean that the loss had happened under a release with forks. Since every upgrade stores one, the emptied node forked from checkpoint zero.

**Fix.** The fork of an upgrade does not count there, nor does the one that marks a discarded disk.

**Test.** `TestReplacedDiskForksOnlyAfterALossyFork` in `internal/recovery`.

**Cost.** None.
