# A rebuild kept the corrupt index and ran out of space

Found by an independent model tester.

**How it showed.** A node with 12% free space lost one index table. Its rebuild filled the disk, and every later start failed.

**Cause.** `index.corrupt` was deleted only if `LOG-MANIFEST` listed a commit. On a node that has never deleted a segment it lists none,
although the log is complete.

**Fix.** In that case the rebuild reads the log, and deletes the copy unless commits are missing. A start on a full disk does the same
before it opens the index, so a directory in this state opens again.

**Test.** `TestCorruptIndexIsKeptOnlyIfTheLogIsIncomplete` in `internal/store`.

**Cost.** Such a rebuild reads the decisions twice, as every other rebuild does.
