# One scheduler for everything but tile reads

[priority.md](priority.md) has the current controller and the priority at the CPU. This entry has the two that followed the latency of reads, and
the [priority at disks and links](#priority-where-the-work-queues). Its first sections describe 0.2.0 (342780c).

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

## Priority where the work queues

### The benchmark was wrong

Scans and viewers had shared one generator. With the work on its own host, the ratio of scan downloads fell from 6.3 to 1.0 without any change
to the nodes. `interference.sh` now also sends the same requests at the same times in every window, and measures each kind of work without viewers.

All figures below are from virtual machines whose traffic passes a tunnel in user space: 2 ms for a round trip, and about 370 MB/s for each host.
That link of the generator, not the nodes, sets the highest cached rate. Other users share the network, so a control drifts by up to a half within minutes.
A node that was not ready after 120 s did not recur in over 60 starts of a cluster. The script did ignore a failed fetch of the shared secrets, which
would have that effect; it now retries. That cause is a guess.

### Disks

Cold, a scan raised the p99 2 to 10 times. It did not wait behind tiles at all: in the default layout, blobs had queue 0 and body files queue 1 of the same
device, and uploads had no queue. Three designs were tried before that was found, so their figures say little. Their logs showed these faults:

| Size of a piece from | Fault |
|---|---|
| The queue's model of tile reads | The planner needs that model, and pieces of one size hide its time per MiB. |
| A second least-squares model | Cached reads made the disk seem fast. One wait behind other I/O raised the time per operation, so the pieces grew, and stayed at 1 MiB. |
| One window of bytes in flight | In virtual time, eight small pieces piled up on a disk that is limited by operations: tiles waited 69 ms. |
| **Medians of pieces that ran alone, and a separate depth** (0ab245b) | One piece in 128 tests the depth, so a tile can wait for two. |

Two more changes were needed. A disk that is busy with a scan gets no tile reads, and so seemed to have no clients; an estimate now counts as one. And all
scans chose the one disk that looked idle, so they now stay local. Beside tiles they use direct reads, because read-ahead bypasses the queue.

With the controller off, and the right queue, the ratios at 5% and 50% of the disks' limit were 0.98 and 1.00 for downloads, and 0.85 and 1.02 for uploads.
With the controller alone (a195e92) they had been 3.1, 1.8, 5.1 and 9.8, and 14 GETs had failed. These are single runs.

The scrub and the donors of a catch-up use the same pieces for body files. The log, its compaction and the index still bypass the queue.

### Links

Uploads at full speed, beside 1,750 GET/s of 1 to 16 KiB on 4-vCPU nodes, with the controller off. The control's p99 was 7 to 17 ms.

| Lane of blobs | GET p99, ms | Upload, MB/s |
|---|---|---|
| As before | 45, 50, 44, 45 | 198, 209, 206, 173 |
| BBR | 41, 46 | 218, 183 |
| `SO_SNDBUF` of 256 KiB | 44 | 202 |
| 128 KiB | 27 | 184 |
| 64 KiB | 18, 19, 23 | 170, 169, 158 |
| 32 KiB, with a control of 35 ms | 96, 40 | 91, 103 |

So the queue was in the link, as guessed, and the amount in flight bounds it where a rate did not. The choice is 96 KiB, and only while the node has tile
reads. It limits one node's uploads to 190 KiB for each round trip, so a catch-up, which must outrun the writes, does not have it.

### The controller throttled harmless work

At 5% of the load, uploads had 33% of their idle rate, and cold downloads 40%, with no gain for viewers. The first guess was too few samples, and a larger credit
did help. The cause was the scrub. It always runs, so no interval was quiet, and other work began against an empty baseline. With the scrub in the baseline
(055a606), they had 70 to 90%. These were changed at the same time, and not timed apart:

- A read counts with its transfer at 1 Gbit/s. At 400 Mbit/s, uploads ran unthrottled at ratios of 1.1 to 2.1.
- Unlimited work is probed once a minute. With that period for all work, two tests of the budget fail, so the probe stays at 15 s otherwise.
- Peers no longer delay uploads, deletes and collection (c2f80ca). That had let the slowest of seven controllers pace the cluster. One run each, with and
  without it, gave ratios of 1.0 to 1.9 and 1.5 to 2.1, at similar rates, against controls of 17 to 27 and 12 to 19 ms. The cost is that a coordinator without
  viewers is not slowed by its peers' viewers, except at their disks.

A node with an index cache of 32 MiB stalled for minutes under a mass delete, and one was killed at 512 MiB. Pebble takes its memtables from that cache, so
each lookup read a filter block. They now have an eighth of it (9dec391).

### Results

Seven nodes, a host for the work and a generator. Three runs of each version in turn, with medians and ranges. A ratio is against the mean of the two windows
without work at that load; the control's is the second against the first. The idle rates of 0.2.0 are from its first run. "New" is 7312b67, and 273689f
in the third cold run and where noted. No GET failed on it.

```sh
export WARMUP_SECONDS=1 WORK="listing scan_download scan_upload control mass_delete collection scrub"   # and RUN=1, 2, 3
WINDOW_SECONDS=6 MAX_RATE=1000 scripts/bench/interference.sh results
WINDOW_SECONDS=8 MAX_RATE=630 DISK=bandwidth scripts/bench/interference.sh results
```

**Cached, real sizes, 4 vCPUs.** The control's p99 was 69 to 104 ms. Idle: 166,000 listed keys/s, 395 MB/s down, 193 MB/s up, 76,000 deletes/s, 56,000 collected/s, 48 MB/s of scrub.

| Work | Load | p99 ratio, 0.2.0 | % of idle rate, 0.2.0 | p99 ratio, new | % of idle rate, new |
|---|--:|---|---|---|---|
| Listing | 5% | 1.10 (0.94 to 1.11) | 82 (70 to 82) | 1.00 (0.96 to 1.23) | 96 (96 to 106) |
| Scan download | 5% | 1.08 (0.86 to 1.69) | 106 (95 to 106) | 0.97 (0.93 to 1.01) | 100 (93 to 106) |
| Scan upload | 5% | 1.42 (1.11 to 1.54) | 104 (78 to 109) | 1.00 (0.99 to 1.13) | 87 (85 to 96) |
| Control | 5% | 1.14 (0.85 to 1.19) |  | 1.09 (1.00 to 1.36) |  |
| Mass delete | 5% | 1.28 (0.91 to 1.81) | 108 (105 to 112) | 1.08 (1.05 to 1.18) | 107 (100 to 107) |
| Collection | 5% | 1.24 (1.19 to 1.31) | 178 (78 to 241) | 1.02 (0.96 to 1.13) | 120 (51 to 139) |
| Scrub | 5% | 1.06 (1.04 to 1.21) | 75 | 0.95 (0.88 to 1.00) | 99 (96 to 100) |
| Listing | 50% | 1.00 (0.91 to 1.20) | 28 (27 to 52) | 1.09 (0.98 to 1.14) | 99 (96 to 110) |
| Scan download | 50% | 1.03 (0.89 to 1.12) | 52 (25 to 68) | 1.06 (0.75 to 1.16) | 121 (93 to 124) |
| Scan upload | 50% | 1.05 (0.91 to 1.14) | 17 (16 to 18) | 1.14 (0.88 to 1.31) | 87 (35 to 88) |
| Control | 50% | 0.87 (0.85 to 0.95) |  | 1.08 (0.94 to 1.49) |  |
| Mass delete | 50% | 0.84 (0.83 to 0.86) | 32 (31 to 32) | 1.11 (1.08 to 1.33) | 93 (82 to 112) |
| Collection | 50% | 0.88 (0.75 to 0.92) | 123 (121 to 160) | 1.09 (1.04 to 1.18) | 78 (58 to 111) |
| Scrub | 50% | 0.89 (0.80 to 0.89) | 60 (44 to 62) | 1.14 (0.98 to 1.16) | 41 (0 to 41) |

The scrub's pass ended during its window at 50%. Alone on a new cluster (273689f), it had 99 to 100% at ratios of 0.75, 1.03 and 1.16. The rate of collection rests on
metrics that are 2 s late, hence its range. In earlier single runs on a quieter network, with a control of 37 to 52 ms, uploads had ratios of 1.1 to 2.1, and deletes 1.1 to 1.4.

**Cold, 30 MB/s, 2 vCPUs.** Nodes had 1 GiB and 5 GiB of tiles, and lost their page cache before each window. The control's p99 was 117 to 174 ms, and 315 to 373 ms in 0.2.0.
At 50%, 0.2.0 had a p99 of 6 s without any work, failed 9 GETs beside downloads and did not finish an upload in 170 s, so it ran once.

| Work | Load | p99 ratio, 0.2.0 | % of idle rate, 0.2.0 | p99 ratio, new | % of idle rate, new |
|---|--:|---|---|---|---|
| Listing | 5% | 0.91 (0.83 to 1.12) | 87 (82 to 90) | 0.86 (0.78 to 1.05) | 92 (92 to 116) |
| Scan download | 5% | 1.80 (1.40 to 2.34) | 67 (58 to 76) | 0.92 (0.89 to 1.04) | 85 (83 to 86) |
| Scan upload | 5% | 1.85 (1.43 to 2.88) | 67 (60 to 71) | 0.99 (0.98 to 1.31) | 76 (70 to 88) |
| Control | 5% | 1.17 (1.16 to 1.26) |  | 0.93 (0.89 to 1.30) |  |
| Mass delete | 5% | 1.19 (1.15 to 1.41) | 92 (88 to 102) | 1.58 (1.56 to 1.74) | 101 (87 to 102) |
| Collection | 5% | 1.25 (1.24 to 1.27) | 90 (56 to 123) | 1.58 (1.47 to 1.60) | 70 (53 to 83) |
| Scrub | 5% | 1.03 (0.88 to 1.05) | 67 (60 to 73) | 0.89 (0.85 to 1.02) | 108 (96 to 108) |
| Listing | 50% | 0.92 | 69 | 0.91 (0.90 to 0.94) | 102 (90 to 117) |
| Scan download | 50% | 1.33 | 2 | 0.97 (0.97 to 1.04) | 48 (45 to 48) |
| Scan upload | 50% |  |  | 1.06 (1.05 to 1.09) | 50 (45 to 52) |
| Control | 50% |  |  | 1.00 (0.98 to 1.06) |  |
| Mass delete | 50% |  |  | 1.62 (1.53 to 1.90) | 40 (37 to 55) |
| Collection | 50% |  |  | 1.58 (1.55 to 1.68) | 47 (29 to 50) |
| Scrub | 50% |  |  | 0.95 (0.91 to 1.06) | 29 (25 to 50) |

**Cached, 1 to 16 KiB, 2 vCPUs,** in windows of 5 s at `MAX_RATE=14000`. The control's p99 was 8 to 14 ms at 5%, and 17 to 38 ms at 50%. Collection and the scrub were not run.

| Work | Load | p99 ratio, 0.2.0 | % of idle rate, 0.2.0 | p99 ratio, new | % of idle rate, new |
|---|--:|---|---|---|---|
| 32 MiB a second, up and down (MB/s of 67) | 5% | 1.41 (1.38 to 1.47) | 39 (33 to 41) | 2.27 (1.81 to 2.37) | 41 (35 to 66) |
| Listing | 5% | 1.07 (0.95 to 1.09) | 94 (72 to 102) | 0.99 (0.90 to 1.33) | 102 (98 to 107) |
| Scan download | 5% | 0.99 (0.93 to 1.02) | 83 (41 to 86) | 1.14 (0.99 to 1.18) | 97 (96 to 108) |
| Control | 5% | 0.92 (0.78 to 1.10) |  | 0.90 (0.80 to 1.12) |  |
| Scan upload | 5% | 2.00 (1.94 to 3.05) | 35 (35 to 36) | 4.84 (4.22 to 5.76) | 29 (22 to 30) |
| Mass delete | 5% | 1.16 (0.97 to 1.56) | 19 (17 to 21) | 2.62 (2.37 to 4.22) | 31 (26 to 38) |
| 32 MiB a second, up and down (MB/s of 67) | 50% | 1.20 (0.79 to 1.25) | 33 (33 to 36) | 1.42 (1.16 to 1.49) | 28 (23 to 28) |
| Listing | 50% | 0.69 (0.56 to 0.93) | 78 (70 to 90) | 0.97 (0.80 to 1.02) | 108 (107 to 108) |
| Scan download | 50% | 0.77 (0.55 to 0.99) | 44 (40 to 50) | 1.05 (1.03 to 1.19) | 102 (102 to 107) |
| Control | 50% | 0.97 (0.63 to 2.54) |  | 0.95 (0.86 to 1.21) |  |
| Scan upload | 50% | 1.71 (1.31 to 1.98) | 35 (34 to 36) | 2.40 (2.00 to 3.50) | 20 (17 to 21) |
| Mass delete | 50% | 1.11 (0.93 to 1.92) | 16 (14 to 18) | 1.68 (1.24 to 2.07) | 29 (24 to 42) |

Uploads and mass deletes harm small objects more than in 0.2.0 here, at least in part because they start unlimited and the windows are short.

**One scan of 32 MiB a second, up and down,** beside 15,000 GET/s of 1 to 16 KiB on 4 vCPUs, in windows of 12 s (273689f): a ratio of 0.99 (0.93 to 1.19) at 67 (63 to 67) MB/s
of the 67 offered. 0.2.0 had 1.23 (1.15 to 1.57) at 44 (44 to 46).

**Catch-up,** cached: `WORK=catch_up LOAD=33 MAX_RATE=1400 WINDOW_SECONDS=12 OUTAGE_SECONDS=36` and `--mix get=10,put=1`. It took 0.41 (0.39 to 0.45) of the outage, at a ratio of
0.87 (0.74 to 1.09). 0.2.0 took 0.29 (0.18 to 0.29), at 1.14 (0.88 to 1.15): these 14 MB/s of writes are below its floor. The new version is slower because a
returning node has no baseline, and spends about 6 s at the minimal rate to learn one. A cold catch-up was not run.

### What remains

| Case | Attempts | Profile |
|---|---|---|
| Cold mass delete and collection, ratio 1.6 | Controller on against off: 1.5 to 1.9 against 1.4 to 2.1. Index tables written in pieces: p99 of 242 to 303 ms against 193 and 377. Memtables of 4 MiB: 434 and 442 ms. Collection was not varied by itself. | The CPUs are 71% busy instead of 45%, and queries wait 14 to 18 ms for peers. The log's syncs of 5 to 60 ms share the disk, outside its queue. |
| Cold upload at 5%, 76% of its idle rate | The controller off (23 MB/s against 17 to 22); the scrub in the baseline; no delays by peers. | No profile of the final code. In a log of an earlier version, on one machine, pieces ran one at a time, and 256 KiB took 9.4 ms instead of 8.7. |
| Mass delete beside small objects | Controller off: 37 to 48 ms. `GOGC=400`: 34 and 43 ms. Memtables of 8 MiB: 53 and 66 ms. Yields in loops: none. | Half of the CPUs are idle. In a trace of 1 s, the only queries over 14 ms waited 36 and 42 ms for peers, during this node's garbage collection. All nodes allocate alike, so theirs probably coincide. |
| Upload beside small objects | Pacing rate, BBR and send buffers, above. | The node uses one core, and the tunnel and the machine's agent another 1.2, of four. Half of all CPU time is in the kernel. |

### Mechanisms, removed in turn

Three nodes on one 8-vCPU virtual machine, in alternating runs.

| Mechanism | With it | Without it | Decision |
|---|---|---|---|
| All yields, beside uploads | p99 8.2, 9.0, 10.2 ms at 28, 39, 56 MB/s | 12.0, 9.7, 11.3 ms at 27, 23, 19 MB/s | Kept |
| Yields in loops, beside listings | 7.6 to 8.5 ms at 95,000 to 121,000 keys/s | 8.5 to 9.0 ms at 79,000 to 107,000 | Four calls kept. They were removed on half of the series (c982c58), and restored. |
| Yields in loops, beside a mass delete | 16, 28, 37 ms | 34, 15, 11 ms | 18 calls removed |
| `stripe.replaced`: GETs of 100 keys with overwrites | +9, +8, +25% when it ran first; +1, +2, -13% when second | | Removed (34f7ff8), and restored: while a minority is silent, reads of a busy key waited for a second hedge in 162 of 350 runs in virtual time, and in none with it |
| The second slot of `lastChange`: PUTs of 4 KiB | 0, +8, +20% when first; +16, +19, -3% when second | | Kept |
| Fetches of 4 MiB: a rebuild | 1.14, 1.34, 1.51 GB/s | 1.12, 1.14, 1.14 with 1 MiB | Kept |
| Fetch sizes that follow the rate | 1.18, 1.18, 1.32 GB/s | As above, but a slow copy's time left is wrong by 33% | Kept |

`scheduler`, `timeslice`, `repair/paced.go`, `repair/fetch_size.go` and `quorum/schedule.go` went from 836 to 816 lines; with the index's pacing, 0.2.0 had 803.
The pieces add 155 lines, so load control as a whole has grown.

## Threads instead of yields, and the index in the queue

All runs used seven nodes, a host for the work and a generator, with 2 vCPUs each. Other tenants took up to half of some hosts' CPU time for minutes. A window at 5%
has 250 to 300 GETs, so its p99 is the third slowest. A ratio here is against the first window without work; the last one had 0.7 to 1.5 times its p99.

### The size of load control

A file counts, whole and with its comments, if its main job is to pace, shed, yield, hedge, or guard or order a disk. Tests and callers count at neither commit.

| Files under `internal/` | 342780c | 64977c9 | 0d47ab4 |
|---|--:|--:|--:|
| `scheduler/`, `node/scheduler.go`, `quorum/schedule.go`, `repair/{paced,fetch_size}.go`, `store/keyindex/pacing.go` | 742 | 752 | 706 |
| `timeslice/`, `node/runtime.go` | 167 | 149 | 78 |
| `s3/admission/`, `s3/admission.go` | 934 | 836 | 836 |
| `quorum/{disk,disk_status,body_guard,body_local,content_hedge}.go` | 378 | 409 | 409 |
| `store/readqueue/background.go`, `store/keyindex/table_queue.go` | | 155 | 211 |
| `store/readqueue/queue.go` | | 235 | 235 |
| **Sum** | **2,221** | **2,536** | **2,475** |

**It is not smaller.** The kinds that 0.2.0 had take 192 lines fewer, and the queue of each disk, which it lacked, takes 446. The choice among the copies (`readplan/`,
`quorum/content{,_estimate}.go`, `store/readqueue/model.go`, `store/read_queue.go`, `replica/message_estimate.go`) is another 796 new lines.

Lists are three alternating runs beside small cached objects, with the GET p99 in ms.

| Mechanism | With it | Without it | Decision |
|---|---|---|---|
| `timeslice`, beside listings | 18, 14, 23 at 79,000 to 85,000 keys/s | 12, 12, 27 at 83,000 to 92,000 | Deleted (14a716d) |
| The same, beside uploads | 39, 39, 52 at 36, 46, 53 MB/s | 39, 41, 46 at 37, 37, 44 MB/s | It had gained 1 to 4 ms on one machine, above |
| The same, beside mass deletes | 123, 35, 74 | 29, 47, 29 | |
| Smaller batches at low speed, beside collection; compared together with `timeslice` | 40, 49, 39 at 5,200 to 8,200 keys/s | 43, 30, 30 at 5,700 to 9,400 | Deleted with its test (ba05d77) |
| A path without locks for reads, one for unlimited work, two rules of the policy, the sizes of abandoned listings | | Only the allocation test of the second fails | Deleted (2133171, 605d572) |
| The controller, beside uploads; two runs | 44 at 46 MB/s; 44 at 54 | 50 at 114; 60 at 101 | Kept. It halves the p50, and nothing else protects a donor's viewers. |
| The controller, beside mass deletes; two runs | 54 at 22,000 keys/s; 36 at 21,000 | 44 at 50,000; 43 at 47,000 | No gain here |
| Slow growth, probes, intervals that follow the p99 | | In virtual time: a budget of 77 ms instead of under 72; of 126 instead of under 12; a p99 of 400 instead of 255 | Kept |
| Floors that follow the backlog; streams that follow the ceiling | | A catch-up outlasts its outage; its time left is wrong | Kept |
| The disk guard's slow start; hedges of late reads | | 114 ms instead of at most 80; 346 instead of under 15 | Kept |
| Pacing by donors, the bound on local reads, the guard's `remoteLatency`, the doubling idle time of a slow disk | | No test of their package fails | Kept unmeasured, since each bounds a failure case |

### Cold mass deletes and collection

Single runs at 5%, before collection became cheaper (8f878d4). Cells have the p99 and the p50 in ms. Controls had 113 to 152, and 10.

| Attempt | Mass delete | Collection |
|---|---|---|
| None | 262; 31 | 328; 27 |
| Index tables in pieces, behind reads | 225; 30 | 184; 20 |
| Also log frames above 32 KiB; two runs | 205, 246; 26, 30 | 156, 172; 23, 25 |
| Both, and collection in batches of 256 | | 160; 26 |
| Both, and `GOGC=400` | 176; 36 | 188; 25 |
| Both, and `nice -n 10` | 152; 26 | 205; 23 |
| Both, and `GOMAXPROCS=8`; two runs | 115, 127; 12, 14 | 123, 131; 13, 14 |
| Only `GOMAXPROCS=8` | 188; 16 | 410; 15 |
| **Tables and `GOMAXPROCS=8`** | 147; 15 | 135; 12 |

So there were two queues. The median was Go's run queue: the committer and a compaction held both processors while half of the CPU time was idle. In traces
of 4 s, goroutines waited 11.3 s for a processor, and 1.5 s in the final code. That is what `timeslice` was for, but it could not reach Pebble. The tail was the disk.

- **Eight processors have a price** on 2 vCPUs. A closed loop of small objects served 14,603, 14,884 and 14,711 requests/s, against 14,844, 15,636 and 14,931. At half of that, the GET p99 was
  40, 40, 32 ms against 46, 58, 43. Four processors had 15,100 to 15,347 and 41, 47, 32 ms, but were not run cold. Machines with 4 vCPUs were not measured.
  Because of that price, the node no longer sets it by itself (it did from 639dd83 on). The results below are with eight.
- **The log stays outside the queue,** because every PUT would wait behind the reads with it.
- **A table skips the queue** once level 0 is full, and a flush once the next memtable is half full. The first version (e139bd5) let compactions skip it then too, which is half of the time.

### Cold uploads

- **Uploads dropped healthy members.** One that was slightly slower stayed at the end of the window, and all of that time counted as a delay. Each node then pulled 80 to 226 MB
  again, beside the next windows. Only time in which a majority is idle counts now (1ef5e9f). No node pulled anything, and the idle rate rose from 25.3 to 28.8 of the disk's 30 MB/s.
- **The wait behind a piece entered the disk's model** as time per read, which keeps large tiles from being divided. Without it (0d47ab4), the p99 was 139, 129, 152 ms against 233, 156, 279.
- Two pieces in flight gave 24 MB/s instead of 21 to 23, but a p50 of 40 to 47 ms instead of 22 to 26. Pieces of twice the time gave 21 to 22 MB/s. Without the controller, on one machine,
  it was 18 to 23 against 22 to 24. None was kept.

### Results

```sh
export WARMUP_SECONDS=1 DISK=bandwidth   # and RUN=1, 2, 3
WORK="scan_upload mass_delete collection control" WINDOW_SECONDS=8 MAX_RATE=630 scripts/bench/interference.sh results
WORK="catch_up control" LOAD=33 MAX_RATE=408 WINDOW_SECONDS=15 OUTAGE_SECONDS=36 scripts/bench/interference.sh results --mix get=10,put=1
```

Three runs of 40cf8cb with 4dd971f to 0d47ab4, and one of 64977c9 on other machines. 0.2.0 was not repeated. No GET failed. Idle: 28.8 MB/s, 41,000 deletes/s, and 21,000 collected/s,
which now covers the whole collection.

| Work | Load | p99 before, ms | p99, ms | Ratio | % of idle rate |
|---|--:|--:|---|---|---|
| None | 5% | 147 | 127, 92, 125 | | |
| Scan upload | 5% | 242 | 205, 156, 117 | **1.61** (0.93 to 1.69) | **76** (75 to 80) |
| Mass delete | 5% | 270 | 176, 160, 172 | **1.39** (1.38 to 1.73) | 102 (99 to 105) |
| Collection | 5% | 377 | 201, 311, 225 | **1.90** (1.58 to 3.38) | 129 (75 to 159) |
| None | 50% | 147 | 147, 111, 115 | | |
| Scan upload | 50% | 172 | 197, 143, 119 | **1.30** (1.04 to 1.33) | 38 (38 to 45) |
| Mass delete | 50% | 246 | 225, 180, 168 | **1.53** (1.46 to 1.63) | 63 (58 to 65) |
| Collection | 50% | 238 | 262, 176, 156 | **1.59** (1.36 to 1.78) | 40 (20 to 69) |

**All three still miss T5.** Where the upload was a cluster's first work, four runs had ratios of 0.77 to 1.03, against controls of 147 to 168 ms. Traces of 4 s of the final code, at 5%:

| Work | Remaining cost |
|---|---|
| Upload | Pieces run one at a time for 3.42 s, and tile reads for 0.43 s. The disk moves only 25 to 27 MB/s, since it idles between two pieces. The syncs of each upload take the rest. |
| Mass delete | The log's syncs take 1.70 s, outside the queue, and tables 0.63 s within it. The CPUs are 37 to 81% busy. |
| Collection | The log's syncs take 0.64 s, and tables 0.63 s. In each run, a node writes 40 to 54 frames above 512 KiB, of up to 3 MB, which is 100 ms of its disk. |

Further runs of that collection had 213 and 209 ms as it is, 193 and 139 if no table skips the queue, and 246 and 119 with the log in the queue too. One node also read
17 MB in the first second of a window, where tiles need 2; the traces began later. That read and a limit on the bytes of a background frame are the next things to examine.

**The cold catch-up meets T6.** `MAX_RATE` is the disks' limit for that mix. Three alternating runs; no GET failed.

| Version | Share of the outage | GET p99, ms | Without the catch-up | Ratio |
|---|---|---|---|---|
| 0.2.0 | 0.84, 0.34, 0.45 | 508, 385, 377 | 418, 999, 442 | 1.22, 0.39, 0.85 |
| 40cf8cb | 0.40, 0.28, 0.29 | 168, 129, 127 | 152, 156, 119 | 1.11, 0.83, 1.07 |

### Small objects

With eight processors, three runs at 5% had ratios of 1.41, 1.90 and 1.87 beside uploads, and 1.74, 1.68 and 1.52 beside mass deletes. Their controls had 19 to 31 ms, twice
the earlier ones, so the ratios do not compare with those. The p99 was 37 to 44 ms beside uploads, against 39 to 52 for 64977c9, and 33 to 54 beside deletes, against 35 to 123.
A series beside 0.2.0 was lost with its generator's machine.

A slow start, which doubled the speed from the floor in each interval, had 26, 54, 26 ms beside uploads against 39, 41, 46, and 21, 36, 25 beside mass deletes against 29, 47, 29.
It cost the deletes a third of their rate, and would make all harmless work start at its floor. It was not kept.

A returning node kept the p99 of its cold start as its baseline for a whole catch-up, since unlimited work was probed once a minute. With 100 reads in an interval, it is now probed
every 15 s, and the baseline decays twice as fast (40cf8cb). This was tested only in virtual time. With fewer reads, the faster decay cost harmless work a quarter of its rate.
