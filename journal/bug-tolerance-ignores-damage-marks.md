# Status allowed a failure that took the last copy, or the last writer

**Found by** an independent model tester, in two forms.

- Two of three nodes started on old body disks, so their newer scans had damage marks. Status said "1 more node can fail". Replacing the
  third node's disk lost 8 of 8 scans.
- One of seven data disks was frozen. Status listed the stalled log commit and said "3 more nodes can fail". After three stops every PUT got
  503, while `/-/ready` was 200 on all four nodes and the headline was `Degraded`.

**Cause.** The verdict subtracted only full disks and lost bodies. Readiness came from heartbeats, which a node answers from memory.

**Fix.** A voter counts toward the tolerance only if it has no damaged or lost record, and no stall in a job for which requests wait.
If writes hang on its data disk, or on all body disks with space, it does not count toward the majority of the headline or of `/-/ready`
either. Every answer but `Safe` now says not to erase a disk, and damage no longer hides an emptied disk.

Putting the stall into heartbeats was considered and not tried. Each node already polls all stalls every 2 s, also from older
releases, so the poll needs no protocol change.

**Tests.** `TestVerdictAllowsNoFailureThatCouldTakeTheLastCopy`, `TestStalledDiskLowersTheFailureTolerance` and
`TestNodeIsNotReadyWhileItsMajorityNeedsAHungDisk` in `internal/admin`. The case "damage" of `TestVerdict` had asserted the wrong tolerance.

**Cost.** The tolerance is a lower bound: damaged records on several nodes count as if they had one key. A hang is reported 10 to 15 s
after the first write that meets it, and not at all while the cluster has no writes.
