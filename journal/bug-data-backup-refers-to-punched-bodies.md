# A restored data directory voted for bodies that its body disks no longer had

**Found by** an independent model tester. After a backup, a body disk was away and came back. Then the data directory was restored, and the
body directories kept. The node was "Healthy" and "Safe" with 175 of 1,512 bodies as holes.

A second way was suspected from reading, and reproduced on three processes: restore all directories from a first backup, and later only the data
directory from a second. File names recur after the first restore, and `verify` found 39 of 40 objects damaged under "Healthy"; without the first
restore, and with the fix, none.

**Cause.** A copy-back moves a body without changing its version, and frees the old range. No digest differs, and the checks at a start compared
only the names and sizes of files.

**Fix.** Each body disk has a counter, `BODY-GENERATION`, whose expected value is in the data directory. It gets a random value after each mount and
rises before each round of reclaiming. On a mismatch, no file of that disk counts until the bodies that overlap a hole, and one other body, have been
read; all are read if that one fails. A hole only selects what is read, so a tile of zeros on a compressing file system is not marked.

A second model tester found two gaps in that. The counter was left out for `data/bodies`, which can be a disk of its own; it has one now. And a copy of a
disk may have zeros instead of holes. A closed file with holes therefore gets a size of one byte past a block, and such a file without holes is read whole.

Rejected: comparing `st_blocks` with the live bytes, which dead bytes can mask; and checking only when the node is known to be rolled back,
which it learns from its peers and not for every change.

**A body disk copied file by file** during writes was tried too, with the generation files copied last and the only other holder stopped. From the
node's first vote on, 12 of 18 reads were right and 6 got 503, before and after this change; all were right once the other holder was back. That run had
only a few files, so it does not exclude a wrong count of copies during the [checks after a start](bug-truncated-part-not-found.md).

**Tests.** `internal/store/old_index_test.go`.

**Cost.** Two syncs for each round of reclaiming on a body disk, at most two rounds a second; none on the path of a request.
A start after such a restore opens every body file, reads one body of each and scans all extent keys. That was not measured at the lab's size.

**A mismatch without a restore** was seen once, on a full XFS disk. The code has three causes for one, and each costs only the check: a full body disk removes its counter in
order to free space, a full data disk may fail to create the expected value, and a kill can come between the two writes of the random value after a mount. Which
one occurred is unknown.
