# During an upgrade, a reproposal without bodies waited 10 s for one hung disk

**Found by** an independent model tester. The [reproposal without the body in a barrier](bug-rule-change-resends-bodies.md) caused it.

**Symptom.** Four of seven nodes were upgraded, and the data disk of one of those was frozen. Each Abort of an upload whose Complete had got 412 took 10.0 s.
A change of the lifecycle rules that had to cancel a batch got 503 or timed out. A batch of reproposals, as in a listing, had the same wait.

**Cause.** Members below protocol 4 reject a request that omits a body. The coordinator did not count such an error as an answer, so with three votes it waited
for the hung member until the timeout, although the fallback with the body had a majority.

**Fix.** In `applyWithoutContent`, that rejection counts like the outcome `BlobsMissing`: once such members and the votes are a majority, the others get as
long again plus the hedge delay, and then the caller sends the bodies. A rejection is never a vote. Skipping the attempt until all members have protocol 4 was
not chosen, because it would send all bodies throughout an upgrade.

**Tests.** `TestChangeOfTheRulesWaitsForNoHungDiskDuringAnUpgrade` in `internal/catalog` and `TestBatchOfReproposalsWaitsForNoHungDiskDuringAnUpgrade` in
`internal/quorum` take 10 s of virtual time and fail without the fix.

**Cost.** During an upgrade, a slow upgraded member can cause a fallback with bodies that a longer wait would have avoided. Every write scans the members' errors after each reply.
