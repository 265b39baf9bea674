# A read of a scan waited 15 minutes for one hung disk

**Found by** an independent model tester. One data disk was frozen, and three other nodes restarted while a GET copied a scan to a majority. The GET had no answer after 60 s, although six nodes worked.

**Cause.** The round of `replicate` that copies blobs asked each member once. Until a majority had replied, its only limit was `blobCopyTimeout`.

**Fix.** Until a majority has replied, the round asks the failed members again each second, if their heartbeats say that they vote. It ends after 2 minutes without a written chunk.
The tester proposed 10 s. That would cut off a copy whose reads move to another source, and a member that looks up 10,000 parts on a cold disk. The other states of the round, and the first round, are unchanged.

**Tests.** `TestCopyRoundAsksAMemberThatHasReturned` and `TestCopyRoundEndsIfOnlyAHungMemberIsPending` fail without the fix.
`TestCopyRoundWaitsForASlowCopyAndASlowVote` covers what the limit must not end. The tester's GET now takes 5 s, with and without the frozen disk.

**Cost.** A request gets 503 if a member that its majority needs takes over 2 minutes to vote after its last chunk. The call continues.
If the member that returns denies the vote, the round waits as long again for the others before the retry.
