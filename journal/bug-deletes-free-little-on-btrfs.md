# Deletes freed little space on Btrfs

Found by an independent model tester.

**How it showed.** Deleting 489 MiB of tiles freed 99 MiB, and PUTs still got 507.

**Cause.** The bodies that share a sync become one extent, and Btrfs frees an extent only when no part of it is referenced. A hole between
live bodies freed nothing.

**Fix.** On Btrfs the store starts the writeback of each body before it appends the next, which gives it an extent of its own. Other
file systems keep their larger writes. Deleting every other one of 1,000 tiles, 150 MB, freed 148 MB in three runs, and 16 to 19 MB without the fix.

**What remains.** A body that an earlier release wrote, or that was restored with `cp`, is freed only with the others in its extent. A fix would have to rewrite
the live bodies of that extent, and was not tried. `TestDeletesFreeSpaceInCopiedBodyFilesOnBtrfs` is expected to fail.

**Test.** `TestDeletesFreeSpaceOnBtrfs` in `test/cluster`.

**Cost.** One `sync_file_range` for each body, on Btrfs only. It was not measured.
