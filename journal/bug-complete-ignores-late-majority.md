# A write stopped waiting for a healthy majority after one member had refused it

**Found by** an independent model tester. With one node's last body disk hung, and a minority of data disks that took 20 ms for each write,
every multipart upload got 503. A model developer found the three variants below.

**Cause.** `replicate` has two rounds, and the second copies blobs. Both treated `BlobsMissing` as a reason to stop early and retry. In the second round it
means that the copy has failed, and no round follows. The same mistake had three more forms:

- Beside a failed copy or a full disk, a member that was still receiving its copy got at most 1 s more.
- A failed copy hid a denial, so the write got 503 instead of a retry at a higher version.
- Beside a full disk, the other members got only 1 s for any write, instead of 10 s.

Write-backs and single reproposals use `replicate` too. Batches of reproposals and barriers fall back to it.

**Fix.** In the second round a failed copy is a refusal. The other members then get 10 s, and 10 s more whenever a chunk was stored meanwhile, and a denial is retried.
The first round still gives the others 1 s beside a full disk. A longer wait was built and undone, because `TestRefusedWriteDoesNotWaitLongForAStalledNode` requires that refusal within 2 s.
After 2 s a vote that takes 3 s looks like one that never comes, so that test contradicts `TestWriteBesideAFullDiskWaitsOnlyForAMemberThatAnswersHeartbeats`, which is an expected failure.
So is the full-disk case of `TestWriteWaitsForASlowVoteAfterAFailedCopy` with a delay of 3 s. A longer wait only for records with blobs passes it, but helps no tile, and was not kept. No rule about what counts as a vote changes.
That contradiction was [settled later](bug-stalled-disks-delay-refusal.md) in favor of the slow vote, and both tests pass.
Beside a member whose newer version is damaged, the first round still waits only 1 s: a read then queries again, and a write gets 503.

**Tests.** Those in `internal/quorum/failed_copy_test.go` fail without the fix, except the one that bounds the wait for a hung member.
The tester's script had 210 of 210 uploads fail on three nodes, and now has 0 of 88.

**Cost.** If a majority needs a member whose disk hangs, the 503 beside a failed copy takes 10 s instead of at most 1 s, as it does beside a dead member.
After a failed copy, that holds for a paused member too.
