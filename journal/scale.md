# 180 million objects on seven machines

The first sections describe the runs of 0.1.0, with the scripts of cca5136. [The last](#running-every-case-unattended) describes today's test.

## The problem

Everything had been measured with at most 40 million records, on one oversubscribed machine. The question was what breaks with
the lab's object count on separate machines. `test/scale` has the tools, and [first-release-figures.md](first-release-figures.md) the results.

The machines were Firecracker VMs with 8 AMD EPYC vCPUs, 31 GiB of memory and 32 GB of disk in two file systems, which held the
index and the segments. The same seeding job took from 1,096 to 2,174 s on six of them. Their network is a user-space tunnel
that takes a core of each server at lab load. A bare HTTP handler answers that load at p50 4 to 5 ms and p99 10 to 14 ms, and a
quorum read needs a second round trip. So this set-up can show costs and ratios, but not a 5 ms p99. Unless stated, each figure
below is one run.

## Method

| Question | Options | Choice |
|---|---|---|
| How to fill the nodes | Through S3, which is slow; seed one and copy its directory, which has the wrong identity; seed each store directly | Directly, from a history that is a function of the position. Six nodes reached the same digest in 18 to 36 minutes. |
| Key order | Sequential, an LSM tree's best case; random, which no rig produces | Eight sequential writers, with overwrites and deletes in random order |
| How to plant divergence | Edit a stopped node, which lets the restart find it; pose as a peer, which disturbs that peer's connections | A Unix socket to the store, in test builds only |
| How to coordinate hosts | A controller that drives every step | A common start time, so that each host runs one command per scenario |

## Growth

Seven machines, lab load with uniform keys and 16-byte bodies, 60 s. Repair figures are the worst of three rounds of 30 planted
keys. Restart is the median of the nodes, killed together while idle.

| Million objects | GET p50, ms | GET p99, ms | Process memory, GiB | Restart, s | Repair of 30 keys, s | Repair traffic, KB | Idle pass, bytes | Index bytes per object |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | 12.3 | 48 | 0.81 | 0.71 | 1.4 | 495 | 878 | 79 |
| 10 | 12.0 | 40 | 2.13 | 1.49 | 2.8 | 561 | 1,079 | 77 |
| 50 | 10.8 | 78 | 2.46 | 1.03 | 3.5 | 596 | 1,095 | 79 |
| 187 | 9.5 | 42 | 2.72 | 1.09 | 6.2 | 704 | 895 | 77 |

![The table's columns against the object count](scale-growth.svg)

Memory rises until the 1 GiB index cache is full. Repair takes a few more round trips. Nothing else follows the key count. The p99 is that of the slowest VM: at 50
million it was 23 ms through the best node and 213 ms through the worst. The last row is from other VMs than the first three, with 30 s of
load, skewed keys during the repairs, and restarts under load.

## What broke

**Compaction fell behind until the disk was full.** Seeding stopped at 57 to 66 million writes, with 8 GB of segments of which a
fifth was live. Compaction slept twice as long as each step took, and a step includes its wait in the commit queue. So it was
slowest when garbage was made fastest: 7 segments freed while 39 were written. It now stops pacing when its backlog exceeds an
eighth of the free space. That was not enough for a rebuild, which filled the 8 GB segment file system once
more: the store measures free space only where its index is. It recovered by itself. The change was not measured alone,
since the seeder also began to wait for compaction.

**Digests differed for minutes after a fault.** They became equal 96 s after a power loss of three nodes, and 168 s after a
partition. The first guess was slow anti-entropy. The logs showed lost purges instead: a member that misses one keeps confirmed
tombstones until its turn to take over. The collector now repeats the purge when the outage ends. In a shorter partition after
the change, digests were equal at the first check, 12 s after it healed.

**A catch-up waited for one index compaction.** A rebuild under load fell from 140,000 to about 65,000 records/s, with all twelve
workers waiting for level 0 and compaction using 0.8 cores. Bulk applies wait at 8 sublevels, and Pebble adds a second compaction
only at 10, or at 1 GiB of debt. Variants, as (sublevels per added compaction, MiB of debt per added compaction, level 0 threshold):

| Variant | Bytes written per record, 7 million into an empty store | Rebuild, records/s | Catch-up of a voting node, records/s |
|---|--:|--:|--:|
| 10, 1024, 4 (Pebble's) | 378 | 44,000 to 87,000 | |
| 2, 128, 4 | 475 | 96,000 | |
| 4, 512, 8 | 345 | 99,000 | 59,000 |
| 2, 128, 8 (**kept**) | 359 | | 64,000 |
| 4, 512, 8, base level of 64 instead of 256 MiB | 387 | | |

More concurrency alone rewrites the base level more often, and the higher threshold pays that back. It allows two more level 0
files in a lookup; that cost was not measured. The rates are from successive stretches of one run each, so the index differed.
Comparing variants on different VMs at the same time was tried first, and showed only which VM was slower.

**The planner of a bulk copy was serial.** A voting node sampled each chunk of about 2,000 records with two round trips and four
cold lookups. On one machine that is free. Here it was the planner's state in all four stack samples. One sample now covers 16
chunks that the node lacks entirely: 51,000 records/s before, 59,000 after.

**The throttle was suspected and left alone.** Its level dropped to the floor when the puller's lookups slowed down. Raising the
floor from 25,000 to 75,000 records/s would meet the deadline if the store keeps up, but broke the 1.25 latency bound in the throttle's
model. In the second half of the catch-up the noisy latency of these VMs often held the rate near 50,000 records/s, so
the throttle is part of why that took 22 minutes instead of 20.

## What is still slow

- **The node that catches up is bound by its CPU and its index**, at a third of what seeding achieves. It copies the newest range
  first, so keys arrive in descending order, and it serves its share of the clients meanwhile. Ingesting sorted tables would avoid
  most of the compaction, but bypasses the log. Not tried.
- **Its own clients wait longer**, since it must fetch their bodies from a peer. The throttle cannot help with that.
  One of its 5.5 million GETs was refused with `SlowDown`, because a popular key was overwritten during all eight attempts to fetch it.
- **Listings walk over uncollected tombstones.** With 4 million of them under one prefix and a node rebuilding, `max-keys=1` on that
  prefix took 11 to 13 s, and so did a delimiter listing of its parent. Peers could compare digests of long tombstone runs instead
  of pages. Not built.
- **Collecting scattered tombstones is heavy.** 4 million took 186 s under load, and more than doubled the GET p99. At 50 million objects, with
  one VM so slow that its purges timed out, nodes differed nearly everywhere for minutes. Passes then spent their whole budget, about
  3 MB each, and 30 planted keys took 47 s.
- **The slot table takes about 100 s of a core to build** after each start. Half of that is one cache miss per record.

## A bug in the test

The first restart measurement hung. The script took a process for dead once its main thread was a zombie, which is the likely
cause: the other threads still held the data directory's lock. It now waits for all threads, and the hang has not recurred.

## Running every case unattended

The runs above were single runs, some with settings changed midway, and their scripts needed ssh or a person for each scenario. They had no
case for expiry, for tombstones or for a whole hour, and printed figures but no verdict.

| Question | Options | Choice |
|---|---|---|
| Coordination | A controller over ssh, which had never run; a common start time, which needs each duration in advance; watching the status, whose port is loopback only, and whose states one machine can see and another miss | Barriers made of objects in the cluster itself, which also carry the measurements |
| Stopping all nodes at a barrier | A delay, which a slow machine can exceed | Each machine connects to every node first, and takes a closed connection as the barrier's end |
| Three catch-ups | Seed three times, at 64 cores; three lagging nodes at once, which changes the quorum; restore only the lagging node, which its peers then treat as an old disk | Restore all seven disks and witnesses from reflink copies |
| Versions of the missed writes | A year in the past, as before, which is below the lagging node's mark and so needs proofs that real ones do not | From 15 s after the nodes stop, 4 µs apart |
| Load during a case of unknown length | Windows of fixed length, between which a catch-up runs unthrottled | One run, interrupted at the last barrier |
| Time of a listing | Until the SDK returns, of which parsing a page is about 30 ms in both buckets | Until the first byte |

**The data no longer fits the test machines.** The log of format 2 keeps every decision: 104 bytes for each write of an 8-byte object, beside 66
in the index. That is 19 and 12 GiB after 192 million writes, and a VM has 31 GiB in two file systems. The seeder also waited forever, because it took
those decisions for garbage. The runs therefore use Btrfs with zstd, on which the log shrinks to about a third. Its heuristic declines the
log, so it needs `compress-force`. It costs sync time: 2.2 ms idle against 0.3 on ext4, and 11 ms beside compactions.

**The missed writes are now in the rigs' order.** A tenth of them used to be overwrites and deletes of random keys, which no rig sends.
With those, a store took 105,000 to 120,000 writes a second, against 185,000 without. One million of each remain, in key order, and the live load still overwrites
random keys. So the new catch-up times are not strictly comparable with the old. `--scattered` sends those two million to random keys. Side by side at 9 million objects,
`seed scan` then took 342 s of CPU against 300.

**Disk use did not level off** in `day` with 10 million objects and periods of 3 minutes. That is no leak. A rewrite begins when the log has as many dead changes as there are objects, and the lab
load causes 13,000 a second. One cycle thus takes 13 minutes there, and four hours at full size. With `--objects 150000 --load 0.5 --period 50s` on three nodes, the log peaked at 111, 97, 104, 109 and
100 MB, and disk use met its limit. At full size the log should grow by about 1.9 GB in each third of the hour, which is 5 to 6% of the disk use, and so at the limit. Starting a rewrite at a tenth would cost nine
copies for each dead change instead of one. The limit is unchanged, and the verdict now shows the log's share.

**A start waited for index compactions.** At 180 million objects a node voted 2.0 to 3.4 s after its start, against 1.1 s before. The first guess was
the scan of its 4 million tombstones. Four stack dumps of four were in `pebble.Open`: Pebble creates a write-ahead log even when that is disabled, its replay forces a
flush, the flush starts the pending compactions, and `Open` waits for them. The index now deletes the empty log first.
That was shown by a test, in which a start took two compaction delays before and none after. On the large store the backlog was gone by then, and both
versions started in 0.7 s. The replay of the log remains, and grows with the writes since the last flush: up to 2.2 s in all after a kill under load.

One node on one VM, with the final history: 183 million writes were seeded in 16 minutes, and took 14.6 GiB on Btrfs. Under 6,000 GET/s and 4,000 PUT/s its
memory peaked at 2.4 GiB within 70 s, and it voted 0.5, 1.0 and 1.4 s after three kills. The earlier store, while it collected 4 million tombstones under
20,000 requests/s, reached 2.9 GiB.

Each verdict was seen to fail on a binary with a planted bug:

| Bug | Verdict |
|---|---|
| A donor sends a wrong body for one record in 50 | `catch-up` and `scan`: wrong |
| DeleteObjects skips its first key | `day`: wrong, 25 violations in the history |
| Expiry ignores its prefix | `expiry` and `scan`: wrong |
| Listings skip no tombstones | `tombstones`: missed, 5 to 13 times the control |
| A start takes 3 s longer | `restart`: missed |

The history checker is quadratic in places, but checked the 626,000 operations that an hour produces in 70 s and 1.2 GB.
