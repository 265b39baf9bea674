# A blob write-back waited for one hung disk or one slow link

**Found by** an independent model tester.

**Symptom.** No responding majority held a scan. A GET of 100 bytes took 10 s if the first holder's disk hung, and 68 s for 24 MiB
if its link had 10 Mbit/s, although two other holders were idle.

**Cause.** `replicate` and `completeMajority` gave `BlobReader` the members in their order. It asks one at a time for 10 s, and stays
with the last that answered. So write-backs, reproposals, Completes and uploads all depended on one source.

**Fix.** Both use `newBlobReader`, whose first source reads each chunk through `readFromSource`, with the hedges of a GET. Disk estimates need
a record, which the blobs of an upload or a Complete lack, so each copy measures its members and avoids those that failed or were overtaken.
If a hedged read fails, the copy continues one member at a time, as before: only that accepts a chunk from a member that does not vote.

**Tests.** `TestBlobWriteBackDependsOnNoSingleSource`, `TestCommitOfAnEarlierBlobDependsOnNoSingleSource` and
`TestUploadCompletesItsMajorityWithoutAHungLocalDisk` in `internal/quorum` took 10 s of virtual time without the fix.
`TestBlobCopySucceedsIfAllSourcesAreSlow` covers the fallback. The tester's GETs now take 0.2 and 0.4 s.

**Cost.** None for requests that copy no blob. Copies share the hedge budget of GETs, and one that must fail can take 10 s longer.
Hedges add traffic if the slow link is the coordinator's own. In single runs with 24 MiB, the GET took 116 instead of 89 s at 10 Mbit/s
inbound, and 8.1 instead of 7.1 s at 100 Mbit/s. See `bug-core-hedged-copies-overload-slow-link.md` for the failures that this caused, and their fix.

**Lead.** From the code, without a run: once an upload has dropped its stragglers, it follows the pace of the slowest remaining member.

## The only holder of a write in flight

**Found by** an independent model tester, twice on real processes at the start of a disk hang.

**Symptom.** A GET through a healthy node took 10 s if its query had found a write on one node only, and that node or its body disk then hung.
The six others had the write 5 ms later.

**Cause.** The write-back fetched only from the holders that the query had seen, so it had nobody to hedge with.

**Fix.** Once the fetch is late, all voters become candidates. If only silent members are left to answer, and the others are a majority, the read starts again
without them. Asking the others at once after a failure was rejected: a new query costs one round trip, and they can cost six.
A read still waits if the write reached no other node and only the holder's body disk hangs, since each query can then find that write again.
Starting again in that case too gave a 503 after five attempts in 39 of 40 runs. The query would have to leave that member out.

**Tests.** `TestReadDoesNotWaitForTheStalledFirstHolderOfACompletedWrite` and `TestReadDoesNotWaitForTheFrozenOnlyHolderOfAWrite` took 10 s of virtual time without their part of the fix.
