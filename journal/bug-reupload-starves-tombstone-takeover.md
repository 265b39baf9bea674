# Uploading deleted keys again kept a missed purge from being repeated

**Found by** an independent model tester. One node missed a purge, and the collector restarted before repeating it. While a client
uploaded the deleted keys again in their order, 49,256 of 50,000 tombstones remained after 330 s, and the digests differed.

**Cause.** Any change of a writer's first tombstone counted as progress of its collection. That restarted the takeover delay, and
made the sweep list only new tombstones. An overwrite changes the first tombstone too.

**Fix.** The collector looks up the key of the previous first tombstone. If a newer record has replaced it, the sweep lists all
tombstones, and the delay continues as long as the next tombstone is overdue as well.

**Rejected:** restarting the delay whenever any purge has been applied. Deletes elsewhere would then starve the takeover.

**Test:** `TestMissedPurgeConvergesWhileDeletedKeysAreWrittenAgain`.

**Cost:** one lookup for each writer and sweep. A key that is purged and written again between two sweeps looks overwritten, which can at worst make two nodes collect the same batch.
