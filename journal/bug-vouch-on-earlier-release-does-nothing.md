# During an upgrade, the advised vouch did nothing on a node of the earlier release

**Fixed. Found by** an independent model tester, on real processes.

**How it showed.** During an upgrade from 4560ac0, an upgraded node was restored from its backup in disk format 2. Status advised `plenum vouch` "on any node". On a node that still ran 4560ac0,
the command reported success, and the restored node kept waiting. The others served.

**Cause.** Every node shows the advice of the restored one. `Vouch` of 4560ac0 knows no discarded disks, and returns as soon as a majority votes.

**Fix.** The advice names the restored node, which runs this release if it gives that advice. The manual says so too. The command of the earlier release cannot be changed.
The advice after the loss of a majority still says "any node": no majority votes then, so that release sends the vouch.

**Test.** `TestAdviceForADiscardedDiskNamesTheNodeForTheVouch` in `internal/recovery` failed without the fix.

**Cost.** None.
