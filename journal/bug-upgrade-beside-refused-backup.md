# The first node of a repeated upgrade relays a refused history

**Open. Found by** an independent model tester, on real processes. It is a case of [an undone upgrade](bug-downgrade-discarded-history-returns.md).

**Symptom.** The cluster returned to 4560ac0, and one node was restored from the undone upgrade. It refused the others, which kept serving. When one of them was upgraded,
the cluster stopped until a vouch, or served discarded and deleted objects.

**Cause.** The restored node refuses only voters under a counter. The upgraded node is none, merges the discarded checkpoints, and relays them to nodes that know no forks.

**Attempt.** The restored node also refused a peer that does not vote and has only counters, or that has a later upgrade fork. The test below then passed.
But after a power loss with one node restored from a valid backup of the earlier release, that node never voted again. That is the likelier case, so the change was left out.
The status in the handshake has no field that tells a node that waits for its upgrade from such a backup.

**Test.** `TestRepeatedUpgradeRelaysNoRefusedHistory` in `test/interleaving`, an expected failure.
