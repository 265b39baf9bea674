# Real disks: ingest and the page cache

All earlier figures at real tile sizes were memory-backed. These are from 8-vCPU EPYC virtual machines with ext4 on a virtual
disk, each node in a cgroup of 6 GiB, page cache included, with three times that much data. The generator shares the CPUs.
The limit is `scripts/bench/bare`, which moves and syncs the same bytes with no hash, encryption or index.

## Ingest evicted the index

`index_cache.sh` gives a node an index far larger than its block cache, and looks up uniformly chosen keys at the rate per block
that the lab has. A block is then read less often than ingest replaces the page cache, so the kernel never protects it.

| Writer | Index cached after 18 GiB | PUT, MB/s | PUT of the bare program in that run |
|---|---|---|---|
| Previous release | 59%, 59%, and 44% of a larger index | 500, 469, 518 | 2,187, 2,014, 2,108 |
| Page cache | 12% of the larger index | 1,214, 1,272, 1,145 | 2,101, 2,188, 1,948 |
| `O_DIRECT` (9560aee) | 100%, 100%, 100% | 1,003, 1,018, 851 | The same |
| `O_DIRECT`, preallocated (9560aee) | Not measured | 1,009, 896, 876 | The same |
| **Page cache, evicted after the sync** | 99%, 99%, 100% | 1,209, 1,117, 1,176 | The same |

Direct writes protect the index as well, but were 9 to 28% slower: each of a disk's eight writers waits for its own request.

The advice covers only synced ranges. Advice on the whole file also evicted the popular tiles of open files. It goes in steps of
4 MiB, because the kernel cannot evict part of a large folio, and it leaves the last step for readers of new tiles. Blobs are
evicted whole. The cost is that a tile's first read on each node goes to the disk: uniform GETs in the first 4 s after the ingest
ran at 1,770 to 1,900 MB/s instead of 2,540 to 2,980, and are equal once the cache has filled.

The lookups' p99 during the ingest was 18 ms with the larger index evicted, and is 9 to 11 ms now, against 2 ms when idle. The
rest is presumably the wait for a CPU, since the ingest is a closed loop.

## Cold reads evict it too, and that costs little

The last phase of `index_cache.sh`, with `MEMORY_GIB=3`, reads those tiles uniformly in a closed loop. The control is the same run while
another process locks the index's tables in memory. Three alternating runs, with the index and the tiles on one disk:

| Index | Cached after 30 s | Lookups, p50 and p99 in ms | Tiles, MB/s |
|---|---|---|---|
| In the page cache | 37%, 38%, 35% | 4.9 and 19, 4.5 and 18, 6.3 and 25 | 1,776, 1,867, 1,345 |
| Locked | 100% | 4.2 and 19, 4.4 and 18, 4.4 and 18 | 1,759, 1,780, 1,760 |

A miss is one small read on the node that serves the GET, beside a tile of 333 KB, since peers answer from their slot digests. That is not
worth locking 16 GB, nor keeping a tile's first read out of the page cache. But it means that the data disk must be an SSD.

## Against the bare program

MB/s, `real_disks.sh`. A PUT counts when it is acknowledged, and in brackets when the metrics of every node show it, which adds
up to 2 s.

| Nodes | Case | Bare | Previous release | Now |
|---|---|---|---|---|
| One | PUT | 2,063, 2,029, 1,832 | 475, 465, 457 | 1,251, 1,273, 1,300 |
| | Cold GET | 2,374, 2,108, 2,073 | 2,645, 2,471, 2,481 | 2,443, 2,404, 2,436 |
| Three on one disk, 2 GiB each | PUT | 610, 702, 706 | 471, 393, 428 (405, 359, 396) | 547, 530, 588 (447, 459, 481) |
| | Rebuild | 1,242, 1,200, 1,322 | 537, 441, 477 | 1,049, 1,081, 967 |
| The same, later code and another machine | PUT | 560, 561, 578 | 340, 331, 324 (323, 293, 291) | 416, 417, 405 (362, 354, 355) |
| | Rebuild | 866, 947, 871 | 175, 190, 157 | 731, 812, 729 |
| Three machines, one run | PUT | 202 | 151 (128) | 246 (97) |
| | Cold GET | 333 | 500 | 498 |
| | Rebuild | 137 | 202 | 230 |

One node's PUTs are limited by the CPUs, not the disk: they were 81% busy, and a third of that was MD5, which S3's ETag requires.
The links between machines carried about 130 MB/s and varied by a factor of two, so the last rows measure them. There a majority
acknowledged faster than the third node could follow, and that node then needed two minutes to catch up.

## The rebuild

With one donor on the same virtual disk, the rebuild had 73% of the bare program's rate. The donor read each body into the page cache
a page at a time, which took 15% of all CPUs and also replaced its index and popular tiles there. And one goroutine received and
decrypted all of a donor's replies, which took three quarters of a core at 1 GB/s. MB/s of 7 GB with 2 GiB for each node:

