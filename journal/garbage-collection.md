# Go garbage collection settings

## Problem

Go collects when the heap has doubled. In a cgo build a node's live heap is small, because the index cache is outside
it, so collections come often, and each can delay reads.

## Options

| Option | Assessment |
|---|---|
| A high `GOGC` | Not tried. It scales with the live heap, which in a static build includes the 1 GiB index cache. |
| `GOGC=off` with a memory limit | Not tried. Memory would always grow to the limit, also during one large upload. |
| A 96 MiB allocation that is never written, and a memory limit | Chosen first, and removed later. It adds a constant to the garbage allowed between collections. |

96 MiB was expected to keep a node's growth during a large upload well under 256 MiB.

## Measurement

`plenum dev`, then `plenum bench --lab --scale 0.1 --keys 2000 --duration 8s --warmup 1s`, alternately, on an
oversubscribed 32-vCPU machine. Collections and memory are node 0's.

| | Collections | Resident MB | Server CPU per request (µs) | GET p99 (ms) |
|---|--:|--:|--:|--:|
| With the ballast | 3, 3, 3 | 205, 191, 199 | 1,099, 970, 986 | 34, 46, 51 |
| Without | 12, 12, 12 | 118, 118, 119 | 1,030, 933, 903 | 38, 48, 51 |

The ballast cuts collections to a quarter for 80 MB. It showed no gain in latency, and CPU was 4 to 9% higher in all three
pairs, possibly from first touching the larger heap in so short a run. It stayed because the collection rate grows with
the request rate.

## The ballast was removed

The store then gained a 64 MiB slot table, which is a second ballast, and `GOGC=100` allows as much garbage as both.
`TestScan` in `test/clients` found it: a node may grow by 256 MiB during a scan upload.

| Setting | Scan | Growth of a node's peak RSS (MiB) |
|---|---|--:|
| Ballast, `GOGC=100` | 5 GiB | 350 to 380 |
| Ballast, `GOGC=100` | 2 GiB | 316 to 347 |
| No ballast, `GOGC=100` | 2 GiB | 200 to 257 |
| Ballast, `GOGC=50` | 2 GiB | 187 to 227 |
| Ballast, `GOGC=40` | 5 GiB | 167 to 185 |

The code now has no ballast and `GOGC=75` (9db5e98): the slot table alone keeps collections rare. The effect of these
settings on the GET p99 was not measured in this series.

## Garbage in proportion to the connections

The effect was measured later, and is large. A node at lab load allocates 60 MB/s and collected every 1.5 s. Each collection
scans and shrinks 1,300 stacks, about 80 ms of CPU, and the pacer starts it 5 MB before the goal, so requests do much of the
marking. `plenum bench --lab`, 4 s windows, seven nodes on 24 CPUs of an otherwise idle 32-vCPU machine, three runs, in ms:

| Setting | GET p50 | p99 | p99.9 | Worst second |
|---|---|---|---|---|
| `GOGC=75` | 2.2, 2.2, 2.4 | 7.9, 20.5, 10.2 | 20, 38, 25 | 12, 32, 18 |
| `GOGC=1000`, so no collection in the window | 2.0, 1.9, 2.4 | 5.9, 6.5, 7.0 | 8.7, 11, 11 | 6.9, 7.9, 8.5 |
| `GOGC=75`, `GOMAXPROCS=4` | 1.5, 1.3, 1.5 | 7.4, 7.9, 8.5 | 22, 20, 19 | 16, 14, 15 |
| `GOGC=1000`, `GOMAXPROCS=4` | 1.4, 1.4, 1.7 | 6.1, 5.4, 5.4 | 9.2, 9.2, 7.4 | 6.7, 7.3, 5.5 |
| Bare handler | 0.4 | 2.5, 2.7, 3.1 | 5.8, 5.5, 6.8 | 3.3, 4.0, 5.3 |

The garbage allowance now follows the goroutine count, up to a sixth of `memory_limit`. A scan has few connections, and so
keeps its bound. Each process drew a factor from 0.75 to 1, so that the nodes would not collect together.

Two mistakes on the way, both page faults. Go reads a new page before it writes it, so the kernel first maps the zero page and
then replaces it, with a TLB shootdown that is expensive in a virtual machine.

- The allowance first followed the request rate (`42041f8`). A closed loop with few connections, whose collections are cheap,
  then spent 14% of its CPU on faults while the heap grew.
- The slot table's 64 MiB start-up image made the first heap goal 249 MB instead of 135, and faults were 10% of the first seconds'
  CPU. One collection a second after the start corrects the goal.

With the allowance, in 10 s windows after 7 s of warm-up, GET p99 was 14.9, 4.9 and 5.0 ms and the worst second 27, 7.4 and 6.3,
beside 3.0 for the bare handler. The host was overcommitted during the first run.

## The stall after a kill was the generator's collection

`faults.sh` sometimes showed 100 to 200 ms in one phase. Killing three nodes did not reproduce it: in twelve runs the
surviving node that was sampled took at most 50 ms for any GET. Two runs of the script with `GODEBUG=gctrace=1` had three such phases (one
node killed, one restarted, three restarted). Each contained a collection in the generator, which marked for 63 to 77 ms, and no other
phase did. Failed connections probably supply the garbage that ties it to a fault. An open loop now allows 2 GiB of garbage; the
script was not measured again after that change.

