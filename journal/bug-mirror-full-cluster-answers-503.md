# A full cluster answered 503 if one node lacked its body disk

**Found by** an independent model tester, as a regression of [an earlier fix](bug-missing-body-disk-counts-as-full.md).

**Symptom.** With six full nodes and one unmounted body disk, about 80 of 140 PUTs got 503 instead of 507.

**Cause.** `pollSpace` stopped once no majority could accept the body, and then counted the pending members as having space.

**Fix.** It also waits for the replies that decide whether the absent disks would complete a majority.

**Test.** `TestFullClusterIsReportedAsFullAlthoughOneNodeLacksItsBodyDisks`.

**Cost.** If a hung member's reply would decide that, the refusal takes up to 1 s.