| Code | First series | Second series |
|---|---|---|
| Before | 967, 920 | |
| Copies and the scrub read with `O_DIRECT` | 1,038, 994 | |
| And the caller decrypts its reply | 1,088, 1,018 | 1,201, 1,172 |
| **And the read goes into a huge page, and is copied from there** | | 1,276, 1,361 |

The guess for the last step was that tiles are too small a request, and should be merged. A test program said otherwise. Direct
reads into separate pages ran at 1,600 to 2,200 MB/s for 332 KiB and for 4 MiB alike, and into huge pages at 4,000 to 6,000.
The virtual disk pays for each piece of memory, and the bare program's read-ahead has large folios. NVMe was not measured.

`real_disks.sh` with two nodes of 3 GiB and 9 GiB of data, in MB/s. The bare program reads through the page cache, so it is no longer
the limit of this disk. The PUTs are limited by the eight CPUs.

| Case | Bare | Before | Now |
|---|---|---|---|
| Rebuild | 1,117, 986, 983; in earlier runs 1,354 and 1,229 | 911, 1,037, 1,234 | 1,257, 1,235, 1,497 |
| Cold GET | 1,983, 1,960, 1,928 | 2,370, 2,195, 2,602 | 2,254, 2,192, 2,582 |
| PUT, acknowledged by both nodes | 941, 1,100, 1,234 | 642, 644, 744 | 663, 675, 795 |

With the read queues and the second scheduler, and `MEMORY_GIB=2` on another such machine, in three alternating runs:

| Case | Bare | 342780c | 1cd43df |
|---|---|---|---|
| Rebuild | 863, 878, 1,073 | 745, 719, 903 | 1,192, 854, 1,015 |
| Cold GET | 1,383, 1,390, 1,752 | 1,547, 1,250, 1,662 | 2,005, 1,478, 1,509 |
| PUT, acknowledged | 923, 835, 894; in tiles 469, 426, 585 | 454, 426, 540 | 496, 585, 447 |

A scan is one record, so one stream copied its parts in turn, a chunk at a time. With up to 12 parts at a time, a scan of 4 GB is rebuilt at
1,073 and 1,045 MB/s instead of 253 and 249. The count follows the scheduler's rate, since a chunk waits for the scheduler within its timeout.

## Scans

`scan.sh`: parts of 8 MiB, ten at a time, through one of seven nodes. The brackets are as above.

| Nodes | Direction | Bare | Previous release | Now |
|---|---|---|---|---|
| Seven on one disk, 2.5 GiB | Up | 161, 169, 178 | 258, 263, 232 (191, 230, 169) | 274, 271, 284 (229, 181, 180) |
| | Down, cold | 3,071, 3,090, 3,040 | 3,265, 3,687, 3,301 | 3,547, 3,320, 3,403 |
| Seven machines, 0.5 GiB | Up | 39, 44, 47 | 28, 32, 33 (25, 27, 27) | 40, 38, 39 (25, 28, 26) |
| | Down, cold | 100, 105, 94 | 96, 96, 123 | 119, 109, 110 |
| Seven machines, 5 GiB, one run | Up, and down | 46 and 115 | | 39 (37) and 122 |
| Seven on one machine, memory-backed, 1 GiB | Up | 199, 479, 499 | 171, 176, 188 | 209, 221, 214 |

