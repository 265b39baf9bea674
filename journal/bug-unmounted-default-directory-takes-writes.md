# Bodies went to the empty mount point of a disk at `data/bodies`

**Found by** an independent model tester. It was a regression of the [switch to a disk's copy](bug-copied-disk-loses-new-writes.md). A model developer found the case of a start.

**How it showed.** After a lazy unmount of that disk on all nodes, 20 PUTs got 200. Once the disk had returned, their GETs got 500.

**Cause.** The default directory has no identity file, so any directory at its path passed as disk 1, and the inode check made the store switch to it.

**Fix.** A running store mounts another inode as disk 1 only if it has `BODY-GENERATION`, a referenced body file or `NEW-DISK`. Each change to a body directory first compares
its inode, and the creation of a file does so afterwards too. For a start, the node records `data/bodies` like other mount points if it is one.

**Tests.** `TestEmptyMountPointAtTheDefaultDirectoryTakesNoBody` and `TestDefaultDirectoryCanBeReplacedWithItsCopyOrANewDisk` in `internal/store`, and
`TestNodeRefusesEmptyMountPointAtTheDefaultBodyDirectory` in `internal/node`.

**Cost.** Two `stat` calls for each new body file, and one for each other change to a body directory.

**Limit.** Like the other mount records, that of a start needs a state directory on another file system, and misses a bind mount within one file system.
