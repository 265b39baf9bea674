# The cold benchmark

The lab's tiles come from disk, but nearly all figures up to 0.2.0 were of 2,000 cached tiles. `scripts/bench/cold.sh`
limits each node's memory and disk, and compares the result with a computed queue. All figures here are from shared
32-vCPU virtual machines.

## Roofline of a cold GET

With N disks of B bytes/s, tiles of mean size S, and p PUTs per GET, a GET reads one copy and a PUT writes all N. So at
most B / (S (1/N + p)) GETs per second are served without a cache. For 7 disks of 30 MB/s and 333 KB, that is 630/s, and
371/s with p = 0.1, where writes take 41% of each disk. The lab's load needs 1.9 GB/s of reads and 1.33 GB/s of writes
on each node. A disk of 200 operations/s, at up to 256 KiB each, needs two operations per mean tile: about 680 GETs/s.

A tile occupies a 30 MB/s disk for 2 ms at the median size, about 170 ms at the p99 size, and 267 ms at 8 MB.
`plenum bench queue` adds the waiting. Its p99 in ms, for three schedules of 30 s:

| Disks and load | One shared FIFO queue | A queue for each disk |
|---|---|---|
| 30 MB/s, 75% | 201, 184, 197 | 688, 524, 655 |
| 30 MB/s, 90% | 233, 233, 262 | 3277, 1704, 1737 |
| 30 MB/s, 75%, p = 0.1 | 516, 295, 303 | 786, 737, 573 |
| 200 operations/s, 75% | 115, 106, 117 | 279, 262, 295 |

Schedules differ by up to 1.9 x, so the model and the generator share a seeded one. The shared queue is a reference and
not a lower bound: a cache, letting reads pass writes, or reading a large tile from several disks can each do better.

## How to limit a disk

`fio` with direct random reads on a device limited to 30 MB/s; single runs of 4 s on a machine with saturated CPUs:

| Case | Size / rate | Block I/O cgroup | FIFO emulator |
|---|---|---|---|
| p50 of 64 KiB, 100/s | 2.2 ms | 0.08 ms | 2.9 ms |
| p50 of 324 KiB, 45/s | 11.1 ms | 0.13 ms | 12.0 ms |
| p50 of 1 MiB, 10/s | 35.0 ms | 0.20 ms | 35.9 ms |
| p50 of 324 KiB, Poisson arrivals, 20 MB/s | 11.1 ms and the wait | 0.12 ms | 22.9 ms |
| MB/s at depth 16 | 30 | 30.4 | 30.0 |
| MB/s at depth 1 | 30 | 30.0 | 21.5 |
| MB/s of reads + writes | 30 | 28.2 + 30.4 | 14.8 + 15.2 |

The cgroup's throttle is a token bucket: below the limit a tile takes no time, and writes have a budget of their own.
Latencies under it cannot be compared with a computed queue, and live writes cost readers nothing. The benchmark uses
the emulator, a FUSE file under a loop device. It adds under 1 ms at the median, but it is a process: on saturated CPUs
it wakes late, which is the likely cause of the loss at depth 1. It has no internal parallelism, and flushes are free.

## Method

- Seven copies of 5.4 GB are 38 GB for each store. With bodies that are mostly zeros, the sparse images take 1.1 to
  1.9 GB, so every run starts from its own copy. The file system still reads and writes every byte. The generator compares
  every byte, but cannot notice one range of zeros served for another.
- Each run has its own mount and network namespaces, so concurrent runs use the same ports and configuration.
- The load assumes no cache hit. With uniform keys, 0.1.0 reads 0.95 bytes per byte served.

## Wrong guess: throttled runs need little CPU

Ten concurrent runs kept 32 cores 80 to 100% busy. On one schedule at 75%, the p99 of 0.1.0 rose from 590 to 1,212 ms,
and Garage's from 655 ms to 10 s. Every run now reports `cpu_percent`.

### The failed GETs at 90% with PUTs

One run with `JOB_COUNT=2` [failed over 200 GETs](admission.md) on two builds. That recurred with 64977c9 and f5f6095, again in the first run
after the prefill: they refused 81 and 252 GETs for their disk queues, this time during the warm-up. In those seconds 87 to 92% of the eight CPUs were
busy, and the 14 emulated disks moved 240 to 340 MB/s instead of 420. The next three pairs refused none. The same load, measured from empty caches
with `LOAD=90 PUT_PERCENT=10 WARMUP_SECONDS=0 RUN_SECONDS=16`, three clusters of 64977c9 each:

| `JOB_COUNT` | CPUs busy | MB/s of a cluster's disks, of 210 | Failed GETs |
|---|---|---|---|
| 1 | 38 to 51% | 194, 193, 193 | 0, 0, 0 |
| 3 | 90% | 100, 105, 119 | 2,420, 2,353, 2,044 |
| 3, with a higher priority for the emulators | 96% | 94, 91, 72 | 3,083, 2,842, 2,883 |

So the cause is a lack of CPU, and not the product. Until the caches have filled, this load needs 92% of the disks, which they deliver only
with idle CPUs. Why the kernel takes more CPU just after the prefill was not examined.

The PUTs that get `SlowDown` at this load have really waited. All 23 in 13 runs with `JOB_COUNT` 1 or 2 were refused by the limit `queue_delay`,
after 1.00 to 1.02 s on the client's clock.

## First results

Uniform GETs at 75% of 30 MB/s (453/s); single runs, three clusters at a time. The shared queue has a p99 of 201 ms.

| Store | GETs/s | Failed | p50 ms | p99 ms | Bytes read per byte served |
|---|---|---|---|---|---|
| Plenum 0.2.0 | 97 | 12,241 | 15,991 | 29,884 | 12.1 |
| Plenum 0.1.0 | 453 | 0 | 55 | 590 | 0.95 |
| Garage 2.2.0 | 454 | 0 | 65 | 655 | 0.97 |
| MinIO 2025-01-20 | 452 | 0 | 115 | 770 | 1.17 |
| SeaweedFS 4.18 | 450 | 0 | 258 | 2,490 | 1.26 |
