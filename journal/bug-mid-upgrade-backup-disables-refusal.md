# A restore to a backup from during the upgrade lets a discarded backup in

**Open. Found by** an independent model tester, on real processes.

**How it showed.** The last node of a rolling upgrade from 4560ac0 was backed up just before its upgrade. The cluster later returned to that backup, with clocks that were slow, though past
the time of the upgrade. That node was then restored from the discarded history. No node voted, and GETs got 503. After a vouch, an acknowledged object was 404, and a deleted and a discarded one were back.
It showed in 6 of 7 attempts, in 0 of 4 with correct clocks, and in 0 of 4 with a backup from just after that node's upgrade. 4560ac0 alone also serves the discarded object.

**Cause.** The backup is in disk format 2, so it has the peers' clock checkpoints but none of their forks. At the restore, each peer therefore records a repeated upgrade fork.
If one of them is not below the restore fork of the restored node, `isAfterUpgrade` makes that fork inconclusive, and the handshake accepts the discarded disk.
[A disk that was replaced at its upgrade](bug-upgrade-fork-disables-refusal.md) had the same effect.

**Test.** `TestDiscardedBackupIsRefusedAfterARestoreToABackupFromDuringTheUpgrade` in `test/interleaving` is an expected failure.
