# A disk that was replaced at its upgrade lets a discarded backup in (open)

**Found by** an independent model tester.

**How it shows.** One of seven nodes gets an empty disk during the upgrade from 4560ac0. Later the cluster is restored with clocks that are slow, though past the time of the upgrade, and one node is then restored
from the discarded history. GETs get 503. After the vouch that status asks for, an acknowledged object is 404 and a deleted one is back. It showed in 4 of 17 attempts, in 0 of 12 before a7459b4,
and in 3 of 3 at dc3f611, which refuses no disk.

**Cause.** From reading: `planFork` and `planRepeatedUpgradeFork` both skip the emptied disk, so its member records an upgrade fork only at the restore. Depending on the order of the recoveries,
`isAfterUpgrade` then ignores the fork of the restore.

**Why it is open.** No fix has been tried. That member could record its upgrade fork at its first recovery.

**Test.** `TestDiscardedBackupIsRefusedAfterADiskWasReplacedAtTheUpgrade` is expected to fail.
