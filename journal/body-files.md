# Body files: large bodies leave the log

The store was tuned on 4 KiB objects, and the lab's tiles average 333 KB. One goroutine copied, wrote and synced every byte
to one file, so a node took in about 1 GB/s with most cores idle, and could use one disk. Deleting one of several interleaved
acquisitions freed nothing until a segment was half dead, and then rewrote its neighbors.

All figures are from one 32-vCPU EPYC VM while other builds and tests ran (load average 25 to 105), so compare only figures
of one table. Variants ran alternately. "Log" is the same commit with `-store.log-only`, which is the old path.

## Writing outside the committer

The caller's goroutine writes the body from the request's buffer to one of up to eight files per disk, waits for a shared
sync, and only then queues a decision of about 150 bytes. Several files are needed because the kernel serializes buffered
writes to one file.

`go test ./internal/store -run xxx -bench Tiles`, at the lab's sizes:

| File system | Writers | Log, MB/s | Body files, MB/s |
|---|--:|--:|--:|
| tmpfs (one run) | 1 | 864 | 841 |
| | 8 | 997 | 4,447 |
| | 64 | 1,033 | 7,919 |
| ext4 on a shared virtual disk | 1 | 105, 120, 126 | 86, 73, 67 |
| | 64 | 177, 176, 155 | 809, 991, 570 |
| Emulated disks of 200 MB/s (one run) | 64 | | 200 on one, 1,161 on six |

The cost is a second sync in sequence: a lone writer's p50 on ext4 rose from 1.9 to 2.5 ms to 2.8 to 3.8 ms. Bodies of up to
16 KiB therefore stay in the log, where they also avoid up to 25% of alignment. The threshold itself was not tuned.

Through S3 (`plenum bench --sizes lab --mix put --connections 96 --duration 4s`, one node on tmpfs):

| Load average | Release, MB/s | Body files, MB/s | Cores that the latter used |
|--:|---|---|---|
| About 45 to 65 | 636, 987, 977 | 1,831, 2,283, 2,176 | 7 to 9 |
| About 37 | 1,056, 1,025, 1,021 | 3,601, 3,259, 2,795 | 11 to 14 |

The aim of 4 GB/s was not reached on this busy machine. The store alone does twice that, and MD5 is 35% of the node's
profile. PUTs of 4 KiB cost 221 to 258 µs of CPU, against 221 to 253 without body files.

Three variants of the writer are in 3527cd7. With 64 writers on ext4:

| Variant | MB/s | CPU seconds per GB | Verdict |
|---|---|---|---|
| Fill the first idle file (**chosen**) | 809, 991, 570 | 2.3, 1.9, 5.9 | |
| Prefer a file that is not syncing | 969, 978, 824 | 2.2, 2.5, 2.5 | Within the noise. Worth repeating on NVMe. |
| `POSIX_FADV_DONTNEED` after each sync | 897, 847, 713 | 2.4, 2.5, 2.6 | No cost in speed, but every first read goes to the disk. |
| `O_DIRECT`, through an aligned copy | 572, 756, 648 | 2.6, 2.0, 2.0 | Slower, although a lone writer gained (107, 117, 81). Preallocation was not tried. |

Under a memory limit, ingest did evict the index, and the advice was chosen after all: see [real disks](real-disks.md).

## Holes against files per acquisition

`BenchmarkRetention` fills an 8 GiB ext4 image to 85%. Eight rigs then write 100 MB/s in total for a minute, while the oldest
acquisitions are deleted. At the end a third of the content is deleted at once. Written bytes are those of the block device.

| Layout | Refused PUTs | Written per stored byte | Seconds until 95% is free |
|---|--:|---|---|
| Log with compaction (one run) | 5,392 | 2.07 | 75% after 60 |
| Shared files with holes (**chosen**) | 0, 0, 0 | 1.081, 1.084, 1.072 | 0.7, 0.8, 0.9 |
| Files per acquisition (71eab39) | 0, 0, 0 | 1.102, 1.080, 1.089 | 1.3, 1.3, 1.1 |

The disk was short of space throughout, so reclaims skipped their wait for readers. One run with holes reached only
68 MB/s while other benchmarks used the same virtual disk; the other five reached 93 to 100. One more run, with the
queue described below, had no refusal, 1.119 written bytes per stored byte and 0.4 s.

