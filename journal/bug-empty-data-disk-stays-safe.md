# Status said "Safe" for a minute after a running node's data disk was replaced with an empty one

**Found by** an independent model tester.

**How it showed.** On a node with a body disk, the data disk was lazily unmounted and an empty one was mounted. Status said `Safe` for up to 60 s, until the file check stopped the store.

**Cause.** An absent `segments/` does not count as replaced, so that the store [outlasts a brief unmount](bug-brief-data-unmount-stops-store.md), and nothing reported it.

**Fix.** Within a second the store lists its data directory as a missing disk that has lost all records, and status shows `data_disk_missing`. That count is not part of the
damaged records, so it starts no repair. Peers only avoid the node as the donor of a bulk copy, and wait for it before they give up a damaged version.
The node still votes from its open files. The second file check in a row without the directory stops the store.

An earlier stop would be final also for a disk that returns after a few seconds. Reopening would create a new store, perhaps in the mount point.

**Tests.** `TestDataDiskThatIsReplacedWithAnEmptyOneIsReported` and `TestOnlyTheSecondFileCheckWithoutTheDataDiskStopsTheStore` in `internal/store`.

**Cost.** The store of a node whose data disk stays away stops after one to two minutes instead of within one.
