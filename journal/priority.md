# Priority at each resource, in place of latency feedback

## The problem

[Two controllers](scheduler.md) guessed a harmless rate from the latency of tile reads. A catch-up still raised the GET p99 up to 7.6 times, and its rate swung between
2,000 and 208,000 records/s. A model tester's profiles blamed queueing for the CPU, and its prototype with `SCHED_IDLE` threads and spare processors had the best latency.

All runs here have 18 million objects on each of seven nodes, of which one lacks 8 million writes. Each node has four of 32 quiet vCPUs, and its data on tmpfs. The
load began before the node returned. A figure is from one run unless stated.

## The worst second was not the catch-up

The lab's load, diverted by `/-/current`, for the first 17 s of a catch-up. The load alone keeps 2.5 of a donor's four cores busy.

| Variant | Thousand records/s | GET p99, ms | Worst second | Best second |
|---|--:|--:|--:|--:|
| **No catch-up** (a ceiling of 1,000 records/s) | 1 | 10 | **61** | 2.8 |
| The two controllers | 104; 3 in the first 5 s | 46 | 90 | 3.5 |
| No controller, a ceiling of 150,000 | 121 | 29 | 54 | 3.7 |
| Also `GOMAXPROCS=10` | 124 | 33 | 86 | 3.8 |
| Also `SCHED_IDLE` for fetches, lookups, flushes and compactions | 75 | 29 | 68 | 3.3 |
| Yields every 0.2 ms instead of both | 135 | 18 | 50 | 1.9 |

