# Two Completes with different parts both got 200 beside an Abort

**Found by** an independent model tester.

**Symptom.** Each Complete stored its object, which a PUT replaced, and its node paused before it closed the upload. After an Abort, both got 200, with different ETags.

**Cause.** Completions agree through the upload's closed record. If a tombstone won instead, each returned its own result.

**Fix.** Such a completion reads the object's key with a barrier, after which no completion can write. It adopts the upload's object if the key has it,
and gets 503 otherwise.

**Test.** `TestOverlappingAbortLetsAtMostOneCompletionSucceed` in `internal/catalog` fails without the fix.

**Cost.** A Complete that loses to an Abort reproposes the key, and gets 503 instead of 200 if its object has already been replaced.
