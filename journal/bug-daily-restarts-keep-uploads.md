# No upload expired if all nodes restarted daily

**Found by** an independent model tester.

**Symptom.** With each node restarting more often than a seventh of `s3.upload_expiry`, an unfinished upload stayed for good.

**Cause.** A node had to watch an upload for that seventh, as a guard against wrong clocks, and it kept that time only in memory.

**Fix.** The time is at most 30 minutes. Both wall times are medians of a majority, on which lifecycle rules already rely with no such
guard. Storing the time would need a durable write for each upload on each node.

**Tests.** `TestOldUploadExpiresSoonAfterARestart` in `internal/catalog`.

**Cost.** If a majority's clocks jump ahead by a week, open uploads are aborted after 30 minutes instead of a day. Nodes that all
restart more often than every 40 minutes can still keep an upload; `TestOldUploadExpiresAlthoughNodesRestartEveryHalfHour` is expected to fail. A shorter
time would only move that limit, and none would let a brief jump of the clocks abort uploads in progress.
