# Behind the proxy, a timed-out request revived a deleted bucket, deleted a new one, or filled it with a deleted object

**Found by** an independent model tester. The request waited in a paused node, and its close was lost.

**Cause.** CreateBucket and DeleteBucket lacked the [check for a later write](bug-lost-close-behind-proxy.md). A PUT had it only for its key in the
bucket's current generation.

**Fix.** Both have the check, unless the bucket is marked for deletion: that mark may be the request's own. A write in a re-created bucket also checks
the bucket's record.

**Test.** `TestLateRequestUndoesNoChangeOfItsBucket` and `TestSlowRequestsSucceedInAnUnchangedBucket` in `internal/catalog`.

**Cost.** A proxied write in a re-created bucket gets 503 if the bucket was created, or marked for deletion, while it waited.
