# A proxied write revived an object that was deleted and purged during its request

**Found by** a model developer, as the remainder of [another fix](bug-slow-copy-refused-after-any-delete.md). It takes a lost close, and a request
that spends longer than `repair.tombstone_grace` in the node, such as a slow copy.

**Cause.** A key without a record counted as deleted before the request began.

**Fix.** No member purges a tombstone before all have confirmed it, so each store remembers the times of those that it has confirmed or purged.
A key without a record counts as deleted at that time. Other keys are not affected.

**Test.** `TestLateWriteRevivesNoKeyThatWasPurgedDuringItsRequest` in `internal/catalog`.

**Cost.** One map lookup for each write of a new key, and up to 10 MB. A store forgets a tombstone after 131,072 to 262,144 others.
