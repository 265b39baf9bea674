# A restart kept deleted blobs on a full disk for an hour

Found by an independent model tester.

**How it showed.** Large objects were deleted from a full disk, and the node was restarted within 15 s. Uploads still failed 100 s later.

**Cause.** Only memory says that a blob has lost its last reference. After a start it counted as a new blob, whose record may yet arrive.

**Fix.** While space is short, or a blob has been refused within a minute, a voting node deletes after 10 s the unreferenced blobs that no
request has needed since the start. The rule for incomplete blobs uses the same test, which includes the body disks. If a record does
arrive for a deleted blob, the node reports it as missing and copies it again.

**What else was considered.** An index key for each released blob would be exact, but doubles the writes of a mass delete. With enough space,
the hour does no harm.

**Test.** `TestFullDiskFreesBlobsThatWereDeletedBeforeARestart` in `test/interleaving`.

**Cost.** None.
