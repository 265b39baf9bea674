# A Complete that got 404 had taken effect

**Found by** an independent model tester, in a recorded history of seven nodes.

**Symptoms.** Complete B has stored its object but has not closed the upload. Another write replaces the object, and Complete A, with other parts, stores its own and gets 200.

1. B got 404 although quorum reads had returned its object.
2. Or B closed the upload again, and a retry of A then got 404.

**Cause.** B took A's result for its own and compared its parts with that, also when its own write had been sent. And closing an upload was a write that read nothing.

**Fix.** A Complete that has written its object gets 503 if the upload has another result; its retry gets 404. Closing proposes a version, then reads the upload, and keeps a
result that it finds. Reading within the first proposal's query was tried first, and failed 4 of 533 races: a second proposal does not read again.

That left two closing writes that were both between their read and their commit: both Completes got 200, and the retry of one got 404.
`quorum.CommitFinal` closes that window. After its commit, a closer asks a majority whether it has seen a higher proposal, and answers only if not. Every writer
of a higher version then reads after that commit, and writes the same result. Otherwise the closer retries with the backoff of conditional writes.
An Abort, a repeated Complete and the sweeper make the same check, the last two only while the completion marker exists.

| Option | Result |
|---|---|
| Promises for upload records | Not built. Released nodes keep none, and upgraded nodes would deny their Aborts, whose version is derived from the upload's. |
| A second read after the commit, or a version derived from the object's | Only moves the window to the other request |
| The check in every repeated Complete | Built. Another key in the slot, or a restart, fails the check, so the retry wrote the upload again, against `TestRepeatedCompletionDoesNotRestoreADeletedObject`. |
| A check of the proposals, which all releases record for every key (kept) | No message or format changes |

An Abort that overlaps both Completes and ends the upload first leaves no result to agree on. Each Complete that has stored its object then gets 200, as
[Consistency](../docs/consistency.md#promises) allows beside an Abort. A 503 would hide that object from a client whose Abort has succeeded.

**Tests.** `internal/catalog/replaced_completion_test.go`. These fail without the fixes: `TestCompletionThatWasReadIsNotRefusedAfterADenial`, `TestReplacedCompletionKeepsTheResultOfAnother`,
`TestOverlappingClosesOfAnUploadAcknowledgeOneResult`, `TestDelayedCloseDoesNotReplaceAnAcknowledgedResult` and `TestDelayedCloseReopensNoAbortedUpload`.
`TestOneOfTwoCompletionsWithDifferentPartsSucceeds` required 404 from a loser that had sent its object. It now accepts 503 there, and requires 404 from its retry.
One case of `TestCompletionRacesLeaveAWholeObject` required 204 from an Abort whose write lost to a Complete, and now requires 404.

The tester's script had neither symptom in 482 races. In a rolling upgrade of five real nodes from 4560ac0, no single, duplicate or repeated Complete and no Abort failed.
Afterwards none of 138 races of two Completes and four DELETEs had two results. On 4560ac0, 16 of 22 had.

**Cost.** Two more round trips for each Complete and for its retry, and one for an Abort.
