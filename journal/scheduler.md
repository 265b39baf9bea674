# One scheduler for everything but tile reads

The [last section](#the-second-controller-a-budget) has the current controller. The earlier ones describe that of 0.2.0 (342780c).

## The problem

Only repair was throttled. Beside the lab load, scan transfers raised the GET p99 12 to 24 times and a mass delete 3 times.
The throttle also had faults of its own:

- Its baseline came from intervals without repair work. A returning node has none, since it copies before its first read.
- Additive increase with multiplicative decrease turns noise into a downward drift: 0.4 GB/s beside reads that it did not harm.
- Its signal was every quorum read, which left out the disk, and counted the authorization of a listing as a read.
- It started at a fifth of its range even on a node without clients.

## The design

Each class has a floor, and all run at one multiple of it, the *speed*. One speed needs only one signal. Its cost is that a
harmless class slows down with a harmful one.

**The baseline is measured, not guessed.** All classes drop to a quarter of their floor for 150 ms of each 1.05 s, and the
last 100 ms of that are a sample of the baseline. A node that its clients saturate is as slow in the probe as outside it, so its
background work speeds up. The cycle follows the wall clock. Without that, a node's probe would contain its peers' work, which its
reads wait for. [anti-entropy.md](anti-entropy.md) rejected probes because the index's compactions outlast them. They still do.

**The controller integrates the logarithm of the error**, so noise moves the speed up as much as down. In that entry's model
(150,000 records/s add a quarter), at its tolerance of 1.2, it gave 105,000 to 109,000 records/s at a latency of 1.18, with noise
of 0 to 0.3 and with or without idle time before. The old one gave 119,000 to 123,000 at 1.20, but 1.45 from a wrong first baseline.

**No reservations.** `rate.Limiter` fixes a waiter's time when it arrives, so 24 streams that arrive during a probe would
sleep for seconds at the probe's rate. Each class has a queue whose head takes tokens at the current speed.

**No timer.** The first read or step of an interval ends the previous one, so an idle node and the simulation pay nothing.

**Peers charge one member's share.** Every node may coordinate uploads, deletes and listings, and every node does their work.
With the full cost, the node with the lowest speed would trail the majority, be dropped from uploads, and pull them later. With
none, a node without viewers could flood the others. Such a reply waits at most 200 ms. Listings moved to the lane of blobs,
because 32 delayed replies would fill the lane of tile bodies.

Two delays had nothing to do with rates. The 1,000 lookups of a DeleteObjects, and the 512 of a survey, ran on the connection
and the goroutine that answer tile queries. Both now use other lanes.

## Measurements

`SERVER_CPUS=0-21 GENERATOR_CPUS=22-28 WORK_CPUS=29-31 PHASE_SECONDS=4 ROUND_COUNT=1 scripts/bench/interference.sh results`, seven
nodes in `/dev/shm` on a 32-vCPU EPYC virtual machine that ran nothing else. The lab load alone takes most of the 22 cores. Each cell
has each run's GET p99 as a multiple of that of the healthy phase 8 s before, and then the rate of the work.

| Version | Listing, keys/s | Scan download, MB/s | Scan upload, MB/s | Mass delete, keys/s |
|---|---|---|---|---|
| No scheduler (e2e9cfd) | 1.28; 208,000 | 11.9; 4,100 | 24.3; 256 | 2.8; 71,500 |
| Tolerance 1.2, first floors (48c55d1) | 1.30, 1.20, 1.48; 120,000 | 1.45, 1.37, 1.51; 530 to 750 | 1.05, 1.17, 1.58; 112 | 2.0, 1.6, 1.0; 15,000 |
| **Tolerance 1.12, lower floors (dcd6e80)** | 0.47; 104,000 | 0.93; 496 | 1.54; 112 | 1.42; 9,000 |

The first floors were 32 MiB/s, 25,000 listed keys/s and 2,500 deletes/s. They apply on each of seven coordinators, so listings,
uploads and deletes never left them. Downloads did, and show that a node which holds its own p99 at 1.2 gives its clients 1.45.
The floors are now about half of that, the tolerance is 1.12, and purges are paced too. These changes were not measured apart.

The target of 1.25 is not shown. The last row is one run, whose healthy phases had a p99 of 4.6 to 14.3 ms; the listing's ratio is
against the highest. Seven uploaders at the floor still cost 1.5, so for them only a lower floor or a cheaper upload helps. Two
phases that are not in the table were worse: 42 ms in the first 4 s of the mass delete, and 172 ms in one phase of its collection.
The cause is not known. The index's flushes and compactions, which are not scheduled, are the first suspect.

## What tile reads wait for: the length of a step, not its rate

Execution traces of three nodes on an 8-vCPU virtual machine showed almost no wait for a lock or the committer. The
slowest 2% of GETs waited for their round or for a processor. A listing that used about 4% of one core tripled the p99, while a third of the
CPUs were idle. What the loaded traces had in common was one goroutine that ran for 2 to 5 ms: the XML of a page, the MD5 of a chunk, the commit of
1,000 tombstones. Four percent of the time is more than one percent of the reads, so no floor is low enough.

Neither scheduler preempts such a step. Go's has no priorities and interrupts a goroutine after 10 ms; until then its timers and the
network may go unattended. Linux often queues a woken thread behind a running one, for up to a tick of 4 ms. The bare handler's threads
wait 3.5 s a second in run queues with 20 of 24 vCPUs idle.

A goroutine that spins for 3 ms of every 30 was added to each node, and changed its method every second. The table has the median of
seven seconds' GET p99, in ms, at 6,600 requests/s.

| Method | Series 1 | Series 2 |
|---|--:|--:|
| No spinning | 2.5 | 1.7 |
| 3 ms at once | 5.0 | 4.0 |
| On a locked thread with a time slice of 50 ms, so that others preempt it | 4.5 | |
| On a locked thread with `SCHED_IDLE` | 4.0 | |
| One `Gosched` and `sched_yield` first | | 4.5 |
| Both every 1 ms; every 0.5 ms | | 2.8; 2.4 |
| **Both every 0.2 ms** | 2.4 | 2.4 |
| Only `sched_yield`, every 0.2 ms | 2.6 | 3.6 (as a raw system call) |
| Eight steps with sleeps between them | 2.6 | |

Time slices of 0.1 ms for all threads did nothing either: listings cost 1.89 against 1.97 times, and uploads 1.87 against 1.86.

So long loops call `timeslice`, which does both. It acts only while the node has tile reads. Yields take at most a third of any 100 ms,
so a saturated machine does not starve the work. The first version (36d6af9) made up for each slow yield at once, with exactly the long slice that
it should prevent. Two kinds of step cannot yield:

- Pebble applies a batch in one call, about 4 ms for 1,000 records. Bulk writes therefore use batches of 256 at their floor.
- Pebble's flushes and compactions have no hook, but they write a block every 0.1 ms through our file system. `Write` yields, and charges the
  elapsed time to a class of its own. That also keeps them out of the probes. They run at full speed once level 0 is full or the next
  memtable half full.

The second cause is garbage. A page of a listing allocated 2.7 MB, and so made nodes collect outside [their second](garbage-collection.md). It now
allocates 1.2 MB. The floor of scans was halved, because seven uploaders still stayed on it.

`scripts/bench/interference.sh`, median ratio of the GET p99 and then the rate, in keys or MB a second. A and B are the lab load on seven nodes
with 24 of 32 vCPUs, in `/dev/shm`. A has three or four pairs of windows and the first yields. B has ten pairs, and also the changes of the last
paragraph, the larger garbage allowance and the bound over 100 ms. C has ten pairs at real sizes, on three nodes with six of eight vCPUs:
`--sizes lab --keys 2000 --scale 0.02 --mix get=10,overwrite=1`.

| Work | A | B | C |
|---|---|---|---|
| Healthy p99, ms | 2.9 to 3.7 | 2.8 to 3.6 | 5.3 to 6.4 |
| Control | 0.92 | 1.25 | 1.05 |
| Listing | 2.04; 114,000 | 0.99; 54,000 | 1.03; 48,000 |
| Abandoned listing | | | 1.13; 58 requests |
| Scan download | 0.91; 349 | | 1.06; 33 |
| Scan upload | 1.71; 110 | 1.13; 58 | 1.04; 18 |
| Mass delete | 1.58; 12,600 | 1.22; 13,600 | 1.05; 3,200 |
| Collection | 1.03; 6,200 | **1.30**; 6,200 | 1.07; 2,000 |
| Log compaction | 1.41; 26 | | 1.21; 20 |
| Scrub | | | 0.90; 37 |
| Catch-up, with the returning node's viewers | 1.40; 27,000 | | 1.19; 17,000 |

The worst second of a mass delete and of its collection was 7 and 9 ms in B, where 42 and 172 ms had been seen. The control shows the limit of the method: ten
windows of 2 s do not resolve 1.25 from 1.30. Such windows also keep most classes near their floor, so they say little about the controller.

On the three nodes with small objects, whose healthy p99 is 2.5 to 4 ms, several kinds still cost more. Listings went from 1.7 to 2.9 without yields to 1.4 with
them, uploads from 1.9 to 2.2 to 1.5, compaction was 1.4 and abandoned listings 1.6. The traces show what remains: Pebble's `Apply`, 20 to 40 ms of marking, and system
calls that take 2 to 16 ms to touch new memory. Pacing the index was not measured by itself.

Abandoned listings were not charged at all in those runs, because a listing pays after its step, when its size is known. Charging the limit in advance would
make a listing of an empty prefix wait 100 ms. Instead, each abandoned step is now paid by one later step, in advance. In the test, a client that gives up
after 1 ms caused 502 steps a second before, and 5 after.

In `scripts/bench/faults.sh` on the machine of B, with phases of 4 s, the worst second was 4.2 to 6.0 ms with a node killed, paused, cut off or lossy and with three
killed, and 4.5 to 11.8 after their returns. The healthy phase's was 13.8, so all ratios were below 1; against a usual healthy worst second of 6 ms, two returns exceed 1.5.

## The second controller: a budget

The first controller protected a p99 of 3 ms at any price. One viewer made a scan upload three times slower, a catch-up ran at a third of the
write rate, and overload entered the baseline, so the work sped up while clients were refused.

The second (1d1a17e) starts unlimited. It keeps a histogram of the reads without work, derives a budget from its p99, and counts the reads above
that. A count works at 50 reads a second, where an interval has no p99. Admission reports overload, which stops the work and is no baseline.

**The floor of a catch-up needs no message.** The versions in a fetch say how fast its records were written, to the donor and to the puller.
Collection does the same with tombstones. Sending the class with each peer request was not built: protocol 2 would still need the guess. Peers no
longer delay listings at all, since delayed replies filled the lane ahead of small listings.

### Variants, in virtual time

The hard case is one FIFO disk that 50 reads a second keep half busy. Its p99 without work is 59 ms, so the budget is 73 ms.

| Variant | p99 beside the work | Remark |
|---|--:|---|
| Halve, and grow by 1.2 in each 200 ms | 230 ms | It saturates the disk again every few seconds |
| Also slow growth near the last harmful speed, and no baseline while a queue drains | 116 ms | At least 500 reads in the baseline |
| The same with one half-life of 15 s for the baseline | 150 ms | Kept, as the simpler one. Slow growth was then limited to speeds above 1, since noise had held work at the minimum for a minute. |
| Reset the credit after each decrease; 24 sets of constants | 110 to 166 ms | Latency with another cause cost 22 to 43% of the rate, instead of 15% |

None meets the budget: at that rate, 30 slow reads take a minute to dilute, and the baseline itself varies twofold. Feedback cannot replace
priority in the disk's queue. Where latency grows linearly with the work, the p99 was within 5% of the budget, at 3 ms and at 200 ms.

### On separate machines

`scripts/bench/interference.sh`, on three clusters of seven 4-vCPU virtual machines and a generator, in `/dev/shm`. Each cluster ran both versions, in
different orders. `--sizes lab --keys 1000 --scale 0.02 --mix get=20,overwrite=1`, two windows of 4 s. The healthy p99 was 25 to 55 ms. Cells have the median and the range.

| Work | Rate, 0.2.0 | Rate, new | p99 ratio, 0.2.0 | p99 ratio, new |
|---|---|---|---|---|
| Listing, 1,000 keys/s | 104 (96 to 105) | 200 (193 to 229) | 0.96 (0.92 to 0.96) | 1.13 (1.11 to 1.14) |
| Mass delete, 1,000 keys/s | 13 (13 to 14) | 70 (68 to 74) | 0.98 (0.86 to 1.01) | **1.58** (1.56 to 1.79) |
| Collection, 1,000 keys/s | 11 (10 to 13) | 41 (39 to 49) | 1.02 (0.93 to 1.50) | 1.12 (1.00 to 2.23) |
| Scan upload, MB/s | 39 (36 to 40) | 53 (38 to 56) | 1.29 (1.13 to 1.36) | 1.24 (1.14 to 1.34) |
| Scan download, MB/s | 159 (138 to 194) | 158 (158 to 234) | 5.0 (1.3 to 5.6) | **6.3** (6.1 to 9.4) |

A node stops timing a read when its content is ready, so neither controller sees a queue on the link to the client. The downloads probably
filled the one generator's link. Windows of 4 s include the unlimited start, which may explain the mass delete.

With `OUTAGE_SECONDS=30` and `--mix get=10,put=1`, or 80 PUT/s, a catch-up copied 36, 56 and 120 tiles/s in 0.2.0, at ratios of 1.22, 1.82 and 1.37.
The new one copied 128 and 106, at 1.64 and 0.90; its third cluster never became ready, for an unknown reason. At twice that load the machines were
saturated without any work, and the rates were 136 to 253 against 183 to 245.

### Mechanisms that were removed or not added

The lab load at `--scale 0.2` on three more such clusters, in rotated order. The healthy p99 varied from 12 to 174 ms, so only a large gain would show.

| Version | Listing, p99 ratios | Mass delete, p99 ratios |
|---|---|---|
| New controller | 1.61, 2.24, 1.84 | 1.61, 2.28, 1.25 |
| **Without index pacing, the flush stagger and the collector's turns** | 1.45, 1.73, 1.83 | 1.85, 2.30, 1.56 |
| Also without `timeslice` | 2.01, 1.08, 1.57 | 2.24, 6.39, 1.03 |

The first three showed no gain beyond that noise, and were deleted. These runs say nothing about `timeslice`, so it stays on the evidence above, except
under the index's sequence locks, where cached reads wait for it.

`SO_MAX_PACING_RATE` at a fixed 12 MB/s on the lane of blobs gave upload ratios of 1.23, 1.29 and 1.68, against 1.36 and 1.47 without it; one run
timed out. That is no clear gain, and a real version would have to follow the speed, so it was not added.
