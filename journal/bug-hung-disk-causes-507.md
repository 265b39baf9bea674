# A part got 507 beside one full disk and three hung ones

**Found by** an independent model tester.

**How it showed.** On seven nodes, UploadPart got 507 after 20 s, where a tile's PUT gets 503 after 10 s. The upload has to fail, so only its status was wrong.

**Cause.** `upload.dropFailedMember` keeps `ErrDiskFull` from any one member, and `describeFailure` reported it although the members that timed out may have space.

**Fix.** The upload reports `ErrNoQuorum` while the voters that have not refused it are a majority, much as `getItemResult` does.

**Test.** `TestUploadBesideOneFullAndThreeHungDisksIsNotReportedAsFull` fails without the fix.

**Cost.** None. Only an upload that has already failed runs the new code.

**With dead nodes.** One full disk beside three dead nodes still gives 507, although six disks have space. `getItemResult` and `pollSpace` count a member whose reply is pending
as one that may have space, but not an unreachable one. Space on the full node would let the write succeed, as would the return of a dead node.
`TestFullClusterWritesBackForReadsAndListings` requires 507 beside a dead node, though all of its disks are full; no test has this exact case. The code is unchanged, and `docs/s3-api.md` states the rule.
