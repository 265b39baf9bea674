# A restored suspect mark counted as a copy

**Found by** an independent model tester, on real processes.

**Symptom.** Two of seven nodes were restored, one after the other. The first backup had suspect marks from a full disk.
All 3,000 deleted objects with such a mark returned on all nodes.

**Cause.** A drop pass finds its candidates by digest, and a suspect mark is in none. The first node thus voted with marks
for purged keys. The second node's pass took each as proof that its record was still needed.

**Fix.** A drop pass also lists the disk's marks, and judges each like a record of that version. A disk with marks and no
records makes the pass too.

**Not done.** Ignoring a voter's mark once a cover of other voters lacks the record. That fails if such a cover is not
reachable, and leaves the false mark in place.

**Test.** `TestDropPassRemovesSuspectMarksOfDeletedObjects` in `test/interleaving`.

**Cost.** One survey of the peers for each 512 damaged or suspect keys of a stale disk.
