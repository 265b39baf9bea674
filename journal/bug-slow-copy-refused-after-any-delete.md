# Behind the proxy, every copy of over 10 s failed while any other key was being deleted

**Found by** an independent model tester. So did all retries, and a slow PUT after a short pause of its node. No release had this bug.

**Cause.** A key without a record [counted as deleted](bug-purge-hides-delete-from-delayed-write.md) `repair.tombstone_grace` before the write's
last query, and a copy's own work counts as a wait.

**Fix.** That bound is measured from the start of the request in the node, so only a wait before it can exceed the grace period.

**Test.** `TestSlowWriteOfANewKeySucceedsAfterThePurgeOfAnotherKey` in `test/knownbugs`, and
`TestKeyWithoutARecordCountsAsDeletedWhenAPurgedTombstoneMayHaveBeen` in `internal/quorum`.

**Cost.** A proxied write whose close was lost missed a delete that was purged during its request, until [another fix](bug-purge-during-request-hides-delete.md).
