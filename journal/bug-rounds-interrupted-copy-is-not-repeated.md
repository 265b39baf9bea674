# An interrupted blob copy is not repeated

**Found by** an independent model tester. One data disk was frozen, two nodes restarted while a GET copied a single blob to them, and a holder returned.
The GET got 503 after 25 s, although six nodes worked. A retry succeeded. 4560ac0 fails too.

**Cause.** If a target fails before its first blob is complete, `ApplyWithBlobs` returns the earlier reply with `BlobsMissing`. The target thus counts as having replied.
Once a majority had replied, the round asked no member again, and waited only for the hung one.

**Fix.** The round now asks the failed members again in that state too, so a holder that returns completes the majority. The limit of 10 s without a written chunk stays, and is checked each second.

The interrupted target itself gets one more copy, if it votes again within 10 s. The tester proposed to return `ErrUnreachable` from `ApplyWithBlobs` instead. A target that keeps losing
its connection would then restart its copy without limit, and its chunks count as progress, so a request could wait 15 minutes.

**Tests.** `TestCopyRoundAsksAReturnedHolderAfterAnInterruptedCopy` fails without the fix. `TestCopyRoundEndsAfterAFailedCopyIfAMemberKeepsFailing` checks that the retries do not extend the wait.
`TestCopyRoundRepeatsAnInterruptedCopy` fails without the second copy.

**Cost.** After a failed copy, one call a second to each failed member that votes, and a 503 can come up to 1 s later for each 10 s of waiting. If the majority needs a target that has died during its copy, the 503 comes 10 s later.
