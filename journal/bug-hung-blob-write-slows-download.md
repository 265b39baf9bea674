# A node serves a blob at 0.5 MB/s if its own copy hangs (open)

**Found by** an independent model tester.

**How it shows.** The only body disk of one of seven nodes is frozen while it receives objects of 16 MiB. Of 12 GETs through that node, 2 to 4 take 28 to 36 s, and the others under 0.6 s (4 of 4 runs).
The bytes are correct.

**Cause.** In a goroutine dump, the local read of each chunk waits for the blob's lock, which the hung write holds. From reading: the node is a source only because `Value.setCommitted` sets `isLocal`
after a write-back, also for a record with blobs. For the same reason the read may take no lease on the peers.

**Why it is open.** No fix has been tried. `isLocal` could be limited to records without blobs.

**Test.** `TestReadAfterABlobWriteBackDoesNotWaitForTheHungLocalDisk` is expected to fail.
