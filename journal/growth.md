# Growth to a billion objects and 500 TB

## The problem

Rates were level up to 100 million objects, but the file count of 500 TB had never run, and several tables have a fixed size. Each structure was checked for what it costs at a billion
objects and 470,000 body files, and measured where that was possible.

## What would have broken

| Structure | Cause | Change |
|---|---|---|
| Reclaiming body files | Each file summed the dead bytes of all dirty files, under the lock that reads need, and each pass listed all of them. After a rebuild every file is dirty. With 20,000 files that pass took 15.8 s on two busy cores, and it was quadratic. | A sum for each disk, and at most 16,384 files in a pass (c64b6af). 470,000 files then took 55 s on those cores. |
| Pebble's `MANIFEST` | A start replays it, at 70 ms a MB on a busy core, and it was replaced only at 128 MiB. The lab's load gets there in days, so no test had seen a start of up to 9 s. | 4 MiB (d8ed3ca) |
| Filters of the last level | A batch of lookups read them, at 1.25 bytes an object and about 500 KB a table. They exceed a cache of 1 GiB from 800 million objects on, and each miss loads a whole filter. Found by calculation. | They are not read. |
| The slot file | A start read up to four segments after it, which are ten million changes. Until then every query needs a lookup. | It is replaced after each segment with a million changes. The gain was not timed. |
| The index rebuild | [Over two hours](index-rebuild.md) | An external sort |

## What does not

- **The slot table** has 119 keys in a slot at a billion. A slot differs between members only while a write to it is in flight, which depends on the write rate and not on the key count. The guess that a start still scans all records for 100 s
  was out of date: only the loss of the slot file does that.
- **The runs** are a million, which load in about 0.1 s (`BenchmarkLoadRuns`).
- **The block indexes and filters** of [point lookups](point-lookups.md) take about 380 MB at a billion objects, by calculation. They may take half of `index_cache_size`, and Pebble answers for the tables beyond that.
- **The log rewrite** copies one decision for each dead one, at any size. A cycle takes 21 hours at the lab's load, and the log up to 310 GB.

## Measurements

One node on four vCPUs and tmpfs, with an early `scripts/bench/growth.sh`: 10,000 requests a second on uniform keys for 8 s, each run from 4 s after a kill. The build was f56bc79 with the scheduler's tasks.

| Objects | GET p50, ms | GET p99, ms | Thousand PUT/s | Start, s | Peak MiB |
|--:|---|---|---|---|--:|
| 10 million | 0.83, 0.80, 0.80 | 12.8, 5.4, 5.0 | 32, 29, 37 | 0.90, 0.45, 0.79 | 976 |
| 100 million | 0.93, 0.86, 0.85 | 135, 17.9, 13.8 | 24, 16, 23 | 1.41, 0.85, 1.15 | 1,247 |

The start and the memory meet their limits, and the p99 and the PUT rate miss theirs of 1.25 times. The comparison is flawed, though. The larger node ran while another benchmark used the other 24 vCPUs, and one garbage
collection decides the p99 of 8 s. The script now measures a warm node for 20 s. With it, at 262e72d, both sizes were measured on one machine, in overlapping periods:

| Objects | GET p50, ms | GET p99, ms | Thousand PUT/s | Start, s | Peak MiB |
|--:|---|---|---|---|--:|
| 6 million | 0.72, 0.75, 0.77 | 2.2, 3.2, 3.7 | 40, 35, 33 | 0.51, 0.68, 0.99 | 1,062 |
| 60 million | 0.83, 0.86, 0.80 | 5.4, 7.2, 5.4 | 26, 23, 30 | 0.57, 0.65, 1.07 | 1,089 |

So the misses are probably real: 1.7 times the p99, and 1/1.33 of the PUT rate. The larger node was not profiled. Its further level of compactions, and the smaller share of its blocks in the cache, are the first suspects.

`BenchmarkManyBodyFiles` has one body in each file, on ext4, and leaves out S3. Each row is one run.

| Files | Machine | Start, s | µs for a read | µs for a write |
|--:|---|--:|--:|--:|
| 20,000 | Two vCPUs of a busy host | 0.21 | 21 | 134 |
| 470,000 | The same | 4.8 | 36 | 145 |
| 47,000 | Four quiet vCPUs | 0.28 | 13 | 47 |

The start is linear in the files, and most of it is `stat`. The last row suggests 2 to 3 s for 470,000. With 20,000 files the cache of descriptors still has 40% of them.

## The second round

The p99 grew with the index because of garbage: every lookup that missed the block cache allocated a block, and each collection marked that cache and the runs. [point-lookups.md](point-lookups.md) has the changes.
The PUT rate also gained from the [table bounds](catch-up.md), which were not measured apart here. One node on four vCPUs and tmpfs had the load of `growth.sh`. Each run was a new process, whose load began at its start. The sizes alternated.

| Build | Objects | GET p99, ms | In the first 5 s | Thousand PUT/s | µs of CPU for a request | Start, s | Peak MiB |
|---|--:|---|---|---|---|---|--:|
| cd7384f, one run | 6 million | 5.4 | 2.3 | 39 | 178 | 0.58 | 979 |
| | 60 million | 32.8 | 12.0 | 33 | 202 | 0.61 | 1,105 |
| New | 6 million | 2.2, 18.4, 1.5 | 2.1, 46, 1.8 | 37, 37, 38 | 159, 138, 153 | 0.60, 0.61, 0.53 | 814 |
| | 60 million | 2.9, 1.8, 1.8 | 2.4, 1.4, 1.6 | 40, 39, 33 | 172, 156, 157 | 0.72, 0.73, 0.68 | 886 |

The medians meet the limit of 1.25 times, and the first pair misses it with 1.29. Other jobs kept the machine's remaining 22 vCPUs busy. That probably explains the 18.4 ms, so the 32.8 ms of the one old run may be too high as well.

With 470,000 cached files in one directory, a start on eight vCPUs took 2.15, 1.98 and 2.17 s, and 1.79, 1.79 and 1.74 s once it neither sorted through pointers nor locked twice for each intact file. On two busy vCPUs it takes about 4 s.
Of its CPU time, `stat` is 1.6 s on all cores. Two listings, the files' usage from the index, and the rest take 0.4 s each on one core. Several disks list at the same time. The GET p99 with that many files was not measured through S3, nor a start with an index outside the page cache.

## What still grows

- A start calls `stat` on every body file [before it votes](bug-partial-copy-votes-for-missing-bodies.md). With uncached inodes that is bound by the disks.
- 470,000 body files add 50 ms of CPU time to each garbage collection, for the pointers of their map.
- The log swings between one and two times its live decisions. At full size it grew from 19.5 to 25.7 GB in an hour at a level object count, which misses the 5% that `day` allows with 8-byte bodies.
  Staying within that would take about 200,000 copies a second.
- The scrub's ceiling of 50 MB/s reads 500 TB in 116 days.
