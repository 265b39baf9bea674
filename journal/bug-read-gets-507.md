# A read could get 507

**Found by** comparing two pages of the manual, and confirmed by a test.

**Cause.** A read commits the newest version before it answers. If the members that lacked it had no space even in their reserves, the read returned
their error. That status means a refused write, although this read succeeds as soon as a missing holder is back.

**Fix.** The read gets 503, with a message that names the lack of space.

It cannot succeed. Take three nodes: A has the new version, B has the old one and can store nothing, and C is unreachable. If C has the new version, that
was acknowledged, and the old one is a wrong answer. If C has the old one, a later read of B and C returns it, so the new one is a wrong answer.

**Test.** `TestReadWhoseWriteBackFindsNoSpaceCanBeRetried` in `internal/quorum`.

**Cost.** None.
