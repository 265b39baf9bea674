# An open segment that was replaced with its copy lost later writes

**Found by** an independent model tester. 4560ac0 has the bug too.

**How it showed.** After `cp` and `mv` of the open segment on all nodes, 40 PUTs got 200. After a restart of all nodes, their GETs got 500.

**Cause.** Commits [compared only the inode of `segments/`](bug-copied-disk-loses-new-writes.md), and went to the unlinked file.

**Fix.** Each commit, and a poll each second, also compares the inode at the open segment's path with that of its descriptor. A mismatch reopens the store.
The directory's check stays: a segment that is created in an old copy of the directory would pass the other.

**Test.** `TestSegmentThatIsReplacedWithItsCopyAcknowledgesNoWriteBeforeItIsReopened` in `internal/store`.

**Cost.** A second `stat` for each commit.