## One second for each member

A collection marks for 25 ms on four processors, about 55 ms of CPU: a third for stacks, and the rest for cache misses in the heap. Each
request in that time must first scan 64 KiB, the runtime's smallest assist, however early the cycle starts. Shrinking the stacks is about a
tenth of the cost, and `GODEBUG=gcshrinkstackoff=1` changed nothing measurable. So one collection delays about 0.5% of a second's reads
in a cluster of seven, which the p99 hides. Two in one second set it. The random factor did not prevent that, since equal loads kept the
nodes within two seconds of each other.

Each member now owns every Nth second of the wall clock, and collects in it if its heap would otherwise reach the goal before the next one.
Lab load, seven nodes on 24 of 32 vCPUs, one run of 15 s each, in ms:

| | GET p99 | Worst second | Seconds above 10 ms |
|---|--:|--:|--:|
| Random factor | 10.2 | 21 | 6, in two groups |
| Own second | 6.3 | 7.6 | 0 |
| No collection, so every page is new | 7.6 | 10.2 | 1 |
| Bare handler | 2.4 | 3.8 | 0 |

A node that allocates more than its allowance in N seconds also collects in other seconds. The lab load alone nearly did, so the allowance is now
768 KiB for each goroutine, up to a quarter of `memory_limit`: about 100 MB/s with the defaults.

With [paced writes](batching.md) too, the healthy p99 of thirty 2 s windows had medians of 2.9 to 3.6 ms, and that of a 4 s phase was 4.7, beside 3.3 for the bare handler.
That phase had a worst second of 13.8 ms, about when the heaps first reached their goal. The growth was then predicted from the previous N seconds, which
underestimates a load that has just begun; it now comes from the last second. The only run since then missed the aim: p99 10.2 ms and worst second 18.4, beside 3.4.
Its vCPUs waited for the host 3.6% of their time, against 0.4% in the run before, and even its median was 2.2 ms instead of 1.2.

## The heap that is marked

The turns above were [deleted](scheduler.md#mechanisms-that-were-removed-or-not-added) after runs that were too noisy to show them. With 18 million objects, a collection took over 200 ms of CPU time, and
[set the worst second](priority.md#the-worst-second-was-not-the-catch-up) at 60 ms. With 180 million it took 560 ms. Earlier runs had too few keys to fill the caches.

Each goroutine that allocates must first mark 64 KiB, so the requests do half of that work at once, and saturate the CPUs. Go has no setting against it. What can change is the work, which follows the
number of objects, at two or three cache misses each. One store after 600,000 random lookups, on a busy machine, with the sweep:

| Heap | Objects | CPU time of a collection, ms |
|---|--:|--:|
| After the start | 28,000 | 9 |
| A full entry cache | 425,000 | 60 to 71 |
| The same with each entry, key and value in one object (**kept**) | 163,000 | 48 to 59 |
| The first, and a block cache of 320 MiB | 690,000 | 187 to 211 |
| The same on huge pages | | 131 |
| 1 GiB, not yet full; the same with `GOEXPERIMENT=nogreenteagc` | 915,000 | 199; 401 |

Without cgo, Pebble's block cache is three objects for each block, and one for each block that it has evicted. The first guess was a smaller default, but `plenum init` has written the old one into every
configuration. **The cache now follows the index** (ffb5921): the blocks that locate data blocks took 1.3% of the tables, and from 1/54 on a lookup had one miss. Data blocks come from the page cache. They have 8 KiB,
which halves both the objects and those index blocks. Batches no longer read the last level's filters, which are larger than that cache. A collection on a loaded donor then took 55 to 100 ms, and no longer grew.

The price is a lookup of a cold key in an index that would have fit: 14 µs became 18 to 23. Huge pages were not kept, since Go has no way to ask for them but to guess its mappings.

Garbage may now take a third of `memory_limit`, which adds less than the cache has freed. **The turns were tried again** (bdc73e8), and removed again: on a quiet machine the settled cluster had a p99 of 6.9 ms and a worst second
of 14 with them, and 6.8 and 15 without, in one run each.

## The peak beside slow clients

It had risen by 15 to 30% since 993034b. `GODEBUG=gctrace=1` showed two causes. The idle buffers of the clients' first burst [survived a collection](read-path.md), and so counted as live: 1,240 MB instead of 855 to 990.
The garbage that is allowed on top of that had grown by 256 MiB. Now only 4 MiB of each buffer size survive, and that allowance ends at a heap of half of `memory_limit`. The two were not measured separately.

| `slow_clients.sh`, three nodes, 1,100 slow clients, three alternating runs | 993034b | With both |
|---|---|---|
| Peak memory, MiB | 1,772, 1,617, 1,683 | 1,627, 1,658, 1,737 |
| The others' GET p50 without them, ms | 0.66, 0.74, 0.66 | 0.82, 0.64, 0.74 |
| Their p99 in the last 8 s, ms | 9.5, 4.9, 4.5 | 17.9, 5.4, 3.2 |

The host withheld CPU time in the first run of the new version.
