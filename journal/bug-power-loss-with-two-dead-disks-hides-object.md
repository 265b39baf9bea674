# A power loss that killed a disk on two of seven nodes left acknowledged objects at 500

**Found by** an independent model tester. Two nodes lost power 50 ms after the others, during overwrites, and came back with a new body disk.
5 to 10 of 32 objects got 500 for good, although five intact nodes had their last acknowledged versions.

**Cause.** The unacknowledged overwrite was a damaged record on two nodes, and the others took suspect marks for it. Those were cleared only if at most
one copy was damaged, whatever the size of the cluster. That rule [guards against an old disk](recovery.md) whose rollback nothing shows.

**Fix.** With several damaged copies, the marks now stay if those, the disks known to have lost data, and one more member are a majority. Nothing changes for
up to five members. Dropping the rule altogether failed `TestAcknowledgedWriteWithLostAndDamagedCopiesIsNotReverted`, with an acknowledged write reverted.

**Remainder.** With three such disks of seven, the key still gets 500 until it is written again. That has no safe fix. Compare two runs, in each of
which all nodes lose power right after the overwrite, and three lose its body:

1. The overwrite reached only those three, and failed.
2. It reached a fourth and was acknowledged. That node reboots from a copy of its disk from just before.

No checkpoint follows the write in either, so all seven nodes have the same bytes, and no witness. The previous value is right in the first run, and breaks
P2 in the second, in which one disk was restored. The fault model lets a request fail, but not answer wrongly. The second run is the case of seven members in
`TestAcknowledgedWriteWithLostAndDamagedCopiesIsNotReverted`; it fails when the rule is relaxed for the first run. Only a durable note of each
acknowledgment, on a majority and before the reply, would separate the runs. That doubles the round trips and syncs of a write.

**Test.** `TestFailedWriteOnDeadDisksHidesNoObjectAfterAPowerLoss` in `internal/repair`; its case of three disks is expected to fail.

**Cost.** On seven nodes, an acknowledged write that is damaged on two and rolled back unseen on its other two holders now gives the older version instead of 500.
That takes a fault on every one of its four copies.
