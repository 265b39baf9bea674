# A store that is reopened without its disk at `data/bodies` stays stopped (open)

**Found by** an independent model tester, who replaced `segments/` with its copy while that disk was unmounted. Nothing is lost, and a restart ends it.

**Cause.** The node tries to reopen its store once, and the [record of that mount](bug-unmounted-default-directory-takes-writes.md) fails that attempt.

**Fix.** None was tried. Skipping the check would be unsafe, because the reopened store would accept the mount point as its disk.

**Test.** `TestStoreIsReopenedWithoutTheDiskAtTheDefaultBodyDirectory` in `internal/node` is the expected failure.
