# Choosing among the copies of a cold tile

## Problem

Release 0.2.0 repeated a body read on a peer after a few milliseconds, without a budget, while the local read went on. On disks of
30 MB/s at 75% of their limit ([the cold benchmark](cold-benchmark.md)) it read 10 to 12 bytes per byte served, and most GETs failed.
Release 0.1.0 always read locally, so a tile behind an 8 MB one waited although six other disks had it.

## Options

A queue simulation came first: seven FIFO disks of 30 MB/s at 75%, with the lab's sizes. Times are in ms.

| Policy | p50 | p99 | p99.9 |
|---|--:|--:|--:|
| Local only | 79 | 851 | 1,219 |
| One queue for all disks, whole tiles | 5 | 184 | 263 |
| Whole tiles, offered to up to three peers in turn | 9 | 215 | 305 |
| Pieces of 1 MiB, each to the least busy disk | 12 | 113 | 157 |

The p99 is the transfer time of the largest tiles, so no choice of one disk can beat dividing them. Pieces of 512 KiB were bad on
disks that are limited by operations (p99 128 against 36), so the size of a part follows the measured cost of an operation.

These were not built:

- **Queue lengths in the quorum reply.** A round asks only three peers, and they skip the index lookup that would tell which of their
  disks has the tile, or whether it is cached. A separate request costs a round trip, but only where the local disk takes much longer.
- **A preferred node for each tile.** It sends six sevenths of all bytes over the network even with fast disks. Asking all peers finds a
  cached copy anywhere.

## What failed on the way

These are single runs on a busy machine, at 75% of 30 MB/s.

| Step | p99, ms | Bytes read per byte served |
|---|--:|--:|
| Each completion is one sample of the disk's speed | 209, 225 | 0.78, 0.75 |
| A sample is a busy period, or eight reads, and parts may be half as large | 125 | 0.95 |
| And estimates name the cached pieces (at 70%) | 76 to 80 | 0.78 |

- **The time between two completions is not the cost of the second read.** Reads overlap, which presumably made the fit take bytes for
  operations, so that few tiles were divided. The test in virtual time had a strict FIFO disk, and did not show that.
- **Dividing defeated the shared cache,** since no node had a whole large tile. Estimates now have a bit for each piece.
- **Repeating a read as soon as it is late by the other node's time** used the whole budget on healthy disks (1.04 bytes per byte in
  virtual time), and none was left when one became slow: the slowest GET took 1.4 s. That rule now needs the disk itself to be overdue or
  slower than before. The same test then has 1.002 and 0.2 s.
- **The round trip for estimates** raised the p99 beside a slow disk from about 90 to over 100 ms, in a test with 20 ms links. Batches of
  estimates now overlap, and are skipped while all peers are fast. With a slow start of one lookup, it is at most 80 ms.

The prefetch during the round is gone, because it bypassed the queue. Reading the whole remainder at once replaces its gain for
large tiles. The loss for small tiles on distant nodes was not measured.

## First results

