# Deleting from a full disk used up the reserve

Found by an independent model tester.

**How it showed.** A node was filled with objects of 500 bytes until it answered 507, and they were then deleted. After 9 to 36% of them
no byte was free. Every DELETE got 507, and every start failed.

**Cause.** A delete frees nothing by itself. Its tombstone, confirmation and purge add about 400 bytes to the log and 600 to the
index. Deletes had no limit, so they took the space that compaction needed. Three more things kept compaction from helping:

- It waited until a segment was a tenth dead.
- The index shrinks only when a deletion marker reaches the last level, and its compactions stopped once a spare file was missing. Level 0
  then grew without a bound. On a small disk one compaction of 16 MiB tables did not fit into the reserve at all.
- A copied decision has a summary of the entry that it replaces, and so is about 30 bytes larger than the original. A relocated body also
  gets a new index entry. Compacting a segment of decisions that was a tenth dead could take more space than it freed.

**Fix.**

- Deletes and collection stop above the space for one segment, one index compaction, the pending flush and a start. The spare
  files hold all of that. A delete that reaches the limit waits for compaction for 5 s, and then gets `SlowDown`.
- Below the floor, deletes start a compaction of their own. It merges the index downward one table at a time, with spare files if
  necessary. It then measures what each segment would free, and compacts the best, however little that is. On a full disk no segment is
  compacted at a loss.
- Tables, memtables and Pebble's `MANIFEST` shrink with a file system below 16 GiB.
- Level 0 is compacted with spare files when it is full.

A directory that is already without any space cannot open, since Pebble writes a new `MANIFEST` at each start. The error names the remedy.
Two directories that 4560ac0 had wedged on 128 MiB were tried. One was copied to a disk of 160 MiB, and the other lost only its audit
log of 840 KiB. Both nodes then started and deleted all remaining objects.

**What went wrong on the way.**

- With three nodes a listing got 507. It had to write back a refused PUT, while the deletes kept the disk below the floor. Write-backs may
  borrow one spare file's worth during deletes. With a member down that was not enough, so further ones wait as deletes do.
- Pebble retries a failed automatic compaction ahead of a manual one, so waiting for the manual one never ended. The first failure ends it.
- Compaction merged segments into a fuller one. That raised the limits above the available space, and 5 of 80 runs stalled. On a full disk it
  starts a new segment instead, and skips gains below one block.
- The test first cut the power, and 3% of its runs did not start. The simulated disk had brought back deleted files whose space was
  in use again, and so held more than its capacity. No real file system can, so the test kills the process instead.

**Tests.** `TestDeletingAllSmallObjectsFreesAFullDisk`, `TestLevel0StaysBoundedWhileSpareFilesAreMissing` and
`TestStartWithoutAnySpaceNamesARemedyThatWorks` in `test/interleaving`. `TestWritesAreRefusedInOrderAsSpaceRunsOut` required the bug: that
the delete of a body in the log is never refused. It requires that of a body in a body file instead.

**Cost.** The spare files of a large node grow from about 290 MiB to at most about 670 MiB. Deletes on a full disk run at the speed of its
compaction. Each write adds to two counters; see [fix-costs.md](fix-costs.md).
