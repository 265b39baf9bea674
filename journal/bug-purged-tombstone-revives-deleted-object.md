# A restored tombstone counted as evidence against a purge

**Found by** an independent model tester, on real processes.

**Symptom.** After a power loss, two of three nodes started from backups of different ages. All 10 deleted objects
returned, although the third disk was current.

**Cause.** With a majority lost, a stale disk kept a record if a reference had an older entry of its key, because a purge
would have removed that too. But the older backup kept its tombstone of the key, and the recovering current node pulled
it. That tombstone then saved the object on the newer backup.

**Fix.** Only an older live record is such evidence. A drop pass keeps a live record only if no purged tombstone is above
it, so it stays valid evidence wherever it is copied.

**Not done.** Dropping the old tombstone. It may be the last copy of an acknowledged delete.

**Tests.** `TestRestoredTombstoneIsNoEvidenceAgainstAPurge` in `test/interleaving`, and a case of `TestJudgeRecord`.

**Cost.** A record above a current disk's tombstone, which that disk has missed, waits for `plenum vouch` like other
records in doubt.
