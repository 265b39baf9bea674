# Write-backs blocked all reads of a node, and took gigabytes outside its budget

**Found by** an independent model tester, on a cluster that needed a node which had missed some writes.

- 300 range reads of one missed 1 GiB scan made every other GET fail for 12 s, long after their clients had left.
- 160 reads of 100 bytes from missed 8 MiB tiles took 2.3 GiB, and up to 29 failed.

**Cause.** A read kept its share of the read window while it waited for a write-back, and did not watch its client. A write-back
loaded the whole body without a reservation, and bypassed the window of large writes.

**Fix.** `quorum/writeback_limits.go`. Before a read waits for the write-back of more than 64 KiB, it leaves the window and its memory class,
and from then on ends with its connection. The copy goes on. Write-backs and reproposals of such bodies share 64 MiB, and at most 16 copy blobs, 8 of them above 16 MiB.
These windows are separate from each other and from that of PUTs, or a scan would have delayed tiles again. Answering 503 after a few seconds was
rejected, because it fails a read that would succeed.

A second model tester filled all 16 slots of the first version with one abandoned listing of scans, and a missed object of 9 MiB then got `SlowDown`. Hence the
two sizes, and a copy of blobs waits for its slot as long as it may take (`TestReadOfAMissedScanWaitsBehindOtherCopies`).

**Limit.** A listing or a conditional write that waits for such a copy keeps its reservation until it ends or its client leaves, because it still holds its page or its body.
Once their class or window is full, further ones get `SlowDown`. That is the documented answer to a full class; releasing the reservations would break the memory budget.

**Tests.** `TestReadThatWaitsForTheCopyOfAScanBlocksNoOtherRead` in `internal/s3`; `TestWriteBacksHoldBoundedMemoryAndDelayNoSmallOne` in `internal/quorum`.
On real processes, 0 of 200 unrelated GETs and 0 of the 160 reads failed, and the peak memory rose by 339 MiB.

**Cost.** One small allocation for each GET; see [the measurement](fix-costs.md). A tile's write-back that has waited 10 s for its window gets `SlowDown`.
