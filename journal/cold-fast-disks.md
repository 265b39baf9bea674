# Cold tiles on a fast disk

## Problem

On an unlimited real disk, the highest rate of cold GETs was 0.84 to 1.01 times that of 0.1.0. The guess was that
[choosing among copies](cold-reads.md) costs CPU. That was wrong: in a whole run a node asked its peers 19 times, and read from none.
A bare program with one direct read for each GET (`cold_bare.sh`) served 11,672 GET/s, against 4,460 for 64977c9 and 4,636 for 0.1.0.
Both versions spend their time on allocating, charging and reclaiming pages of 4 KiB, which this virtual disk also fills more slowly
than [huge pages](real-disks.md#the-rebuild).

## Method

Seven nodes and the generator share 8 vCPUs and one virtual disk. Only 24 GB were free, so a node has 384 MiB and **five or six
times as much data, not ten**. MinIO and SeaweedFS got 768 MiB. A machine's speed changed by up to a factor of two within minutes.

## Attempts

GET/s with `DISK=real LOAD=max MEMORY_MIB=384 DATA_RATIO=6`. These are single runs on one machine, and the losers were not committed.

| Uncached reads | GET/s | Share that fills the page cache |
|---|--:|--:|
| Buffered | 4,460 | All |
| `O_DIRECT` into a huge page, and a copy | 5,822, 5,876, 6,116 | 1/8, 1/16, 1/1000 |
| Into the reply's buffer, without a copy | 5,893 | 1/8 |
| The same after `MADV_COLLAPSE` | 5,411 | 1/8 |
| Huge page; the goroutine gives up its processor before `pread` | 5,830 | 1/16 |
| Huge page; `GOMAXPROCS` of 8 instead of 2 | 6,135 | 1/16 |
| **Huge page; Linux AIO, with one goroutine for all results** | 7,695 | 1/16 |
| The reply's buffer; AIO | 4,940 | 1/16 |

Alternating whole runs could not resolve 10%. One binary therefore changed its variant every second. Means of nine seconds each:

| Variant | First machine | Second machine |
|---|--:|--:|
| Buffered | 4,635 | 3,314 |
| Direct, with `pread` (two equal variants) | 6,288, 6,240 | 4,682, 5,009 |
| The same only from 64 KiB instead of 16 | 6,233 | 4,828 |
| **Direct, with AIO** (09c2e1c) | 6,848 | 6,007 |
| And a descriptor that stays open | 7,228 | 5,941 |

The two variants were equal by mistake. A field was missing from `struct iocb`, so each submission failed and silently became a `pread`.
Only a profile showed that, and the test now requires a submission.

The page cache takes one read in 16 at random, which needs no state. **The price is a slower start of a working set that fits in memory.**
With `MEMORY_MIB=768 DATA_RATIO=0.5` and empty caches, the first 20 s have 9,857, 10,796 and 11,210 GET/s instead of 11,579, 14,248 and
13,511. That is accepted, since the lab has a thousand times more data than memory.

## Results of 09c2e1c

Each of three machines ran all programs in turn, with `DISK=real MEMORY_MIB=384 DATA_RATIO=5 RUN_SECONDS=8 cold.sh --timeout 3s`. The cases
without PUTs shared one start of each cluster. The bare program's first rate on a machine, about 4 GB/s, set `DISK_MBPS` to 540, 571 and 587.

| Closed loop, GET/s | Uniform | Working set of 4 (T4) | Zipf |
|---|---|---|---|
| Bare | 11,345, 12,004, 12,343 | 14,463, 6,473, 11,347, after all others | |
| **Plenum** | 10,508, 7,879, 10,865 | 10,856, 7,370, 10,662 | 9,560, 6,249, 8,436 |
| 0.1.0 | 7,898, 5,574, 6,827 | 6,431, 4,753, 6,473 | 7,385, 4,730, 8,331 |
| 342780c | 6,113, 4,200, 6,775 | 5,376, 3,966, 4,990 | |
| SeaweedFS | 4,568, 3,238, 4,263 | 5,003, 3,331, 4,213 | 3,796, 2,588, 3,542 |
| Garage | 3,203, 1,868, 2,307 | 3,198, 1,959, 2,520 | 2,349, 1,666, 1,920 |
| MinIO | 1,911, 1,102, 1,453 | 2,398, 1,445, 1,873 | |

GET p99 in ms, where F is a run with failed GETs. Uniform 90% is 9,418, 9,987 and 10,287 GET/s.

| Load | One queue, computed | Bare | Plenum | 0.1.0 | SeaweedFS | Garage |
|---|---|---|---|---|---|---|
| 25% | 11, 10, 10 | 14, 56, 6 | 9, 18, 7 | 15, 30, 15 | 24, 180, 147 | 98, F, F |
| 75% | 12, 11, 11 | 11, F, 22 | 25, F, 34 | F, F, F | F, F, F | F, F, F |
| Its p99.9 | | 15, F, 44 | 35, F, 47 | | | |
| 90% | 17, 15, 20 | 11, F, 590 | 42, F, 82 | F, F, F | F, F, F | F, F, F |
| 75%, Zipf | 14, 14, 13 | | 8, 37, 14 | 19, 131, 24 | 176, F, F | F, F, F |
| 90%, Zipf | 28, 21, 21 | | 8, 45, 11 | 20, 168, 51 | 1,114, F, F | F, F, F |

342780c had 12, 63 and 41 ms at 25%. The kernel killed its nodes for lack of memory at 75%, and MinIO's at 25%, so their later cases are
absent. Plenum read 0.94 bytes per byte served, 1.01 in overload, and 0.2 with Zipf. The second machine lost almost half of its speed
after the limit was measured, and there the bare program fails too.

- **T1 without PUTs** is met wherever the bare program meets it.
- **T2** is met against the other stores. The uniform p99 is 2.2 and 3.2 times the computed queue's, which has no CPUs. The bare program
  misses that on two machines as well.
- **T4** has 2.2 to 2.5 times the best other store, but only 1.55 to 1.69 times 0.1.0. The bare program has 2.25, 1.36 and 1.75 times.

In a profile of the AIO prototype at 11,103 GET/s, the generator has 17% of the machine and the nodes 64%. Reading takes 20 of those points:
4.8 for CRCs, about 4 for the copy, 3.5 for the buffered reads, 3.0 for `io_submit` and 1.6 for `open`. In that of the first direct variant,
sending took 13 of 56 points, the S3 handler with its quorum round 7.5, and the runtime's monitor thread 2.8.

### With a PUT for every 10 GETs: missed

The computed limit assumes that the disk writes as fast as it reads, and 75% is then 1.1 GB/s of synced writes. The CPUs saturate first.
No bare program ran this mix. The disk had room for only 5 to 8 s of it. With 384 MiB, the kernel killed overloaded nodes of all three
versions, and 09c2e1c also in the two Zipf runs that 0.1.0 survived. Its huge pages, up to 64 MiB for each disk, are outside
`memory_limit`. These runs have 480 MiB and a working set of 4. The third machine's disk ran full.

| Load | Plenum | 0.1.0 |
|---|---|---|
| 75%: GET/s of 4,811 and 5,046 offered | 3,184, 3,695 | 2,799, 2,181 |
| 75%, Zipf: p99 in ms | 606, F | 184, F |
| 25%: p99 in ms | 160, 64; before this change F, 121 | 26, 63 |
| The same with 384 MiB, from 2 s after the first request | 115, F, 57 | 27, 287, 36 |

In the last case the three other stores failed GETs in both of their runs, and 342780c had 28, F and 53 ms. **The p99 beside PUTs is thus worse
than in 0.1.0, and that is open.** A part of it belongs to the start: the run with 115 ms had 184 in its first second, and then 9 and 18.
Without PUTs, the first 5 s of a new cluster at 30% had a p99 of 233 to 1,311 ms against 70 to 270, and failed 10 and 26 GETs in two of five runs.
Three nodes on 4 vCPUs of a shared machine did not reproduce the loss: after 8 s of warm-up, at 1,140 GET/s with PUTs, the p99 was 18, 13 and 12 ms
against 19, 21 and 20.

## No loss on limited disks

They keep the page cache. These are alternating runs of 15 s with 512 MiB and `--timeout 5s`; neither of the first two builds failed a GET.
In two of the open-loop runs at 200 operations/s, direct reads still fell back to `pread`.

| Disks | Case | 09c2e1c | Without it | 342780c |
|---|---|---|---|---|
| 30 MB/s | 75%, p99 in ms | 53, 59, 66 | 54, 59, 60 | Serves 8 to 15% |
| | 90% | 70, 57, 72 | 70, 56, 66 | 8%, one run |
| | 90%, PUTs | 129, 123, 109 | 121, 139, 115 | |
| | Working set of 4, GET/s | 3,495, 3,401, 3,611 | 3,202, 3,778, 3,612 | 188, 186, 182 |
| 200 operations/s | 75%, p99 in ms | 64, 68, 65 | 65, 65, 61 | Serves 16 to 17% |
| | 90% | 76, 70, 76 | 78, 68, 76 | 4%, one run |
| | 90%, PUTs | 135, 131, 135 | 139, 127, 135 | |
| | Working set of 4, GET/s | 2,911, 2,793, 2,919 | 3,207, 2,732, 2,715 | 183, 179, 200 |
