# A restore to a backup from during the upgrade lets a discarded backup in

**Open. Found by** an independent model tester, on real processes.

**How it showed.** The last node of a rolling upgrade from 4560ac0 was backed up just before its upgrade. The cluster later returned to that backup, with clocks that were slow, though past
the time of the upgrade. That node was then restored from the discarded history. No node voted, and GETs got 503. After a vouch, an acknowledged object was 404, and a deleted and a discarded one were back.
It showed in 6 of 7 attempts, in 0 of 4 with correct clocks, and in 0 of 4 with a backup from just after that node's upgrade. 4560ac0 alone also serves the discarded object.

**Cause.** The backup is in disk format 2, so it has the peers' clock checkpoints but none of their forks. At the restore, each peer therefore records a repeated upgrade fork.
If one of them is not below the restore fork of the restored node, `isAfterUpgrade` makes that fork inconclusive, and the handshake accepts the discarded disk.
[A disk that was replaced at its upgrade](bug-upgrade-fork-disables-refusal.md) had the same effect.

**Test.** `TestDiscardedBackupIsRefusedAfterARestoreToABackupFromDuringTheUpgrade` in `test/interleaving` is an expected failure.

**Attempts.** Three prototypes made `isAfterUpgrade` ignore some repeated upgrade forks. None closed the case, and none was kept.

| Ignored repeated upgrade forks | The test still showed the bug | The script on seven processes |
|---|---|---|
| None (the current code) | In 105 of 105 runs | See above |
| Those without a valid incarnation, just below another fork of their member | In 5 of 20 runs | The bug showed in the first attempt |
| All without a valid incarnation | In 11 of 20 runs | The bug showed in the second attempt |
| All | In 3 of 40 runs | Not run |

The first two miss a peer whose fork keeps a valid incarnation. In the one failing run of the third whose forks were printed, the restored node had no restore fork at all, only its upgrade fork,
which `isAfterUpgrade` never counts. Counting such a fork is [an earlier attempt](bug-slow-clocks-let-discarded-history-win.md), which refused a current disk after a plain upgrade.

From reading, the third also has a risk of its own. A repeated upgrade fork can be a member's real upgrade, before which a peer can have lost its fork within one history. That peer's current disk
would then be refused. No test of that was built.