The guess was that unlinking would beat thousands of punches. It made no measurable difference. Files per acquisition must
guess the acquisition from the key, need open files and separate syncs for each one in progress, and still need holes for
overwrites and partial deletes. So they add a mechanism and remove none. Fragmentation of free space after months of holes
was not measured.

## Reclaiming by gaps

A list of freed ranges would be lost in a crash, and would not know the bodies whose commit never happened. So the index has
the live extents of each file, and a pass punches whatever lies between them. One mechanism then serves deletes, unused
bodies and crashes. It is safe because no range is written twice, and a pass stops at a file's first uncommitted body. A
flag in each file's usage says that nothing is left to find, so a start looks only at the files that were open or had changed.

The first version found the gaps, slept 10 s for readers, and punched. A body freed during that sleep stayed for up to 20 s,
and the fault test of disk use failed. Now candidates wait 6 s in a queue while later ones are found. A pass also punches only
within the range that was freed, or one delete would repeat every earlier punch of its file.

An extent's index key includes the record's key. File numbers can recur after a restart, so a rebuild can pass through a state
with two records at one offset, and removing one must not remove the other's extent.

Files that a start finds unreclaimed wait until the member votes: after a restore of the log, they hold the bodies that the
newer log refers to. What the member itself frees in other files returns at once, or it could not recover on a full disk.

## A lost disk is derived state

A disk has about 30 million records. Marks would take that many commits, and would be wrong once a late mount appears: if all
nodes boot without their disks, no peer could ever repair them. So an entry is damaged whenever it is decoded while its file
is lost, and that flag is never encoded. Per-file record counts give the damaged count. Slot digests and the entry cache know
nothing of this, so both are bypassed while anything is lost. That slows the node's queries during a refill, by an amount
that was not measured.

`ListDamage` pages by key. A lost disk has every sixth key, so scanning records is cheap; one lost file has one in 50,000, so
scanning its extents is. The store scans records for as many steps as there are lost records, and then switches.

The plan was a sequence number for each disk in the log. Every location already names a disk and a file sequence number,
and each file's usage has its length, so comparing those with the directory finds an old copy and also says which records it
lacks. A counter would have condemned the whole disk. Files of 1 GiB keep that check at 60,000 `stat` calls for 60 TB.

An empty directory can be a new disk or the mount point of an absent one. The data directory remembers each path that has had
a disk, and such a path is formatted only if the operator creates `NEW-DISK` there.

Blobs are placed by a hash of their ID, so their records needed no new field. They are few, so their loss uses ordinary
marks, which a returning disk clears. The cost is that a new blob looks for its file on every disk, and waits for one that
hangs. A test found a race here: a disk that returned between "the file is missing" and the quarantine had an intact blob
renamed as damaged.

## Do the tests find bugs?

Eighteen bugs were planted, one at a time, and each failed a test: no sync of a body, of its directory or of a new blob
directory; a failed sync that spares the next round; reclaiming an uncommitted body, an inherited file while recovering, after
a stop, without the wait for readers, or one block too many; no search for orphans; a reclaimed flag that survives a delete;
an unused body kept; a loss stored as a mark; slot digests or the entry cache used during a loss; a formatted mount point; an
ignored store ID; and an ignored truncation. The first round of this was void, because one test raced with the slot table's
construction and failed by itself. Limiting punches to the freed range later hid the bug of the uncommitted body, until
its test put that body between two dead ones.

## Power loss while bodies are written in pieces

At 46ee490, seven VMs with three body directories each, on one disk capped at 28 MiB/s, served 200 uncached tile reads/s.
`test/fault/cmd/record`, with 5% of its sizes above 1 MiB, ran for 450 s through 18 power losses: four of one node, three
of three, three of four or five, and eight of all running nodes. Each dropped unsynced writes and the witness. `strace` on
one node counted 1,260 pieces of bodies and 2,968 of blobs. With 14,458 acknowledged PUTs (628 of 1 to 9 MiB) and 1,527
multipart uploads, 150,012 quorum observations had no violation, and no tile was wrong. All digests were equal, and
`plenum verify` found no damage on any node. Data that has reached the device survives such a loss even without a flush.