The method is that of [Performance](../docs/performance.md#cold-tiles), with 512 MiB for each node. At 75% a163baf had a p99 of 82 ms,
and 246 with PUTs. Each other store then had its own machine, where MinIO served 90% Zipf with PUTs in 115 ms against 147.
GET p99 in ms, three alternating runs:

| Disks | Load | a163baf | 0.1.0 | PUT p99, a163baf | PUT p99, 0.1.0 |
|---|---|---|---|---|---|
| 30 MB/s | 90%, PUTs | 352, 319, 459 | 950, 819, 967 | 1,311, 1,409, 1,409 | 2,556, 1,835, 1,901 |
| | 90%, Zipf | 39, 32, 34 | 193, 176, 180 | | |
| 200 operations/s | 75%, PUTs | 127, 117, 127 | 393, 401, 352 | **754, 590, 999** | 541, 434, 557 |
| | 90% | 78, 72, 78 | 1,671, 1,278, 1,409 | | |
| | 90%, PUTs | 201, 143, 152 | 721, 573, 557 | **1,147, 950, 819** | 934, 737, 606 |
| | 90%, Zipf | 37, 43, 45 | 147, 139, 123 | | |
| | 90%, Zipf, PUTs | 86, 82, 78 | 188, 193, 188 | **786, 451, 442** | 573, 287, 369 |

[Slower PUTs](#writes-beside-readers) have their own section. The shared cache takes about a quarter of the load at ten times the
memory, which the lab's ratio would not. Without any cache, in virtual time, 90% load has a p99 of about 100 ms and 1.005 bytes per byte.

All later figures are from 8-vCPU virtual machines whose speed changed by up to a factor of two within an hour, so only figures of one
table compare. Lists are alternating runs, with schedules 1, 2 and 3. Most builds had the named change on an earlier base than its commit.

## The worst second

After a kill and a pause, 2 of 24 runs had a worst second of 2.5 and 2.7 times the healthy one, and a further one 4.9. That second came 4 s
after the pause, and healthy halves had such seconds too. A log of all slow parts showed one cause: a disk reported 10 ms per read and
0 to 8 ms per MiB, instead of 0.5 and 35. All nodes then sent it their largest tiles undivided, and they took up to 870 ms.

| Cause | Change | Lowest estimate in virtual time, for a true 35 ms/MiB |
|---|---|--:|
| Small reads pass a large one and end the sample. The next has the large one's bytes without its time. | A sample must have four times the running bytes (69cc6d1) | From 2 to 33 |
| A large read whose pages are mostly cached decides the least-squares slope alone. | Large samples weigh less (b367894) | From 1 to 32 |

- The first change alone left outliers of 221 to 459 ms on real machines. The second cause is inferred; the test reproduces it.
- Waiting for an accurate sample let a new, too optimistic model run away (1.07 bytes per byte in virtual time). A sample therefore also ends
  when it has taken twice the prediction. With a factor of 1, the inaccurate samples came back.
- A decay of samples by age seemed necessary for a disk's recovery. The test's disk had simply not finished its slow reads yet.
- A part read its data and then its checksums, and so waited in the device's queue twice. Loading both together (d9bc197) took the p99 with
  a killed node from 90, 84, 92 to 78, 84, 76 ms.

The worst second after the fault, divided by the one before it, at 70%. No GET failed:

| Disks | Runs of each | No fault | Kill | Pause | Slow | Hang | 0.2.0 |
|---|--:|---|---|---|---|---|---|
| 30 MB/s | 6 | 0.6–0.8 | 0.8–1.0 | 0.8–1.2 | 0.9–1.4 | 0.9–1.7 | |
| 200 operations/s | 3 | | 0.8–1.0 | 0.6–1.2 | 0.8–1.2 | 0.7–1.3 | Fails about 6,700 GETs |
| Real, half the highest rate | 3 | | 1.0–1.3 | 1.1–1.2 | | | 0.9–1.2 |
| 15 MB/s, seven machines | 3 | | 0.8–1.2 | 0.7–1.4 | 0.9, 1.3, **4.0** | 0.8–1.9 | Fails about 2,200 GETs |

The caches still warm up in the first half. Against the same seconds of the run without a fault, the highest ratio at 30 MB/s is 1.9.
On the seven machines, 90% load had a p99 of 541, 201, 287 ms, against 1,049, 524, 500 for one computed queue; 0.2.0 served a third.

**A slow disk at 15 MB/s remains a miss.** On one machine, 5 of 19 runs exceeded 2, with at most 3.5. The log names the cost: for some
seconds the slow disk's estimate lags, such as 19 ms + 227 ms/MiB or 93 ms + 0 for a true 700 ms/MiB. It gets parts that must then be
repeated. A second has 210 GETs, so three of them set its p99. Three attempts gained nothing:

| Attempt | Runs above 2 | Highest |
|---|---|--:|
| Scale its time per MiB from the median disk's (a746760) | 3 of 7 | 3.6 |
| Give no reads to a disk that is three times as slow as the median | 3 of 8 | 4.4 |
| Repeat a late read without doubling its timeout | 2 of 3 | 4.8 |

A rare failure of `TestRecoveredDiskReturnsToFullLoad` showed one cause of an estimate such as "93 ms + 0". One read of 20 KB that took a second
made the slope negative. The slow disk then attracted the largest reads, whose low weights corrected nothing for over 7 s after its recovery.
A sample that takes four times its prediction now scales the whole model (a186c51).

| Case | Before | After |
|---|---|---|
| Virtual time, p99 while the disk is 30 times slower or has just recovered: median, 90th percentile and worst of 240 and 400 windows, ms | 98, 245, 401 | 86, 93, 165 |
| Runs in which the disks' utilization was then below 0.96 | 3 of 120 | 0 of 200 |
| Real processes, `DISK_MBPS=15 LOAD=70 FAULT=slow`: runs above 2, and the highest ratio | 1 of 10, 2.6 | 1 of 10, 2.2 |
| `LOAD=90 PUT_PERCENT=10`, without a fault: p99, ms | 156, 135, 152 | 168, 121, 180 |

So it repairs the recovery, but not the worst second.

## Writes beside readers

All nodes write an 8 MB body at once, and each disk is then busy for 270 ms. No choice of a copy helps. A body now goes to the device in pieces
of 50 ms while clients read (a12e976). The piece is awaited through a reader's descriptor, so that the writer's still gets any error.

| ms | GET p99, whole | In pieces | PUT p99, whole | In pieces |
|---|---|---|---|---|
| 30 MB/s, 90% | 369, 225, 262 | 160, 129, 168 | 1,868, 1,016, 1,081 | 2,163, 1,049, 967 |
| 30 MB/s, 90%, Zipf | 201, 164, 135 | 74, 82, 78 | 1,147, 541, 426 | 1,016, 573, 377 |
| 200 operations/s, 75% | 147, 123, 115 | 117, 106, 106 | 1,016, 721, 573 | 1,212, 803, 606 |

With pieces, the burst of schedule 1 had 6 and 4 of about 1,000 PUTs refused after 1 s, and none without. Writing whole bodies during a
backlog (c46c9f6) gave up most of the gain (393, 225, 217 and 152, 111, 92), and still had 5 refusals. Pieces of 20 ms reached 54 ms
with Zipf, but took the PUT p99 at 200 operations/s from 819 to 1,442 ms, in single runs.

**Why PUTs are slower than in 0.1.0** where operations are the limit: a PUT costs each disk 4.4 operations instead of 2.6. Its body file
is synced before the log is, and each step waits in the device's queue. The benchmark has both on one disk.

| 200 operations/s, 75% | PUT p50 | PUT p99 | GET p99 |
|---|---|---|---|
| Body files | 250, 242, 229 | 1,212, 803, 606 | 117, 106, 106 |
| All bodies in the log, as in 0.1.0 | 82, 72, 76 | 639, 418, 352 | 172, 125, 111 |
| 0.1.0, one run | 109 | 557 | 377 |

Reads that pass writes are not the cause: giving the device 20 ms of reads instead of 50 left the PUT p99 at 803 against 819. The bodies
stay in their files, since GETs lose otherwise, and the log would need [compaction](body-files.md) again.

## Adding up the caches

Both ways were measured behind HAProxy, which shared the eight CPUs. The hash is consistent, by path, with a bound of 1.5 times the mean load.

| Case | Neither | Hash only | Peers' caches only | Both |
|---|---|---|---|---|
| 10 MB/s, working set of 4, GET/s | 134, 159, 148 | 206, 198, 243 | 1,428, 1,332, 987 | 1,521, 996, 1,211 |
| 30 MB/s, 75%, p99 in ms | 233, 197, 328 | 205, 152, 184 | 74, 84, 88 | 78, 74, 78 |
| Memory-backed, working set of 4, GET/s | | | 2,264, 2,702, 2,667 | 3,624, 3,997, 3,715 |
| Memory-backed, 1,200 GET/s, p99 in ms | | | 45, 52, 50 | 40, 41, 43 |

Peers' caches win on slow disks, where queues presumably exceed the bound, and large tiles are divided anyway. Fast disks rarely ask the
peers, and there the hash wins. **Both stay.** The bound also steers requests away from a paused node: in `failover.sh`, the p99 of that phase
fell from about 605 ms to 4 to 7.

Those runs hashed all requests (e704c2f). That was wrong: retries alternated between two failed nodes. Since 899f358 only the first attempts
of a read are hashed, so tiles above 4 MiB are again read on two nodes. The third row is then 3,535, 3,176, 3,238 against 4,446, 4,024, 4,438.
On saturated disks, the proxy's retry after 600 ms also repeats reads: "Neither" read up to 1.4 bytes per byte, and failed up to 510 GETs.

## Fast disks

At a163baf, memory-backed disks at 1,800 GET/s had a p99 of 76, 119 and 11 ms, against 15, 27 and 11 for 0.2.0. The guess was that a wait
for a CPU looks like a slow disk, so 925998b keeps reads on a fast local disk for 16 more rounds. The spikes did not recur, also without
it. It stays for a small gain: at 2,700 GET/s the p99 was 22, 23, 24 ms, against 25, 26, 24 without it and 21, 27, 23 for 0.2.0.
Both releases seemed to read 1.3 bytes per byte there. That was the scrub, which the benchmark now subtracts.

A real disk showed a regression instead, from reading a large tile in one call. Seven nodes shared that disk, so each had 384 MiB and only
five to seven times as much data. The closed loops had a working set of 4.

| Local read of a large tile | p99 at 1,800 GET/s, ms | Closed loop, GET/s | In a later series |
|---|---|---|---|
| In one call | 28, 28, 22 | 2,764, 2,736, 2,766 | |
| 1 MiB at a time (85fb866) | 28, 34, 25 | 2,825, 3,147, 2,935 | 5,310, 4,539, 4,384 |
| Parallel parts of 1 MiB (5c57ee1), kept | 21, 18, 18 | | 5,584, 4,503, 4,692 |
| 0.2.0 | 24, 17, 17 | 3,058, 3,014, 2,943 | 4,992, 4,425, 4,783 |
| 0.1.0 | | | 5,507, 5,385, 5,590 |

At ab4074d the p99 at 1,800 GET/s was 10.2, 10.5, 10.5 ms, against 11.0, 7.9, 8.7 for 0.2.0 and 12.5, 13.8, 13.1 for 0.1.0, with 0.91 bytes
per byte. Before the parallel parts, Zipf with PUTs had 14, 15, 23 ms, against 11, 15, 35 and 13, 15, 18. No queue can be computed for this
disk, since the CPUs saturate first. At 2,700 GET/s both newer versions were once overloaded before any fault, so these runs use about half
of the highest rate.

**Twice the rate of 0.1.0 for a working set of 4 is missed on fast disks.** A bare handler serves 20,000 to 24,000 GET/s there, and
Plenum 13,000 to 17,000 from its cache, so the machine would allow it.

| Attempt | GET/s | Control |
|---|---|---|
| Hash in the proxy, against 0.1.0 behind a round robin | 2,075, 2,459, 4,393 | 2,012, 2,060, 3,583 |
| Always ask the peers, and read from one that has the tile cached | 2,231, 2,818, 2,099 | 3,190, 3,294, 2,618 |
| `O_DIRECT` for all reads, without any page cache | 3,935, 3,554, 3,374 | The same |

The first two cut the bytes read to a half and a third, but the hop costs about as much CPU as the miss. In a profile at 3,000 GET/s on
memory-backed disks, 58% of the nodes' time is in the kernel: spin locks and task switches, copies, and allocating, charging and reclaiming
pages of 4 KiB. That part equals 0.2.0's. The time in Go is a fifth higher than in 0.2.0, with no function above 3% of the nodes' time.
[Direct reads beside the page cache](cold-fast-disks.md) came next.

## Beside other stores

The manual's rows ran Plenum, MinIO, Garage, SeaweedFS and 0.1.0 in turn. Plenum changed meanwhile, so four rows were then repeated
on the same machine with the build of 85fb866, which the other two had throughout. The earlier builds had these figures:

| Row | Plenum, in turn with the others | MinIO |
|---|---|---|
| 75%, p99 in ms | 102, 88, 78 | 4,588, 26,214, 1,343 |
| 75% with PUTs | 160, 238, 184 | 17,826, 15,729, 30,409 |
| 200 operations/s | 82, 109, 86 | Overloaded |
| Working set of 4, GET/s; limited by the CPUs | 2,421, 3,326, 3,953 | 757, 784, 794 |

MinIO had 2,490, 6,291 and 15,466 ms in the Zipf row. It kept the CPUs 75 to 85% busy, the emulator included, so its
latencies at 30 MB/s say little, and the earlier 115 ms is the figure to beat.

At ab4074d, single runs at 90% on both kinds of disk, uniform and Zipf, with and without PUTs, failed no GET. They read at most 0.77 bytes
per byte, and had a p99 of 35 to 156 ms.

Cached tiles are no slower at that commit: with `DISK=memory LOAD=max WORKING_SET=0.3`, 18,616, 18,125, 18,176 GET/s against 16,391, 17,435,
17,309 for 0.2.0.

On disks of 200 operations/s, with `LOAD=max MEMORY_MIB=768 DATA_RATIO=4 WARMUP_SECONDS=30 RUN_SECONDS=12`, in GET/s:

| 09c2e1c | 0.1.0 | SeaweedFS | Garage | MinIO |
|---|---|---|---|---|
| 3,140, 3,460, 3,559 | 788, 771, 792 | 606, 598, 614 | 147, 142, 150 | 92, 94, 92 |

## Seven machines at 90%

09c2e1c with 2 vCPUs for each node, and `MEMORY_MIB=384 RUN_SECONDS=12 CONNECTION_COUNT=560`. No GET failed, and the disks read at most 0.84 bytes
per byte served. The uniform runs of schedule 1 failed 4 and 6 of about 190 PUTs. GET p99 in ms, and in brackets that of one computed queue:

| Disks | Uniform | With PUTs | Zipf with PUTs |
|---|---|---|---|
| 15 MB/s | 262, 500, 225 (442, 721, 442) | 270, 246, 287 (950, 688, 639) | 270, 258, 303 (1,376, 688, 639) |
| 100 operations/s | 233, 279, 377 (254, 233, 418) | 385, 352, 459 (524, 369, 328) | 319, 311, 319 (655, 467, 459) |

A first series with 2,100 connections and a short warm-up had up to 700 errors. A node closes a connection that sends no request in its first
10 s, and the generator counts that when it uses the connection.
