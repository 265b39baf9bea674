# A stale disk dropped a last copy for an overwrite that proved damaged

**Found by** an independent model tester, by reading, and then reproduced on three real processes.

**Run.** C's body disk was full, so only A and B stored an object. A was backed up, and another key was deleted and purged. With
A's body disk full too, an overwrite got 507 and stayed on B. One byte of it was flipped, and A was restored. A dropped the
acknowledged object, so its export was empty. The key got 500.

**Cause.** The drop pass removed an overwritten record before it had copied the overwrite.

**Fix.** It now pulls the overwrite, which either replaces the record or reveals the damage. If the damaged copies and the stale
disk are a majority, and no copy is intact, the record stays. The key still gets 500, because no node can tell the failed write
from an acknowledged one that A has lost. For the same reason A's suspect mark is never cleared, so no quorum read returns a kept record
that was in fact deleted. In the same run, the export now has the acknowledged bytes.

**Not done.** Waiting for an operator, which would keep the node from voting because of one key. A full disk still drops first,
because only that makes room.

**Test.** `TestStaleDiskKeepsRecordWhoseOverwriteIsDamaged` in `test/interleaving`.

**Cost.** None: the recovery would pull the same records afterwards.
