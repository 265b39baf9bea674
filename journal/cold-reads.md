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
- **Consistent hashing in the proxy.** It would add up the caches for fast disks too, without a hop. It is still to be compared.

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

## Results beyond the manual's

The method is that of [Performance](../docs/performance.md#cold-tiles). GET p99 in ms, three alternating runs:

| Disks | Load | a163baf | 0.1.0 | PUT p99, a163baf | PUT p99, 0.1.0 |
|---|---|---|---|---|---|
| 30 MB/s | 90%, PUTs | 352, 319, 459 | 950, 819, 967 | 1,311, 1,409, 1,409 | 2,556, 1,835, 1,901 |
| | 90%, Zipf | 39, 32, 34 | 193, 176, 180 | | |
| 200 operations/s | 75%, PUTs | 127, 117, 127 | 393, 401, 352 | **754, 590, 999** | 541, 434, 557 |
| | 90% | 78, 72, 78 | 1,671, 1,278, 1,409 | | |
| | 90%, PUTs | 201, 143, 152 | 721, 573, 557 | **1,147, 950, 819** | 934, 737, 606 |
| | 90%, Zipf | 37, 43, 45 | 147, 139, 123 | | |
| | 90%, Zipf, PUTs | 86, 82, 78 | 188, 193, 188 | **786, 451, 442** | 573, 287, 369 |

PUTs are slower on the second kind of disk; the cause is not isolated. The shared cache takes about a quarter of the load at ten times the
memory, which the lab's ratio would not. Without any cache, in virtual time, 90% load has a p99 of about 100 ms and 1.005 bytes per byte.

The worst second after a fault was within twice the healthy one in 22 of 24 runs. The others had 2.5 (killed) and 2.7 (paused).

On seven machines with disks of 15 MB/s, in single runs, the p99 was 287 ms at 75% and 369 ms at 90%, against 410 and 442 for one
computed queue. No GET failed with any of the four faults, and the worst second was 0.6 to 1.7 times the healthy one. Release 0.2.0
failed 5,352 GETs at 75%.

## Fast disks

With unlimited memory-backed disks, eight CPUs are the limit. At a163baf a closed loop served 6,366, 7,777 and 5,956 GET/s, against
7,545, 6,689 and 6,475 for 0.2.0, and 7,599, 8,173 and 6,961 for 0.1.0. At 1,800 GET/s the p99 was **76, 119** and 11 ms, against 15, 27 and
11 ms for 0.2.0. The guess was that a wait for a CPU looks like a slow disk, and that reading from a peer then costs more CPU.
