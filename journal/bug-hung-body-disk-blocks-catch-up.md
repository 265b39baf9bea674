# One hung body disk stops a node's anti-entropy

**Found by** an independent model tester.

**How it showed.** XFS on two body disks, of which one stopped answering during multipart uploads. Every pass failed with `apply 25 pulled records: context deadline exceeded`, blob
collection stalled on both disks, and the threads grew. The disk stayed `ok`.

**Cause.** While the store served, only a hung `statfs` unmounted a disk, and XFS answers that from memory. A goroutine dump showed one create of a partial blob in the kernel,
25 lookups behind its directory lock, each with the lock of its blob, and 53 applies that waited for those locks. The write of a body could hold a pull in the same way.

**Failed attempt.** Every lookup, open, write, sync, rename and removal of a blob, and every write of a body, got a timeout of 20 s. It unmounted the disk, unless that was the last, and released the callers,
which went on as after an I/O error. The tester's script passed. But a long freeze then [made intact tiles unreadable](bug-freeze-makes-tiles-unreadable.md), which is worse than one node that lags, so the attempt was undone.

Three parts stay: [the bounded stop](bug-hung-body-disk-blocks-stop.md), the scrub and the recheck of damage abandon their step at an unmount, and concurrent timeouts spare one disk.

**Fix.** A disk that takes no writes and still serves reads, and a pull that stores a blob on another disk without looking for it on that one: see [hung-disks.md](hung-disks.md).

**Remedy.** Once the device returned errors instead of hanging, the disk became `failed` and the node caught up within a second.

**Tests.** `TestBlobWriteLeavesAHungDiskWhoseStatfsResponds`, `TestBodyWriteLeavesAHungDiskWhoseStatfsResponds` and `TestScrubLeavesADiskOnWhichOnlyReadsHang` in `internal/store`.
Reads of content had no timeout in the attempt either, because a bad sector can take longer and must end as a damage mark.
