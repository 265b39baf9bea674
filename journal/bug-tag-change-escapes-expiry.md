# An object whose tags changed during a pass stayed for a day

**Found by** an independent model tester.

**Symptom.** Up to 83 of 1,500 expired objects remained after the pass, and the manual's wait for an empty prefix did not end.

**Cause.** A change of tags is a new write that keeps the object's age. The conditional delete skipped it, and the pass went on.

**Fix.** If a batch deletes fewer objects than it selected, the pass lists their range again, and defers those that remain. Deferred
keys are judged again every 10 s.

**Tests.** `TestObjectWhoseTagsChangeDuringThePassExpires` in `internal/catalog`.

**Cost.** One more listing for a batch that meets a concurrent write.
