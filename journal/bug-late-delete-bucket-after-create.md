# A timed-out DeleteBucket deleted a bucket after a later CreateBucket, with its settings and uploads

**Found by** an independent model tester. The request waited in a paused node behind the proxy, and its close was lost.

**Cause.** The [check for a later write](bug-late-bucket-write-behind-proxy.md) dates only the bucket's record. A CreateBucket of an existing bucket writes nothing, and settings and uploads are other records.

**Fix.** A proxied DeleteBucket gets 503 if its client may have timed out before the node began it. Counting its own duration too would refuse every
DeleteBucket that lists many tombstones, so a pause within the request still has only the check of the bucket's record.
That remainder is open: `TestDeleteBucketThatPausedAfterItsStartUndoesNoCreateBucket` is expected to fail.

**Test.** `TestDeleteBucketThatWaitedBeforeItsStartUndoesNoCreateBucket` in `internal/catalog`.

**Cost.** Each DeleteBucket gets 503 for 5 s after a pause of its proxy.

**An attempt at the remainder.** Each of those later requests cancels a mark that precedes it. So a DeleteBucket got 503 unless it had read its mark before its client may have timed out.
The listing before the mark ended after 250 ms, the one after it could take any time, and a refused request left its mark for the retry.
That passed the expected failure, and tests that delay each step of the request. But it refuses a connected client whose request takes 500 ms, or 200 ms with a pause, to store and read the mark:
no record tells that request from a late one. With seven nodes and the proxy on three cores, beside 12 busy loops, 1 of 2,601 healthy requests got 503, while a second cluster shared those cores.
That is far likelier than the bug, so it was not kept. A CreateBucket that always writes was not built: some clients send one before each upload, and settings and parts would still need dates.
