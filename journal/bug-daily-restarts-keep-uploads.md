# No upload expired if all nodes restarted daily

**Found by** an independent model tester.

**Symptom.** With each node restarting more often than a seventh of `s3.upload_expiry`, an unfinished upload stayed for good.

**Cause.** A node had to watch an upload for that seventh, as a guard against wrong clocks, and it kept that time only in memory.

**Fix.** The time is at most 30 minutes. Both wall times are medians of a majority, on which lifecycle rules already rely with no such
guard. That left uploads on nodes that all restarted more often than every 40 minutes. So a sweep stores the watched time of an upload that is overdue by the
wall clocks, and each sweep continues from the stored value. A node adds only the monotonic time since it has read that value, which therefore never exceeds the
upload's true age, whatever the clocks and however many nodes sweep.

**Tests.** `TestOldUploadExpiresSoonAfterARestart`, and `TestOldUploadExpiresAlthoughNodesRestartEveryHalfHour`, which fails without the stored time.
`TestConcurrentSweepersDoNotAddUpTheAgeOfAnUpload` checks the bound. All are in `internal/catalog`.

**Cost.** If a majority's clocks jump ahead by a week, open uploads are aborted after 30 minutes instead of a day. A sweep takes one more listing, and after
restarts a small write for each overdue upload. Time counts only between two sweeps of one process, so some node must run for 10 minutes.
