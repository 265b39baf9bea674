# Body disks that are old, corrupt or hung

An audit of 342780c with loop devices and injected errors found that the store trusted file names, the page cache and
the kernel's memory of errors. Each fix below has a test that fails at that commit. The figures are from alternating
runs of `go test ./internal/store -run xxx -cpu 4 -bench NAME` on a 32-vCPU VM that was heavily loaded by other work.
They compare 342780c with all the fixes together.

## An old copy counted as a vote

After a restart, the next body file took the number of a deleted one, so an old copy of that passed the size check.

| Option | Result |
|---|---|
| A header with a random ID in each body file | Not built: a format change, and a read of each file to check it. |
| The highest number in the index | Not built: a rebuild from the log would lose it. |
| A reserved limit in a file of the data directory | Chosen: one sync for 1,024 files. |

Blobs were checked only in the background, up to a minute after a mount.

| Option | Result |
|---|---|
| Check all blobs in `Open` | Built first, and dropped: the start grows with the number of parts. |
| No votes for blobs until the background check ends | Chosen for a disk that is mounted later, whose records were lost anyway. At each start it would report all scans as damaged. |
| A generation in each blob directory, with its expected value in the data directory | Chosen for the start. Only a mismatch makes `Open` check all blobs. |

The generation costs two small syncs for each blob, which concurrent blobs share. `Parts`, in MB/s on ext4:

| Writers | 342780c | With the fixes |
|--:|---|---|
| 1 | 721, 862, 666; 940, 1,196, 1,074 | 773, 494, 475; 1,149, 1,149, 1,137 |
| 8 | 1,834, 2,117, 2,015; 2,305, 2,608, 2,484 | 1,883, 1,901, 1,758; 2,401, 2,266, 2,024 |

The load average was about 1,600 before the semicolon and 220 after it. Eight writers lose about a tenth.

`Open` also called `stat` on every body file. A snapshot can only lack names, or the ends of files that were open when
it was taken, and those are its newest. So a listing and 64 calls suffice. `OpenWithManyBodyFiles`, 60,000 files on
tmpfs: 388, 368 and 375 ms before; 165, 156 and 124 ms after. Cold inodes were not measured.

The first test of the reused name passed at 342780c: its simulated crash brought the deleted file back, because
deletions are not synced.

## A failed writeback was forgotten

Each chunk of a blob had its own descriptor. Between chunks the kernel could evict the inode, and its error with it.
Waiting for each chunk's writeback would end the overlap of network and disk, so the descriptor stays open instead. An
upload that is idle for 10 s is synced and closed, so abandoned ones hold no descriptors.

## The scrub read the page cache

It read body files directly, but on a mismatch read them again through the cache, and segments and blobs only there.
Evicting a range before the read is only advice, and would evict popular tiles. Direct reads now take any offset and
decide. Catch-up still reads segments through the cache, since small bodies share pages. The scrub's reads of the index
also still go through the caches; rot there is found when a block is next read from the device.

## A corrupt inode

Counting `EUCLEAN` as damage is not enough. The kernel also refuses to unlink such a file or to rename another onto it,
so the reclaim of a body file would fail its disk, the repair of a blob would stop the store, and a second rebuild of the
index could not remove the first one's directory. One wrapper of the file system instead makes the file missing, which
each caller already handles, and stores its successor under another name. `EIO` hides a file only from reads and
removals: it may be temporary, and the old file would then hide its successor.

## One disk stopped the others

Each write called `statfs` on all disks whose measurement was old. That call now has a goroutine, which all callers
share and await for 250 ms at most. A disk that is overdue comes last, and is not excluded, since it may be the only one.
`Tiles` with eight writers on tmpfs: 2,347, 2,627 and 2,352 MB/s before; 2,169, 2,520 and 2,423 after.

Sixteen failed reads failed a disk. Counting distinct offsets would still count each range request of one tile. All reads
that one sector fails overlap, so only ranges that overlap no earlier one count.