Each slow second had a garbage collection, with over 200 ms of marking, and the others were equally fast in all rows. So the controllers had been reacting to the
collector, and no priority could help: a collection has the priority of the requests that assist it. A catch-up only made collections more frequent, and their heap
larger. [garbage-collection.md](garbage-collection.md#the-heap-that-is-marked) has that fix.

## The CPU

The returning node's own clients do wait for its CPUs. A tenth of the load, which stays on that node, at a ceiling of 150,000:

| Variant | Thousand records/s | Cores of the returning node | GET p99 through it, ms | Through the others |
|---|--:|--:|--:|--:|
| No priority | 138 | 2.9 | 70 | 3.9 |
| Yields in index reads and in the writes of a table | 138 | 3.0 | 31 | 2.1 |
| `GOMAXPROCS=10` | 133 | 3.0 | 12 | 5.5 |
| Also `SCHED_IDLE` | 93 | 2.9 | 5.4 | 2.2 |

**`SCHED_IDLE` had the best latency, and was not kept.** A record cost half as much again, probably because each block of a table passes between two threads, and the copy stood still for 5 of 15 s.
A thread cannot leave that policy without `RLIMIT_NICE`. Beside another busy program it gets 0.3% of a CPU, while it may hold Pebble's mutex or delay a stop of the world. Spare processors
also give the collector more threads than there are cores, which the third and fourth rows of the first table suggest is worse.

**Plain yields failed** for two reasons, which we read in the sources and did not time apart. `Gosched` returns from the global queue before the processor polls the network, so while all
processors run background work, a reply waits for the monitor thread's 10 ms. And Pebble calls `Write` on a second goroutine, so the one that computes never yielded.

**Kept: tasks.** They take turns on half of the processors, so the others poll. A table's task runs in its filter writer, the only hook on the computing goroutine of both flushes and compactions.
A permit expires after 5 ms, since a task may block in a disk, or end without notice. The yield to the kernel was first a raw system call, which keeps the Go processor while another program runs.

## The rate

One controller remains, and its signal needs no baseline: the share that the process uses of the CPU time that it can get. A fixed target would hold all work at the minimum on a node whose clients
exceed it, so the target falls with the speed. The probes, the histogram, the debts and a mutex in each GET are gone.

- The floor follows only the bytes of the missed writes. Versions 4 µs apart had raised it to the ceiling, which switched pacing off.
- The first version (de19701) left a catch-up most of a core beside programs that saturate the CPUs. A model tester measured a GET p99 of 49 to 61 ms there, against 26 to 34 for 993034b, which copied a tenth as much.
  A catch-up now drops to a quarter of its floor in the first interval without idle time. Other classes do not, since clients wait for them.

The cost is that harm at a resource without priority no longer slows the work: the log's syncs, and a client's link. The earlier runs had shown [no gain](scheduler.md#disks) from the controller there.

## The link

A donor's replies had no limit in flight, since the fixed 190 KiB of uploads would hold a catch-up below the lab's write rate across rooms. The send buffer of the repair lane now follows
`TCP_INFO`: twice what the link delivers in its shortest round trip and 1 ms. On a fast link that exceeds the kernel's own choice, which then applies.

Two donors shared a link behind a token bucket, beside 300 GET/s of 16 KiB through both, and sent 256 KiB tiles. Cells have the GET p50 and p99 in ms, and the seconds of the copy.

| Link | Without a catch-up | The two controllers (aa2ada8) | With the limit |
|---|---|---|---|
| 200 Mbit/s, only one donor has reads | 0.6; 1.4 | 8.2; 13.6; 7.8 | 5.8; 12.8; 7.8 |
| 200 Mbit/s | 1.2; 6.6 | 9.2; 18.4; 6.5 | 6.1; 16.9; 6.6 |
| 1 Gbit/s | 1.3; 8.4 | 2.9; 16.4; 5.8 | 3.1; 18.9; 6.4 |
| 200 Mbit/s, with the token bucket in a router; against a61c090 | 0.8; 1.8 to 2.9 | 8.7; 20.5; 6.5 | 9.0; 23.0; 6.5 |

**Both miss the target,** and the limit gains only at the median of the first two rows. We guessed that the sender's own kernel had already bounded the queue there, and kept the limit for a queue in a switch. The last row came
later, and refutes that gain. The cause was not examined: either the limit does not take effect, or the queue fills in the 150 ms between its updates. It was removed.

## Pacing the link

A limit in flight still fills the queue up to that limit, and a link that is always busy delays every read behind it. A donor now has the kernel pace its replies (a08347c). The rate follows their demand, which spreads each reply over time.
When the connection delivers less than that rate, with unsent bytes and a longer round trip, the link is the limit. After three such measurements that agree, the donor keeps to a part of it for a minute. On the puller, a window bounds the fetches in flight,
which would otherwise reach their timeout at the lower rate.

`link.sh` has two donors behind one router, and GETs of 16 KiB that take a fifth of the link. Each cell is one run on a busy machine, with the GET p50 and p99 in ms without and during the catch-up, and its share of the link.

| Link | Before (cd7384f) | Paced (3b2d9a1) |
|---|---|---|
| 200 Mbit/s | 0.9, 1.7; 9.2, 18.9; 0.65 | 1.05, 2.4; 1.05, 6.1; 0.18 |
| 1 Gbit/s | 0.6, 2.5; 3.5, 14.1; 0.62 | 0.6, 1.1; 0.8, 4.1; 0.31 |

**The median is unharmed, and the p99 still misses.** These runs last 30 s, of which the first probes take about 2, with a p99 of 7 to 9 ms. At 1 Gbit/s the other seconds had 2 to 5 ms. We did not find out how much of that is the link, and how much the CPUs that the three nodes share.
The earlier column also had the script's own polling on the link, which for a while we took for the pacer's fault.

- **The kernel paces in bursts of 64 KiB** on a short path, whatever the rate. That is 2.6 ms at 200 Mbit/s, and the first version also read the steps in the delivered bytes as congestion, down to its lowest rate. On a link that is known to be slow, a donor
  now writes records of 0.25 ms, which the kernel does not join.
- **The same mistake came back with large segments.** On loopback a burst is 128 KiB. With seven loaded nodes, all donors held 1 MiB/s for over 85% of their samples, and 8 million writes took about 85 s instead of 40. The first copy of an empty disk at full size made 46,000 records/s,
  which fits that cause. The unit tests had a fluid model, and the runs of the record cost had no reads, so neither showed it. The allowed shortfall now includes six segments, and a queue must have 2 ms (7642bcb).
- **Delay alone is no signal.** The hosts of the full-size runs add several milliseconds at random, so a controller with a delay target would have stopped every catch-up there. That was not tried.

## Stolen time, and saturated CPUs again

Stolen time lowered both the used and the idle time, so such a donor seemed to have room. It now counts as used. Only a model tests that.

`saturation.sh`, three runs at once on a quiet machine, with six vCPUs for each three nodes. The later build still had the pacer's mistake with large segments, which may have slowed it.

| CPUs saturated by | GET p99 during the catch-up at 993034b, ms | Now | Thousand records in 8 s at 993034b | Now |
|---|---|---|---|---|
| Clients | 13.6, 12.3, 13.3 | 8.7, 8.5, 7.7 | All 640 | 79, 79, 56 |
| Other programs | 23.6, 25.1, 25.1 | 22.5, 23.6, 21.0 | 107, 537, 230 | 89, 89, 83 |

Four runs of the scale test at the lab's load had that mistake too, and so measure only how little a slow catch-up changes: seconds with a p99 of 10 to 60 ms came every 5 to 15 s, with and without one. Each node collected its garbage about every 12 s, and marked for 20 to 30 ms.
The returning node got GETs only in the first second of the load, before the generator's first health check, and once its catch-up had ended.

## Results

The whole catch-up, shortly before b7491cb. *Settled* is 8 to 14 s of the same load, from 4 s after its end. In the first two runs the host withheld 2.5 to 3% of the CPU time, and in the others under 0.2%.

| Load and version | Seconds | GET p99, ms | Settled | Worst second | Settled |
|---|--:|--:|--:|--:|--:|
| Lab, the two controllers; stopped at 39% | 30 | 48 | 42 before | 107, and 836 through the returning node | 70 before |
| Lab, with the collector's turns | 42 | 39 | 7.8 | 225 | 31 |
| Lab, without them (**kept**) | 36 | 7.8 | 6.8 | 38 | 15 |
| Lab, with them and a ceiling of 170,000 | 50 | 8.5 | 6.9 | 50 | 14 |
| A tenth, through the other nodes | 46 | 2.0 | 2.8 | 2.4 | 6.7 |
| The same run, through the returning node | | 8.7 | 3.5 | 18 | 6.1 |

The worst second of both quiet runs was the first, probably for this reason. A node passed `/-/current` from its start until its catch-up had begun, so its clients connected, met cold caches and left again. It now compares record counts
for those seconds. A lower rate did not lower the p99, so the ceiling stays.

**`test/scale` itself misses its limits at the lab's spacing.** These are two runs of 01fa41b with `--objects 18000000 --load 1 --health-path /-/current --lab-spacing --warm --phase 10s`. The host withheld a tenth of the CPU time
over both, and the generator's own delay shows that in the first. No request failed. The returning node did get some GETs; we did not find out whether at its start or at the end of its catch-up.

| Seconds | GET p99, ms | Healthy | Worst second | Healthy | p99 through the returning node | The generator's own p99 |
|--:|--:|--:|--:|--:|--:|--:|
| 77 | 639 | 6.3 | 950 | 32 | 41 | 21 |
| 40 | 11.0 | 4.7 | 53 | 19 | 47 | 0.2 |

| Three nodes, one run each | The two controllers | Now |
|---|---|---|
| Other programs saturate the CPUs (`saturation.sh`): GET p99 before and during, ms; records copied in 5 s | 13, 32; 156,000 | 23, 21; 53,000 |
| Clients saturate them | 8.2, 15.1; all 600,000 | 7.3, 13.6; all |
| Disks of 30 MB/s at a third of their limit (`interference.sh`): ratio of the p99 beside a catch-up; its share of the outage | 1.33; 0.34 | 1.19; 0.21 |
| The same beside scan downloads; MB/s | 1.11; 49 | 1.29; 50 |

Beside saturating clients the GET rate fell by 28% before and by 38% now. The returning node shared the donors' cores there, and having no reads, was not paced.

## What stands in the way

- **The returning node is bound by compaction.** In a trace of one second at [full size](where-the-time-goes.md), its streams waited for level 0 for 90% of the time. So its small commits were an effect, and larger ones would not help.
  Three levels cost at least 5.3 passes. By the earlier runs, [tables that end at the gaps](catch-up.md#compaction) would save about 40% of the compaction, or a fifth of the node's CPU time. Only ingesting sorted runs beside the log would come near
  the 1.8 µs of a rebuild, and the index would then no longer be a prefix of the log. [The third round](catch-up.md#the-third-round) built the first, and says why not the second.
- **A collection still marks for 100 ms of CPU time** on a loaded node, and a second with one has a p99 of 10 to 30 ms against 3 to 4. By their object counts, the entry cache, the block cache and the connections have similar shares.
- **Donors allocate about 550 bytes for a record,** of which 250 are Pebble's blocks: it has no read that bypasses its cache. The rest would be a tenth of a donor's garbage at the lab's load, and was left.

## A catch-up at 0%

Status once showed that for a minute while all digests were equal. A catch-up ended only with a finished pass, which may wait for a donor while the records arrive as writes or by side passes.
`TestCatchUpEndsOnceTheDigestsAreEqual` reproduces that, and equal digests now end it. Whether the reported case had this cause is not known.
