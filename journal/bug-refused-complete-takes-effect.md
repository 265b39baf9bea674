# A Complete that got 404 had taken effect (partly fixed)

**Found by** an independent model tester, in a recorded history of seven nodes.

**Symptoms.** Complete B has stored its object but has not closed the upload. Another write replaces the object, and Complete A, with other parts, stores its own and gets 200.

1. B got 404 although quorum reads had returned its object.
2. Or B closed the upload again, and a retry of A then got 404.

**Cause.** B took A's result for its own and compared its parts with that, also when its own write had been sent. And closing an upload was a write that read nothing.

**Fix.** A Complete that has written its object gets 503 if the upload has another result; its retry gets 404. Closing proposes a version, then reads the upload, and keeps a
result that it finds. Reading within the first proposal's query was tried first, and failed 4 of 533 races: a second proposal does not read again.

**What stays.** If both closing writes are between their read and their commit at once, both Completes get 200, and the retry of one gets 404. Both objects were
really written, and the key has the later one. Agreeing on one result needs promises for upload records. Released nodes keep none, and would store
a denied record as committed during a rolling upgrade. A second read after the commit, or a version derived from the object's, only moves the window to the other request.

**Tests.** `internal/catalog/replaced_completion_test.go`. `TestCompletionThatWasReadIsNotRefusedAfterADenial` and `TestReplacedCompletionKeepsTheResultOfAnother` fail without the fix;
`TestOverlappingClosesOfAnUploadAcknowledgeOneResult` is the expected failure. `TestOneOfTwoCompletionsWithDifferentPartsSucceeds` required 404 from a loser that had sent its
object. It now accepts 503 there, and requires 404 from its retry. The tester's script had neither symptom in 1,099 races.

**Cost.** One more round trip for each Complete.
