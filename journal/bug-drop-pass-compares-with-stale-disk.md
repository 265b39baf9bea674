# A drop pass compared two stale disks

**Found by** an independent model tester, on real processes.

**Symptom.** Six of seven nodes were restored from backups, and the current one was started last. All 50 deleted objects
returned on all nodes, and the status never asked for `plenum vouch`.

**Cause.** A recovering member took its peers' disk states from the monitor, which had classified them before the member
merged the current node's fences. The member was then stale, while the other backups still counted as merely old, and so
as references. Two equal backups have no difference, so the pass found nothing to drop.

**Fix.** Each refresh of a view classifies the recovering peers again (`View.MarkStalePeers`). That also covers the
surveys of damage repair and the check of `vouch`, which had the same order of reads. A drop pass also refuses a donor
that its own session finds stale.

**Not done.** Classifying the voters again: their epochs rise, so an earlier status would look stale.

**Test.** `TestStaleDiskIsNoReferenceForAnother` in `test/interleaving`.

**Cost.** None.
