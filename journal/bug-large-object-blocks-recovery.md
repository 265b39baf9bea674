# A nearly full node copied one object endlessly

Found by an independent model tester.

**How it showed.** Each of a node's two body disks had 20 MiB above its reserve, and the node lacked an object of 32 MiB. After a reboot it
pulled 2,595 MiB in 25 s, and never voted.

**Cause.** Repair handled a lack of space only while all disks were full. The copy filled one disk, failed, and deleted its file at the next attempt.

**Fix.** The store compares the sizes in the record with the free space [before any copy](bug-open-upload-blocks-recovery-of-full-node.md),
so no message needed a new field. Repair treats such a refusal on a node that is not full as a failure of those keys only: an ordinary
pass copies the other records and then reports the lack of space, and a certifying pass takes marks, also after a bulk copy. A write-back
that fits on no body disk goes to the data directory.

**Tests.** `TestNodeVotesAfterARebootAlthoughABlobDoesNotFit` and `TestMarkedBlobThatFitsOnNoBodyDiskIsCopiedToTheDataDirectory` in `test/interleaving`.

**Cost.** None beyond that of the other fix.
