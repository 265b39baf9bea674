# A timed-out DeleteBucket deleted a bucket after a later CreateBucket, with its settings and uploads

**Found by** an independent model tester. The request waited in a paused node behind the proxy, and its close was lost.

**Cause.** The [check for a later write](bug-late-bucket-write-behind-proxy.md) dates only the bucket's record. A CreateBucket of an existing bucket writes nothing, and settings and uploads are other records.

**Fix.** A proxied DeleteBucket gets 503 if its client may have timed out before the node began it. Counting its own duration too would refuse every
DeleteBucket that lists many tombstones, so a pause within the request still has only the check of the bucket's record.
That remainder is open: `TestDeleteBucketThatPausedAfterItsStartUndoesNoCreateBucket` is expected to fail.

**Test.** `TestDeleteBucketThatWaitedBeforeItsStartUndoesNoCreateBucket` in `internal/catalog`.

**Cost.** Each DeleteBucket gets 503 for 5 s after a pause of its proxy.
