# With a majority of hung disks, a write is refused only after 10 s

Open.

**Found by** an independent model tester, as a limit in the manual. With a majority that is dead, paused or cut off, the 503 comes within 2 s.

**Cause.** Members answer the write's query from memory, and keep sending heartbeats. The coordinator then waits `transferTimeout` for their
syncs, because it cannot tell a hung disk from a slow one.

**Test.** `TestWriteIsRefusedWithinTwoSecondsIfAMajorityOfDisksHangs` is the expected failure. It measures 10.001 s, and requires at most 12 s.

**Tried:** a timeout of 1.5 s for those calls. `TestTimeoutIsAConflictOnlyIfNothingWasSent` then failed. Every sync or transfer of over 1.5 s
would also give a write an unknown outcome, and its retry would add to the load of the slow disks. Rejected.

**No fix exists for the first write** that spares slow disks. For 2 s, a coordinator receives the same messages as in
`TestWriteSucceedsIfAMajorityOfDisksPausesForThreeSeconds`, where the write must succeed.

**Nor for later writes,** by the same argument. Members could report a hung commit in their query replies. But a write succeeds today if the disks resume
within 10 s of its start, however long they have hung before, so each earlier refusal fails some of those. It was not built.
