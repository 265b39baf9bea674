# A disk that was replaced at its upgrade let a discarded backup in

**Found by** an independent model tester.

**How it showed.** One of seven nodes got an empty disk during the upgrade from 4560ac0. Later the cluster was restored with clocks that were slow, though past the time of the upgrade, and one node was then restored
from the discarded history. GETs got 503. After the vouch that status asked for, an acknowledged object was 404 and a deleted one was back. It showed in 4 of 17 attempts, in 0 of 12 before a7459b4,
and in 3 of 3 at dc3f611, which refuses no disk.

**Cause.** `planFork` and `planRepeatedUpgradeFork` both skipped the emptied disk, so its member recorded its upgrade only at its next recovery. If that was the restore, and came after the recovery
of the restored node, `isAfterUpgrade` ignored that node's fork.

**Fix.** A recovery that would leave its member without any fork records the upgrade, also after a counter. That covers a disk that is restored from a backup at its upgrade too.
The fork is the one that the next start used to add, and skips no state. A recovery that makes another fork adds none: a restore of the cluster from a backup of the earlier release would
otherwise have upgrade forks after its own.

**Test.** `TestDiscardedBackupIsRefusedAfterADiskWasReplacedAtTheUpgrade` in `test/interleaving` failed in 10 of 10 runs without the fix.

**Cost.** None in time: the node saves the recovery at its next start. Its backups from during the upgrade now have a fork like any other upgraded node's, and so share
[their limit](bug-canary-backup-called-discarded.md), which is [a regression for those backups](bug-replaced-canary-backup-called-discarded.md).
