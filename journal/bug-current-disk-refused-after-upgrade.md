# A current disk was refused as another history after an upgrade

**Found by** an independent model tester, on real processes. It came with [the handshake's refusal](bug-slow-clocks-let-discarded-history-win.md).

**Symptom.** Two of seven nodes were upgraded. One died, and the other got an empty disk. After the remaining upgrades and a power loss, no node voted, with no end.

**Cause.** An earlier release stores no forks. The emptied node recovered without its own fork, which only the dead node had. The handshake took that for another history.

**Fix.** A fork is evidence only if every member stored forks at its time: each has one, and none has a later upgrade fork.
A first attempt exempted only disks that had lost all their forks. A disk that is restored from a backup from during the upgrade was still refused.

**Test.** `TestDiskReplacedDuringUpgradeIsAcceptedWithoutItsEarlierFork` in `test/interleaving`, with an emptied and a restored disk. Each failed without the fix.

**Cost.** The refusal does not protect a restore with slow clocks whose incarnations are below those of the last node's upgrade.
