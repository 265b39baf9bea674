# One hung body disk stopped a node's anti-entropy

**Found by** an independent model tester.

**How it showed.** XFS on two body disks, of which one stopped answering during multipart uploads. Every pass failed with `apply 25 pulled records: context deadline exceeded`, blob
collection stalled on both disks, and the threads grew. The disk stayed `ok`.

**Cause.** While the store served, only a hung `statfs` unmounted a disk, and XFS answers that from memory. A goroutine dump showed one create of a partial blob in the kernel,
25 lookups behind its directory lock, each with the lock of its blob, and 53 applies that waited for those locks. The write of a body could hold a pull in the same way.

**Fix.** `bodies.Set.RunOrAbandon`, which only the start had used, now runs each lookup, open, write, sync, rename and removal of a blob, and each write of a body. After 20 s it unmounts the disk, and an
unmount releases all its callers, and those that wait for a sync of bodies. They go on as after an I/O error. The scrub and the recheck of damage abandon their step at an unmount.

| Risk | Guard |
|---|---|
| An abandoned call changes a file that is in use again. | The disk is not mounted before all its calls have returned, and a mount checks all its files. |
| An abandoned write reads a reused buffer. | Its partial blob is never renamed, and no record refers to its range of a body file. |
| Its descriptor is reused. | The file is closed after the call. |
| A pause of the process looks like a hang. | The timeout counts 20 ticks of a second. |
| A hung data disk unmounts body disks. | No timed operation accesses the data directory. |
| All disks hang at once. | The last is spared. A new test found that concurrent timeouts could each count on the other's disk, which is fixed. |

**Tests.** `internal/store/hung_call_test.go`. `TestHungDiskDelaysNoReclaimOrCheckOfOtherDisks` had expected the records of its hung disk to count as intact, and now expects that disk to be `missing`.

**Cost.** With two or more body disks, each of those operations takes a goroutine and a timer; each sync of bodies takes a timer in any case. A disk on which one operation takes 20 s, as in a long
`fsfreeze`, starts a copy-back and is mounted again within a minute of its return.

**Remainder.** Reads of content have no timeout, because a bad sector can take longer and must end as a damage mark. The scrub therefore waits for a disk on which nothing but reads hang:
`TestScrubLeavesADiskOnWhichOnlyReadsHang` is expected to fail.
