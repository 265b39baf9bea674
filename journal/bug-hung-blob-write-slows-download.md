# A node serves a blob at 0.5 MB/s if its own copy hangs

**Found by** an independent model tester.

**How it shows.** The only body disk of one of seven nodes is frozen while it receives objects of 16 MiB. Of 12 GETs through that node, 2 to 4 take 28 to 36 s, and the others under 0.6 s (4 of 4 runs).
The bytes are correct.

**Cause.** In a goroutine dump, the local read of each chunk waits for the blob's lock, which the hung write holds. The node is a source only because `Value.setCommitted` sets `isLocal`
after a write-back, also for a record with blobs.

**Fix.** `setCommitted` sets `isLocal` only for a record without blobs, whose body it has in memory. A download after a write-back of blobs thus also takes its lease on the peers.

**Test.** `TestReadAfterABlobWriteBackDoesNotWaitForTheHungLocalDisk` takes 15 s of virtual time without the fix, against a limit of 2 s.

**Cost.** That lease, for a GET that had to write blobs back. It was not measured; other GETs are unchanged.
