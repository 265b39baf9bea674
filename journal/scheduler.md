# One scheduler for everything but tile reads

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
