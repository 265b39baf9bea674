# One hung body disk leaked memory, stopped blob work on the others, and blocked a start

**Found by** independent model testers, in four forms.

| How it showed | Cause | Fix |
|---|---|---|
| Each upload through the node left 4 MiB and a thread: 1,317 MiB after 320 parts. | Local chunks bypassed the limits of the local replica, and stayed in their queue. | At most 256 local chunk writes run. A straggler's queue is emptied 1 s after its upload. |
| 24 of 24 blobs went to a frozen disk, beside a working one. | Only a hung `statfs` counted, and ext4 answers that from memory. | A disk whose pending writes have not advanced for 2 s gets blobs last. |
| With a disk that hung on lookups, the others neither freed nor checked blobs, and the status called it `ok`. | That work searches every disk. | It waits while a disk is unresponsive. After 20 s that disk counts as `missing`, and is mounted again when it responds. |
| A restart with a frozen disk never ended, and logged nothing. | The mounts ran in sequence, without a timeout. | A mount that makes no progress for 20 s goes on in the background. |

The last fix did not work at first on real processes: Pebble's `Lock` truncates its file under a mutex of the whole process, so the hung disk blocked the
lock of the next one. Opening the file beforehand did not help, because that does not block. Body disks now take an open file description lock.

That timer at first also kept the chunks of a member that had failed, which took about 50 MiB more and failed `TestScanIsNotBufferedByTheShippedBuild`.
Those are released at once.

**Remainder.** A check of blobs or an upload that was inside a call when the disk began to hang stays there, and is reported as a stall. [A fix](bug-hung-body-disk-blocks-catch-up.md) was undone.

**Collectors.** A collector looks for each blob on every disk, so that of a healthy disk could meet the hang first, and then freed no blob. It now leaves that one blob to a
goroutine once the disk counts as `missing`. `TestBlobCollectionThatMeetsAHungDiskContinuesOnItsOwnDisk` is the test.

**Lookups at a start, and `Close`.** A start also waited for a disk on which even `stat` hangs, in the node's check of the mount points and in the store's search for
other names of `bodies/`. Both now inspect all directories concurrently, for at most 20 s each. A model developer found that `Close` was bounded for a hung body
disk, but not for a hung data disk, because its flush had no timeout.

**Tests.** `internal/store/hung_disk_test.go`, `TestMountCheckSkipsOnlyTheBodyDirectoriesThatHang` in `internal/node`, and `TestUploadsLeaveBoundedChunksInAHungDisk` in `internal/quorum`.

**Cost.** A hung disk can hold 256 MiB and 256 threads of uploads. One that hangs on lookups for 20 s starts a copy-back, as an absent one does.
Each chunk takes one more lock; see [the measurement](fix-costs.md).
