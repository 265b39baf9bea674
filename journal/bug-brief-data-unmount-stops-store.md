# A tile PUT during a brief unmount of the data disk stopped the store

**Found by** an independent model tester. It was a regression of the [switch to a disk's copy](bug-copied-disk-loses-new-writes.md).

**How it showed.** Without `body_directories`, five PUTs during a lazy unmount of 0.3 s stopped the store until a restart.

**Cause.** The inode check sealed the open body file, and the creation of the next got `ENOENT`. With no identity file to miss, the default disk counted as failed.

**Fix.** A body directory whose path no longer exists is `missing`, so the node refuses bodies until it returns.

**Test.** `TestStoreContinuesAfterBodiesWereWrittenDuringAnUnmountOfItsDataDisk` in `internal/store`.

**Cost.** None beyond the [checks of the default directory](bug-unmounted-default-directory-takes-writes.md).

**Blobs and the file check** stopped the store in the same way, as they did in 4560ac0. A blob write that finds the data directory absent is now refused, and a file check is
[skipped once](bug-empty-data-disk-stays-safe.md). The test is `TestStoreContinuesAfterABlobWasWrittenDuringAnUnmountOfItsDataDisk`.

**New segments and tables.** One that was due during the unmount still stopped the store, like any failed write to the data directory. So did an unmount in the middle of a file check, and a read
that had to open a segment marked an intact body as damaged. An operation below `segments/` or `index/` that finds no file now waits while the data directory is absent, for up to two minutes, and is then repeated.

| Option | Verdict |
|---|---|
| Stop, and reopen the store | Without a record of the mount, that would create a new store in the mount point. It also costs a recovery. |
| Open all files relative to a descriptor of the directory | The store would go on writing to a disk that the operator believes to be unmounted. |
| Wait (chosen) | Commits that need no new file continue, and the peers serve the rest. |

The disk may return between the error and the look at the directory, so one more attempt always follows. Each lookup of a file that is really absent there thus costs two more calls.
The tests are `TestStoreOutlastsAnIndexFlushDuringAnUnmountOfItsDataDisk` and `TestLogAndIndexOutlastRepeatedUnmountsOfTheirDisk`.
