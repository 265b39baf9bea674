# Deletes freed little space on Btrfs

Found by an independent model tester.

**How it showed.** Deleting 489 MiB of tiles freed 99 MiB, and PUTs still got 507.

**Cause.** The bodies that share a sync become one extent, and Btrfs frees an extent only when no part of it is referenced. A hole between
live bodies freed nothing.

**Fix.** On Btrfs the store starts the writeback of each body before it appends the next, which gives it an extent of its own. Other
file systems keep their larger writes. Deleting every other one of 1,000 tiles, 150 MB, freed 148 MB in three runs, and 16 to 19 MB without the fix.

**Copies and earlier releases.** A body that an earlier release wrote, or that was restored with `cp`, was still freed only with the others in its extent. The store now writes the live bodies of such a file again in place,
each to its own extent, once a quarter of the file is dead. Copy-on-write makes that atomic, and the index does not change. The same deletes in copied files then freed 152 MB in both of two runs.

| How to recognize such a file | Verdict |
|---|---|
| `FIEMAP` | Not tried. It reports physically adjacent extents as one, so the store's own files would look shared. |
| The tree search of Btrfs | It needs root. |
| Rewrite every file | It would triple the writes for each freed byte in the store's own files too. |
| An extended attribute with the inode's number and birth time (chosen) | A copy keeps the attribute but has another inode. Files of 993034b lack it, and are rewritten once without need. |

**Tests.** `TestDeletesFreeSpaceOnBtrfs` and `TestDeletesFreeSpaceInCopiedBodyFilesOnBtrfs` in `test/cluster`.

**Cost.** One `sync_file_range` for each body, on Btrfs only. It was not measured. A rewrite copies at most three bytes for each dead one, and unshares the file from its snapshots.
