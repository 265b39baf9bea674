# A store that was reopened without its disk at `data/bodies` stayed stopped

**Found by** an independent model tester, who replaced `segments/` with its copy while that disk was unmounted. Nothing was lost, and a restart ended it.

**Cause.** The node tried to reopen its store once, and the [record of that mount](bug-unmounted-default-directory-takes-writes.md) failed that attempt. An unmounted data disk had the same effect.

**Fix.** The node serves through its peers, repeats the check of both mounts every second, and reopens the store once it passes. Skipping the check would be unsafe, because the
reopened store would accept the mount point as its disk.

**Test.** `TestStoreIsReopenedWhenTheDiskAtTheDefaultBodyDirectoryReturns` in `internal/node` runs a whole node. It replaces an expected failure that required the store to open while the disk was still absent.

**Cost.** The node closes and opens its ports once more.
