# One slow peer limited a whole catch-up

**Found by** an independent model tester. With one uplink at 1 MB/s, a returning node copied everything from that peer while five others were idle.

**Cause.** A pass, a chunk of a bulk copy and a blob copy each kept their donor until it failed.

**Fix.** Each call records the peer's latency, per MiB if it moves more. A peer is slow for a minute if that exceeds 250 ms and four times that of the fastest donor.
The rule is relative, so a node whose own link is slow avoids no one. The pass still compares and lists on its donor, so a certificate means the same. Its
records come from a fast voter first, and from the slow donor only if they are still missing. Bulk chunks, blob chunks, proofs and damage repair choose likewise.
A fetch that another donor could serve ends after 5 s.

**Rejected.** Ending the pass over a slow peer would starve the records that only it has. Hedged fetches would double the load when all donors throttle.

Reading the code showed three related faults:

- A blob chunk's timeout of 10 s included the wait for the scheduler, so a low rate failed every copy. The wait is now outside it.
- One refused or late chunk restarted its blob at offset 0. A chunk is now tried three times on all sources first.
- One record whose blobs no member supplied, without reporting damage, blocked a recovery for good. The certifying pass now takes a suspect mark, which damage repair resolves.

**Tests:** `TestSlowDonorDoesNotLimitCatchUp`, `TestBlobChunkThatOutlastsItsTimeoutAtThrottledRateIsCopied`, `TestBlobCopyContinuesAfterRefusedChunk` and
`TestUnreadableBlobDoesNotBlockRecovery`. `TestRecordsThatOnlySlowDonorHasAreCopied` guards against starvation.

**Cost.** A slow peer is tried again once a minute, which delays the streams that use it by one fetch. Scattered keys are still listed at its rate.
