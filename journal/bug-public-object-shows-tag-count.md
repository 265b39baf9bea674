# A key without rights saw a public object's tag count

**Found by** an independent model tester.

**Symptom.** A GET that only the bucket's policy allowed returned `x-amz-tagging-count` if any key had signed it.

**Cause.** The handler hid the count only from anonymous callers.

**Fix.** The catalog removes the tags whenever the policy is what allows the read.

**Tests.** `TestKeyWithoutRightsSeesNoTagCountOfAPublicObject` in `internal/s3`.

**Cost.** None.
