# Working beside a body disk that hangs

## The problem

A node of the lab has six body disks, and the cluster 42. A disk was either working or gone, and one that hung did neither: ext4 and XFS answer `statfs` from memory, so it stayed `ok`.
Independent model testers found [a node whose catch-up, scrub and deletion of blobs had stopped](bug-hung-body-disk-blocks-catch-up.md), and [one that could not restart](bug-hung-disk-blocks-restart.md).
Both have one cause. The goroutine in the hung system call was a goroutine of the store, and held the lock of a blob, a place in a batch, or the reference that keeps the index open.

## Options

| Option | Result |
|---|---|
| Unmount a disk after a timeout | Built earlier and undone: a freeze for a snapshot [made intact tiles unreadable](bug-freeze-makes-tiles-unreadable.md). |
| A file system wrapper that times out each call | Not built. It misses the calls on raw descriptors (holes, writeback, direct reads), and a rename that completes late would lack its directory sync. |
| Abandon whole operations, with their locks | Not built. A blob that was in progress would stay locked, so no pull could store it on another disk. |
| Run each self-contained step in a goroutine that its caller can abandon (chosen) | Below. |

## The design

Each directory tracks its pending calls by kind. It has *stalled* for a kind once such a call is 20 s old. The kinds are apart because a frozen file system serves lookups and reads, and a bad sector delays only reads.

| Kind | While it has stalled |
|---|---|
| Write | Writes leave the disk, and new ones are refused, if another disk works. Otherwise they wait, as before. |
| Lookup | The disk is skipped. A blob that is not found then counts as unknown: a pull stores it again, and nothing is marked. |
| Read | Clients may still read. The scrub skips the disk, and copies for peers are refused. |

No pool limits the goroutines. Each has a waiting caller, except for those that were abandoned in the first 20 s, since later calls are refused.

An abandoned call goes on, so each had to be made harmless:

| Late effect | Why it does no harm |
|---|---|
| A body is written, perhaps from a buffer that has been reused | Its range stays unused, and is reclaimed. |
| A chunk is written from such a buffer | The rename is another call, and a new attempt first removes the partial file. |
| A blob is removed or renamed | Until that call returns, the blob counts as absent from that disk. `TestAbandonedRemovalDoesNotDestroyABlobThatIsNeededAgain` covers it. |
| Any of those, after a restart | The disk's own lock is held until its writes have returned, so the next process does not mount it before. |
| A counter in the data directory is written after a restart | `Close` ends those writes before it releases the data directory. |

When the store stops, every caller abandons its call. `Close` then closes the index and releases the data directory as usual, and reports only afterwards that a call is pending.

## What it costs

We first gave tile reads a goroutine too. A direct read of 333 KB then took 206, 217 and 282 µs of CPU instead of 182, 173 and 179 (`BenchmarkDirectTileReads`, alternating runs on four cores of a busy machine).
That is the main job, so a tile read now stays on its caller's goroutine, and only gives up its reference to the store meanwhile. In five more pairs of runs the median was 176 µs against 172.

Writes keep the goroutine. With one writer on tmpfs, `BenchmarkTiles` took 1.11, 1.26 and 1.23 CPU seconds a GB instead of 1.00, 1.12 and 1.23. With eight the difference was within the noise.

## Tests

`TestStoreWorksAndRestartsBesideADiskThatHangsAtAnyOperation` lets a disk hang from each of about 90 operations of a workload on, and freezes it at each of about 20. The workload must end, a successor must open beside the hung
store, and all content must be intact after the hang and after a power loss. `TestNodeCatchesUpAndRestartsBesideAFrozenBodyDisk` does that with real processes and a frozen ext4.

Four older tests had asserted the bug's side effects, that a frozen disk is `ok` and that the data directory stays locked. They now expect `stalled`, and the lock of the body disk.

## What remains

- After SIGKILL the process releases nothing. The kernel keeps its descriptor table while one thread waits, so its ports stay bound as well as its locks: our own test hung on a probe of such a port. Only a separate process for each disk would avoid that.
  `TestKilledNodeStartsBesideAFrozenBodyDisk` is expected to fail.
- `bodies/` has no lock of its own, so a hang there keeps the data directory locked. So does one during the check of a restored body disk, which reads the index.
- The scrub does not return to the records that it has skipped before its next pass.

## The only holder of a failed write

A read that finds a write on one member must commit it, and so needs its body. If that member's body disk hangs, it still answers every query with the write, and the read waited 10 s or more.
Any majority may answer a read, though. After 250 ms the read now also asks the members without that write, and returns their record if they agree. Ending the fetch instead would punish a slow link,
on which the write-back does succeed. The read of `TestReadDoesNotWaitForTheHungDiskOfAFailedWrite` takes under 0.5 s, also through the holder itself.
