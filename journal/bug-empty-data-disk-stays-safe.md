# Status says "Safe" for a minute after a running node's data disk is replaced with an empty one

**Found by** an independent model tester. **Open.**

**How it shows.** On a node with a body disk, the data disk is lazily unmounted and an empty one is mounted. The node votes for up to 60 s, until the file check stops the store.

**Cause.** An absent `segments/` does not count as replaced, so that the store [outlasts a brief unmount](bug-brief-data-unmount-stops-store.md).

**Considered, not tried.** An earlier stop would be final also for a disk that returns after a few seconds. Reopening would create a new store, perhaps in the mount point.
Reporting the data directory as a missing disk with lost records fits, but recovery and copy-back act on that report, and their reaction has not been tested.

**Test.** `TestDataDiskThatIsReplacedWithAnEmptyOneIsReported` in `internal/store` is expected to fail.
