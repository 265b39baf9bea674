# A freeze of the body disks made intact tiles unreadable

**Found by** an independent model tester. It was a regression of [an attempted fix](bug-hung-body-disk-blocks-catch-up.md), and was never released.

**How it showed.** Seven nodes with six body disks each, all frozen for 35 s under PUTs. From the 20th second, GETs of old tiles hung for 10 s and got 503, or got 500.
After the thaw, 32% got 500 "content is damaged" for 16 s.

**Cause.** A write that hung for 20 s unmounted its disk, whose records then counted as damaged although reads worked. Each node kept one disk, and a GET needed a write-back to it, which was frozen too.
An unmounted disk then waited up to a minute for its next check.

**Fix.** The timeouts of writes and lookups are removed. Two smaller changes were considered and not built:

| Change | Why not |
|---|---|
| Unmount only while another disk's writes advance, and mount again at once. | A snapshot that freezes one disk of each node would still hide the content of those disks. |
| Time only lookups. | They also hang during a failover of shared storage, and intact copies would count as damaged after it. |

**Test.** `TestFreezeOfBodyDisksLeavesTheirContentReadable` in `internal/store`. The tester's script gets only 200, also with four frozen nodes, and with three nodes on XFS that are frozen for 80 s.

**Cost.** The earlier bug is open again.

**A lead.** An I/O error that arrives after an unmount does not mark the disk as `failed`. That remains for a disk whose `statfs` has hung: it is mounted again, with a check of its files, and the next error fails it.
No write that got the error is acknowledged from that disk. `TestDiskWhoseWritesFailAfterAHangStaysUnmounted` shows that. Only a disk that hangs in `statfs` for 20 s before each error is mounted repeatedly.