Without the eviction of blobs, the first row's uploads were acknowledged at 224, 209 and 215. The bare program then evicted nothing, and
these machines are slow to map memory that they have not used lately, so that row flatters Plenum. In the last row neither
disk nor network limits, and eight CPUs hash, encrypt and store all seven copies. The bare program's first run there had fresh memory.
It now evicts too, and [the byte path](byte-path.md#scans-when-the-cpus-are-the-limit) has later figures for that row.

## PUTs with CPUs to spare

One node on 32 vCPUs once wrote at 93 to 106% of the bare program. With the bare program that evicts, it writes 807, 809 and 886 MB/s against 1,055, 1,362
and 1,204. That is no regression: e3fb11f and cbda66c gave 889 and 885 in one run, beside 1,271. Nor is it the CPUs. In `vmstat`, 66% of them were idle and 11% waited
for the disk, where the bare program had 53% waiting. So it keeps about 17 threads in the disk, and the node between 3 and 4. The eight writers of a disk each write, sync and
evict in turn, which makes their count the first thing to vary.

That guess was wrong, no variant below reached the aim of 85%, and the write path is unchanged. The figures are MB/s of
acknowledged PUTs from the first phase of `real_disks.sh`, with `CLUSTER_SIZE=1 MEMORY_GIB=2 SERVER_CPUS=0-23
GENERATOR_CPUS=24-31`. Each series alternates on its own idle 32-vCPU machine. A run writes 6 GiB in only about 3 s.

| Program, second series | MB/s | Of the bare program |
|---|---|---|
| Bare, 24 requests of 8 MiB | 2,989, 3,183, 3,144 | |
| Bare, 96 requests of 324 KiB, each with its own sync | 1,935, 1,921, 1,525 | 49 to 65% |
| cca5136, 96 connections | 730, 1,193, 1,126 | 24 to 37% |
| 342780c | 1,865, 1,910, 1,791 | 57 to 62% |
| 2418eca | 1,850, 1,867, 1,782 | 57 to 62% |

### What was tried

8ac1676 has the variants. With 96 connections:

| Variant | First series | Second series |
|---|---|---|
| Bare | 3,096, 2,557, 2,463 | 2,989, 3,183, 3,144 |
| Unchanged: eight writers | 1,748, 1,584, 1,552 | 1,850, 1,867, 1,782 |
| Three writers | | 1,759, 1,816, 1,743 |
| 32 writers, preferring one that is not syncing | 1,727, 1,419, 1,537 | |
| Eviction in another goroutine | | 1,816, 2,066, 1,777 |
| `fallocate` in steps of 32 MiB | | 1,742, 1,872, 1,631 |
| `maxCombinedWait` of 4 ms instead of 10 | | 1,829, 1,999, 1,718 |
| The last three, four writers, and one `pwritev` of whole blocks ("all five") | | 2,049, 2,045, 1,868 |
| Combining writes only up to 16 KiB instead of 64 | 2,065, 1,624, 1,702 | |
| That, with the eviction and `fallocate` | 2,115, 1,809, 1,761 | |
| That, with the eviction, 16 writers and `sync_file_range` from 256 KiB | 1,942, 1,561, 1,598 | |
| That, with `O_DIRECT` from huge pages, 32 writers and `fallocate` | 1,707, 1,410, 1,536 | |

With 256 connections:

| Variant | First series | Second series | Third series |
|---|---|---|---|
| Bare, as before | 3,070, 2,297, 2,445 | 2,852, 2,752, 2,592 | 3,280, 3,112, 3,071 |
| Unchanged | 2,245, 1,951, 1,978 | | 2,465, 2,542, 2,199, and again 2,581, 2,444, 2,331 |
| Combining up to 16 KiB | 2,032, 1,844, 1,939 | | |
| Four writers | | | 2,499, 2,495, 2,428 |
| `fallocate` | | | 2,348, 2,438, 2,467 |
| `pwritev` | | | 2,466, 2,554, 2,361 |
| Eviction in another goroutine | | | 2,530, 2,523, 2,432 |
| The last two | | | 2,703, 2,382, 2,578 |
| All five | | 2,490, 2,639, 2,199 | 2,583, 2,455, 2,672 |

In the second series all five had 85 to 96%, which looked like the answer. But it had no control, and beside one they
had 79 to 87% against 72 to 82%, with overlapping rates. With 96 connections they gain 5 to 11% together, but none
has shown a gain of its own.

The lower limit for combining is the only single change that gained in all three runs, by 3 to 18%. It loses 2 to 9%
with 256 connections. And seven memory-backed nodes on eight CPUs of a shared machine then took 2,802, 3,253 and 3,730
PUTs of 32 KiB a second instead of 3,690, 3,800 and 3,806.

### The remaining cost

An execution trace of one second, from a node on eight CPUs of that shared machine (1,327 MB/s, the bare program 2,451),
shows where the 96 requests are on average:

| State | Requests |
|---|---|
| A tile under 64 KiB waits for the previous combined write, and then for its own | 50 |
| A larger tile waits for the sync of its body (three fifths), and then for the commit | 26 |
| The query before the write | 4 |
| Receiving, hashing, waiting for a CPU, or in the generator | 16 |

Less than one waits for a writer, for the measurement of free space or for the send window. In system calls, 2.7 threads
sync bodies, 0.8 the log, 0.65 write and 0.15 evict. The CPUs are 36% idle, and MD5 takes 24% of them.

So there are two costs. The closed loop is limited by latency: a tile needs two syncs in turn, each after the one that
is running, and about 15 larger tiles are at the disk at a time, where the bare program has 200 MB in flight. More
connections remove that part, and give 72 to 85%. The rest is presumably the disk's cost for each request and flush,
since the bare program loses as much when its requests are tiles. By `iostat`, a GB takes the node 3,000 writes and
750 flushes with 96 connections, and the bare program about 460 and 30 to 50.

Not tried: delaying syncs to make them larger, which adds to every PUT's latency, and syncing a body together with its
log frame, which would make the replay verify bodies. The shared machine's ext4 has no journal. NVMe was not measured.
