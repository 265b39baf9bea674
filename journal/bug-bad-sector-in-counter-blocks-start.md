# One bad sector in a counter file kept a node from starting

**Found by** an independent model tester.

**Symptom.** With an unreadable sector under `BLOB-GENERATION-N`, every start exited with `input/output error`. Under a counter
of a body disk, the whole disk became `failed`. `BODY-SEQUENCE` and `SCRUB-END` could not be saved.

**Cause.** A counter is overwritten in place. The kernel reads the block before it changes 16 bytes of it, so the write failed too,
and the sector was never overwritten.

**Fix.** `CounterFile.Write`, which all counters use, replaces the file by a rename if the write and a read both get a device error.
A readable counter still needs no free space, and its failed sync is still an error.

**Tests.** `TestCounterWithABadSectorIsReplaced` and `TestReadableCounterNeedsNoSpaceAndReportsAFailedSync` in `internal/store/filesystem`.
A real node with bad sectors under all eight of its counters started, replaced each and became healthy, on ext4 and on XFS.

**Cost.** None on a healthy disk. The replacement needs a free block; without one, the write fails like the first write of a counter on a full disk.
