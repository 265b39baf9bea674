# A discarded history returns after the second upgrade, if the restored backup is from during the first

**Open. Found by** an independent model tester, on real processes.

**Symptom.** One node is upgraded. Another, still at 4560ac0, is backed up, and the first after more writes. The cluster returns to 4560ac0 and the earlier backup, and is
later upgraded completely. A restore of the first node from its backup brings the discarded objects back, and status says `Healthy`.

**Cause.** The earlier backup knows the first node's clock incarnation, so 4560ac0 gives that node a slightly higher one. At the second upgrade `IsCounterIncarnation` is false
for it, so the node stores no fork.

**Why it is open.** Only the disk format at the start shows which release chose an incarnation, and that would have to stay durable until the recovery ends.
No fix was attempted: it was found just before the release, and the last two changes here had caused regressions.

**Test.** `TestHistoryOfUndonePartialUpgradeStaysDiscarded` in `test/interleaving`, an expected failure. Its assertion holds if the earlier backup precedes the upgrade.
