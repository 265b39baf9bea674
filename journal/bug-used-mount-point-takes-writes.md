# A mount point at `data/bodies` that a start had used took bodies

**Found by** an independent model tester, as a remainder of [the empty mount point](bug-unmounted-default-directory-takes-writes.md). No release had this bug.

**Symptom.** Each node had started once before a disk was mounted at `data/bodies`. During a lazy unmount of those disks, 20 PUTs got 200, and later their GETs got 500.

**Cause.** The first start left `BODY-GENERATION` below the mount, and that name passed for a copy of the disk.

**Fix.** If the directory was on another file system and is now on that of the data directory, it is a mount point, whatever it holds. Only `NEW-DISK` overrides that.

**Test.** `TestUsedMountPointAtTheDefaultDirectoryTakesNoBody` in `internal/store`.

**Cost.** One `stat` when that directory changes. A bind mount within one file system is not covered.
