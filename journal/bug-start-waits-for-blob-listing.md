# A body disk that hung in the listing of its blobs blocked the start

**Found by** an independent model tester. It was a regression of the listing of all blobs at a start.

**How it showed.** With `getdents64` of one `disk-blobs/` delayed, the node had not opened its ports after 70 s.

**Cause.** Only the mount of a disk had a timeout, and not the blob check after it.

**Fix.** Each operation of that check on a body disk has the same timeout of 20 s. The disk is then `missing` until the operation returns, unless it is the last, and the check continues with the others.

**Test.** `TestStartDoesNotWaitForADiskThatHangsInItsBlobDirectory` in `internal/store`.

**The same mistake elsewhere.** A model developer found no timeout in the start's second check of missing files, and in its reads of a disk that may be an old copy. Both now
end after 20 s without progress. `TestStartDoesNotWaitForADiskThatHangsInTheCheckOfAnOldCopy` shows it.

**Cost.** A goroutine for each such operation during a start. A disk whose listing merely takes over 20 s is missing until the next check of the disk.
