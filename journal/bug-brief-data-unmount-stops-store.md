# A tile PUT during a brief unmount of the data disk stopped the store

**Found by** an independent model tester. It was a regression of the [switch to a disk's copy](bug-copied-disk-loses-new-writes.md).

**How it showed.** Without `body_directories`, five PUTs during a lazy unmount of 0.3 s stopped the store until a restart.

**Cause.** The inode check sealed the open body file, and the creation of the next got `ENOENT`. With no identity file to miss, the default disk counted as failed.

**Fix.** A body directory whose path no longer exists is `missing`, so the node refuses bodies until it returns.

**Test.** `TestStoreContinuesAfterBodiesWereWrittenDuringAnUnmountOfItsDataDisk` in `internal/store`.

**Cost.** None beyond the [checks of the default directory](bug-unmounted-default-directory-takes-writes.md).

**Blobs and the file check** stopped the store in the same way, as they did in 4560ac0. A blob write that finds the data directory absent is now refused, and a file check is
[skipped once](bug-empty-data-disk-stays-safe.md). The test is `TestStoreContinuesAfterABlobWasWrittenDuringAnUnmountOfItsDataDisk`.

**Limit.** A new segment or index table that is due during the unmount stops the store, like any failed write to the data directory. So does an unmount in the middle of a file check.
Reopening the store then was not tried, because without a record of the mount it would create a new store in the mount point. `TestStoreOutlastsAnIndexFlushDuringAnUnmountOfItsDataDisk` is expected to fail.
