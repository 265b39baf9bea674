# With a majority of hung disks, a write is refused only after 10 s

**Found by** an independent model tester, as a limit in the manual. With a majority that is dead, paused or cut off, the 503 comes within 2 s.

**Cause.** Members answer the write's query from memory, and keep sending heartbeats. The coordinator then waits `transferTimeout` for their
syncs, because it cannot tell a hung disk from a slow one.

**Tried:** a timeout of 1.5 s for those calls. `TestTimeoutIsAConflictOnlyIfNothingWasSent` then failed. Every sync or transfer of over 1.5 s
would also give a write an unknown outcome, and its retry would add to the load of the slow disks. Rejected.

**No fix exists for the first write** that spares slow disks. For 2 s, a coordinator receives the same messages as in
`TestWriteSucceedsIfAMajorityOfDisksPausesForThreeSeconds`, where the write must succeed.

**The promise.** Two pairs of tests contradicted each other: one of each required a 503 within 2 s, and the other a success after 3 s of the same messages. The interface promises the 503 within 2 s for *no majority*,
and at once if the peers are known to be down. A majority that answers heartbeats and takes 3 s for a sync is still a majority, the lab's goal is no failed request, and a refused write comes back as a retry on the slow disks. So:

- A member that answers heartbeats gets 10 s for its vote, also beside a full disk, where it had 1 s. One that does not answer them is given up within 2 s.
- A member whose write has timed out is known to hang, and gets 1 s until it answers one again. The calls continue after the refusal, so the first late answer ends that state.

An earlier version of this entry rejected the second rule, because it fails a write that arrives 1 to 10 s before the disks resume. That is the price of telling every other client after 1 s, and of not holding its body for 10 s.
Members could instead report a hung commit in their replies, but that changes the protocol for what the coordinator sees anyway. The stream of a large upload has its own timeouts, which are unchanged.

**Tests.** `TestWriteIsRefusedWithinTwoSecondsOnceAMajorityOfDisksIsKnownToHang` measures 10 s, 1 s and 1 s. In `TestRefusedWriteDoesNotWaitLongForAStalledNode` the stalled node now misses its heartbeats, or has timed out before.
