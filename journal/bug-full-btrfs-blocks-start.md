# A node does not start on a Btrfs data disk that another program has filled (open)

**Found by** an independent model tester.

**How it shows.** Another program takes all free space for 2 s while the node runs. After a kill, the start fails with `rewrite .../MANIFEST-000001: no space left on device`.
Twice, ENOSPC in the sync of a segment or a blob stopped the store until a restart.

**Cause.** The spare files were all gone before the kill. On Btrfs a write in place needs new space too, so the node keeps releasing them, and the other program takes what they free.

**The sync is fixed.** A frame whose sync has failed may already be in a mirror file, so it cannot be refused. The log therefore writes it again each second, releasing a spare file each time, until it fits. Pebble's files are
written again too, and a blob is refused. A sync is never just repeated, because the kernel may have dropped the pages.

**Why the start is open.** Skipping the rewrite would not help, because Pebble then needs space for a new `MANIFEST`. No acknowledged data is lost.

**Tests.** `TestNodeStartsOnBtrfsThatAnotherProgramHasFilled` in `test/cluster`, which showed the bug in 2 of 5 runs, and for the sync `TestStoreOutlastsALogSyncThatLacksSpace` and `TestStoreOutlastsSyncsThatLackSpaceForAMinute` in `internal/store`.
