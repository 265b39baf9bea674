# One upload was written twice

**Found by** independent model testers, in four ways.

**Symptoms.**

- A Complete on a node that paused for 1 s wrote its object after a duplicate and a DELETE had been acknowledged.
- Two overlapping Completes with different parts both got 200, and the retry of one then got 404.
- After a node was killed between the object and the closed upload, an Abort got 204 although the object stayed.

**Cause.** Complete read the upload once, and then made two unconditional writes. Each later version (a renewal, a second
proposal, a resend after a denial) was taken without reading the upload again. Abort never looked at the object.

**Fix.** The object's key decides, because it has promises.

- Every completed object names its upload, and every Complete prepares. After each of its queries it reads the upload again
  (`completionCondition`). It writes only if the upload is open and the object is not that upload's. Whatever starts after another
  Complete was acknowledged thus has a higher version than this one can send.
- Without a client's condition this is a `quorum.CheckedWrite`. It is a plain write in the lineage, so it gets neither 409 nor an unknown
  outcome beside PUTs, and it still replaces an object whose copies are all damaged. A conditional write would have lost all three.
- Abort reproposes the object's key first (`ReadWithBarrier`). A failed Complete on a minority can then never win. If the object
  is the upload's, Abort closes the upload and answers `NoSuchUpload`. [A later fix](bug-concurrent-aborts-livelock.md) limits this to uploads that had a Complete.

**Rejected on paper.**

| Option | Why |
|---|---|
| Decode the upload again after a renewal | One query does not order its read after its proposal, and different parts would still both succeed. |
| Claim the upload with a conditional write | Released nodes keep no promises for upload records, so it is unsafe during a rolling upgrade. A claim also cannot tell whether its dead owner wrote. |

**What stays.** If a Complete stores its object but has not succeeded, and another write replaces that object, a further Complete writes it
again. That is the general rule that a retry of an unacknowledged write is a new write. Nothing on the key distinguishes this from an attempt
that stored nothing, least of all after the tombstone's purge, and refusing would discard a whole scan. An Abort that overlaps a Complete can still succeed beside it.
Neither breaks a promise: [Consistency](../docs/consistency.md#promises) allows both, as it did at 4560ac0 for every retry and for that overlap.

**Tests.** `internal/catalog/complete_race_test.go` delays a Complete at each of its messages. Two cases of `TestCompletionRacesLeaveAWholeObject`
required that an Abort and a Complete both succeed; they are now `TestAbortBefore*`, which require that exactly one does.

**Cost.** A Complete takes two more round trips, or one with a condition, and its object has 49 more bytes of metadata. An Abort takes two more round trips
and one sync, and leaves a tombstone if its key has no object. No message or format changed, but a node of an earlier release still completes in the old way.
