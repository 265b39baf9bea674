# Batching queries and writes

## Problem

The first complete cluster could not sustain the lab load on 16 vCPUs: GET p99 was 3.5 s, at 355 µs of CPU per request.
A kernel profile showed no hot function. Socket calls and thread wake-ups took a third of the time, and a wake-up is
expensive in this virtual machine: a bare handler costs 23 µs per request when saturated and 84 µs at 44,000/s. A PUT
made 24 socket calls across the cluster and cost 900 to 1,080 µs, so 4,000 writes a second cost more than 40,000 reads.

All figures are from seven nodes on 16 vCPUs. Unless stated each is a single 5 s run, and p99 varies twofold between
equal runs, so only large differences mean anything.

## What each change gained

| Change | Without | With | Kept |
|---|---|---|---|
| Concurrent small writes share one `Apply` request | 19,000 PUT/s at 779 µs | 38,900 at 350 µs | Yes |
| Slot digests and the entry cache, 100,000 uniform keys | 122,000 GET/s at 121 µs | 134,000 at 110 µs | Yes |
| Recycled request buffers, one-step stack growth, guard from the cache (measured together with fasthttp and commit pacing) | 13,700 PUT/s at 1,078 µs | 15,900 at 903 µs | Yes |
| Bodies of 512 bytes or more are referenced by a message, not copied | A third of all bytes allocated | Gone from the profile | Yes |
| One query round in flight instead of two | 125,700 GET/s, lab p99 39 ms | 124,400, 36 ms | One: simpler, no difference |
| At least 2 ms between commits | 707 commits/s, lab p99 10.8 ms | 414 to 444, p99 9.5 to 14.3 ms | No |
| Hedging at 2 x the round time instead of 3 x | 13 hedges/s, p99 9.5 to 14.3 ms | 58 hedges/s, p99 10.2 ms | No |
| `GOGC=300` instead of 75 | p99 11.5 ms, maximum 57 ms | 8.1 ms, 18 ms | No: a scan upload would grow a node by more than 256 MiB |

The slot table gains little in that test because the index fits in its cache. It exists for the lab's size, where a
lookup costs 25 µs instead of 2.8 and a plain quorum read does four. That case was run only with the table on.

Combining is at the quorum layer, not in the transport. Coalescing frames would save the system calls only. One
request also saves six encodings, seven goroutines and six handlers per write, and it reaches all peers together,
which shortens the time during which replicas disagree about a busy key.

## Two trade-offs, three alternating runs each

| Variant | Lab GET p99, ms | Lab PUT p99, ms | Saturated GET/s |
|---|---|---|---|
| Fastest majority with hedging; busy batches take at least 0.5 ms (queries) and 4 ms (writes) | 12.0, 9.5, 8.5 | 23, 17, 15 | 164,000, 174,000, 173,000 |
| No minimum period | 12.5, 15.6, 21.5 | 20, 29, 30 | 167,000, 177,000, 179,000 |
| Ask all six peers, take the first three (`40e0a1a`) | 21.5, 15.6, 15.1 | 39, 30, 29 | 188,000, 193,000, 198,000 |

The first row stays, because p99 comes before peak rate. Its lead over the second is not certain: an earlier single run
had them the other way round, 21 against 13.6 ms. Asking everyone was expected to lose on both counts. It wins at
saturation and has a better median, since a round no longer waits for one descheduled peer, but its extra messages cost
CPU that the tail needs.

## A busy key that is being overwritten

In the lab load the busiest key is overwritten about 90 times a second, so its replicas often disagree, and about one
round in ten needs a second query. When the local disk already had the new version and a majority still held the old one,
the body came from a peer, which might have lost it too: 2.6% of reads took that path, enough to set the p99. The store now
remembers the location of the version that it just replaced. The gain was not measured by itself.

## Wrong guesses

- **Fewer threads.** `GOMAXPROCS=3` turned the 3.5 s p99 into 39 ms, so it looked like the fix. It only hid overload.
  After the changes above the default was as good on 16 vCPUs (11.5 against 14.3 ms with 4) and better on 26 (4.2 against
  6.4), probably because a collection ends sooner. With 2, the nodes fell behind. Nothing sets it.
- **CPU use as the measure.** It stays near 12 of 16 cores from half load to full load, because batches shrink to fill
  idle time. Only the saturated figure says what a request costs.
- **Page faults.** `copy_folio_from_iter_atomic` and `clear_page_erms` led one profile with 12%. The guest's memory is
  backed on first touch. Later runs touched 32 GiB or more beforehand, and both left the profile.
- **256 KiB PUT at 80 MB/s** looked like a serial committer. The disk has a burst allowance, and `dd` falls to the same
  rate.

## Still open

Garbage collection sets the maximum latency. Recycling blob chunks on both sides of a transfer would allow a larger
heap without breaking the scan's memory bound, but a request may still be read after its call returns, so that needs
ownership rules in the transport first.
`byte-path.md` later added those rules, and recycles the chunks of uploads.

## What a request costs at lab load

Seven nodes on 24 CPUs of an otherwise idle machine use 440 µs per request at lab load, and 100 µs per GET at saturation. The
bare handler shows the same ratio, 97 against 23 µs, because each request wakes a thread. One request in eleven is also a PUT, which
costs 320 µs when saturated and more in small groups, and a round of queries is shared by about five requests instead of twenty
or more. Three runs of each variant; the last five rows have `GOMAXPROCS=4` and are from two series, each beside its own control.

| Variant | GET p50, ms | p99, ms | µs per request | Kept |
|---|---|---|--:|---|
| `GOMAXPROCS=24` | 2.4, 1.9, 1.7 | 9.2, 6.4, 5.8 | 457 | |
| `GOMAXPROCS=4` | 1.6, 1.4, 1.3 | 5.5, 6.4, 5.8 | 396 | In `plenum dev` |
| Hedge at 2 x the round time, from 0.5 ms | 1.5, 1.3, 1.2 | 6.5, 5.5, 5.0 | 398 | No: five times the hedges, no clear gain |
| Ask one more peer at once | 1.3, 1.2, 1.1 | 6.4, 5.9, 7.8 | 409 | No: a third of the divided rounds, the same tail |
| Query period 0.2 ms | 1.4, 1.3, 1.2 | 5.9, 6.1, 5.8 | 406 | No |
| No query period (control: p99 7.4, 7.9, 8.5) | 1.8, 1.9, 1.4 | 8.5, 10.2, 6.8 | 385 | No |
| Write period 1 ms (the same control) | 2.1, 1.6, 1.5 | 10.8, 9.2, 10.2 | 389 | No |

So the earlier verdict on fewer threads was too broad: they help seven nodes that share a machine. No setting of the
rounds moves the p99, which without collections is about twice the bare handler's, as two round trips would suggest.

These went in together, and their shares of a CPU profile are given in place of separate measurements:

| Change | Share before |
|---|---|
| Read a request's first byte and its headers with one system call | One of three reads, which were 8% of a GET |
| Calls to peers run on reused goroutines | Stack growth, 1.9% at lab load |
| No copy of the value in a body, and a reused map for a round's keys | About 15% of a GET's allocated bytes |
| Two cached entries in each stripe | Index lookups and their hand-offs, 4% of a GET |
| An empty slot answers "absent" without a lookup | 3.7% of a PUT. It gains nothing beyond about ten million objects. |

A round that found a busy key divided waited a hedge delay for members that were silent. With three of seven paused, in virtual
time, the 98th percentile of that key's GETs was 6.4 ms against 2.9 healthy. It now waits only for members that have not stalled: 3.6 ms.

Afterwards, in thousands per second at 4 KiB with 512 connections, seven nodes on 16 CPUs, memory-backed, three alternating 3 s runs:

| | GET | PUT |
|---|---|---|
| `84a9951` | 134, 172, 174 | 41.9, 52.6, 53.7 |
| 0.1.0 | 151, 178, 170 | 46.6, 51.9, 54.1 |
| Now, with their `GOMAXPROCS=16` | 133, 180, 172 | 41.1, 51.2, 53.5 |
| Now, as `plenum dev` starts it | 164, 180, 180 | 49.3, 55.7, 56.2 |

## Small requests at equal `GOMAXPROCS`

Dividing the CPUs helps only nodes that share a machine, so the comparison was repeated with `GOMAXPROCS=2` for every binary: 4 KiB,
512 connections, seven saturated nodes on six vCPUs, in rotating order on each of 12 to 20 virtual machines. Each figure is the median
over the machines of the ratio of rates. Single machines gave 0.67 to 2.2.

| Current against | GET, 1 s windows in two series | GET, 6 s on new clusters, in two series | PUT, 1 s windows | PUT, 6 s |
|---|---|---|---|---|
| `84a9951`, before conditional writes | 0.97, 0.97 | 0.99, 0.98 | 0.96, 1.05 | 0.95, 0.82 |
| 0.1.0 | 0.94, 0.95 | 0.99, 1.00 | 1.05, 1.03 | 0.88, 0.86 |

So a small GET is a few percent slower than in 0.1.0, and a PUT is slower in the longer runs. GET profiles of both binaries have the same shape: HTTP is 1.3 points
larger, the catalog 1.0 and the quorum layer 0.9, and the store is 2.9 smaller. They do not explain the difference. One guess is that short
windows charge a burst for the heap that was returned while the node was idle. Two attempts to win it back failed:

| Attempt | GET | PUT |
|---|---|---|
| Rounds of four or more proposals and no read start 2 ms apart (1f6e60f) | 1.02 | 0.95 |
| Raw system calls for small socket reads and writes, so that the runtime's monitor sleeps (fa6bebf). Its share fell from 7.7% to about 4%. | 0.98 | 0.87 |

To find where PUTs lost their speed, ten commits ran once each, in random order, on 24 machines. Rates are relative to each machine's median.

| Commit | 84a9951 | 2a7d7fe | 87d6d3f | 5144f85 | eb85c8b | 42041f8 | 2e9bd30 | cc2ae1c | 10860ea | 79399f1 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Rate | 1.06 | 1.00 | 0.98 | 0.99 | 0.98 | 0.98 | 0.97 | 1.02 | 1.01 | 1.00 |
| CPU µs per PUT | 365 | 384 | 394 | 384 | 382 | 399 | 412 | 374 | 390 | 392 |
| Page faults, thousands | 574 | 576 | 760 | 765 | 766 | 808 | 775 | 788 | 789 | 739 |

The step of 6% lies before 2a7d7fe, where conditional writes and body files were added. Page faults rose by a third between 2a7d7fe and 87d6d3f;
these machines map memory slowly, which may be why some series are much worse. Against 0.1.0, a PUT's profile has these additional points: page
faults 1.9, the memtable's skip list 1.3, the table of promises 1.3 and garbage collection 0.9.

## Where the 400 µs go

A kernel profile of two of seven nodes at lab load, on 24 of 32 vCPUs. The cluster used 17.5 cores, with 100,000 context switches a second.

| Work | Share | µs per request |
|---|--:|--:|
| The client's connection: HTTP, S3, the body, two or three system calls | 28% | 110 |
| Go's scheduler, outside any goroutine: parking, `epoll` and `futex` | 17% | 68 |
| Calls to peers, with the rounds and local lookups; reading the replies | 17%; 4% | 84 |
| Serving peers' queries and writes | about 16% | 64 |
| The committer | 11% | 46 |

Context switches and wake-ups alone are 17%, spread over all rows. At saturation they almost vanish, and one message carries twenty or more
requests. At lab load the cluster sent 33,000 queries and about 20,000 writes a second, which is 1.2 round trips per request. The cost is elastic: with
`GOMAXPROCS=2` the same load took 12.5 cores, at a p99 of 13 ms against 5.

The writes were a fault. A node's 570 PUTs a second arrive 1.8 ms apart and a batch takes 0.6 ms, so most batches had one write and were not
paced. Pacing now continues for 32 batches after one with several writes. Single runs of 15 s; the host's load varied between them:

| Variant | Commits/s, all nodes | Rounds/s | Cores | GET p50, ms | p99 | PUT p99 | Kept |
|---|--:|--:|--:|--:|--:|--:|---|
| Before | 18,200 (21,000 on a quiet host) | 8,700 | 17.3 | 1.8 | 6.3 | 10.2 | |
| Pacing continues | 11,200 | 11,000 | 16.6 | 1.3 | 4.5 | 8.2 | Yes |
| And queries 1 ms apart | 11,200 | 6,300 | 15.5 | 1.6 | 5.6 | 9.2 | No |
| And time slices of 0.2 ms | 11,300 | 11,400 | 16.6 | 1.3 | 4.9 | 8.4 | No |
| And `GOMAXPROCS=6` | 11,200 | 11,000 | 17.6 | 1.3 | 5.0 | 8.7 | No |
| And a hedge at 2 x | 11,300 | 11,600 | 16.5 | 1.2 | 5.8 | 9.5 | No |

Huge pages for the whole heap (16.9 cores against 17.3 and 17.6) and pinning each node to its own CPUs (15.4) did not move the p99 either.

### A one-time cost in the step, and what remains

On one such machine the PUT rate was only 0.6 of 0.1.0's, and the data directories were larger after fewer writes. A node keeps spare files in which its
fullest log segment can be compacted, and allocates them while the first segment fills: up to 256 MB, once. On ext4 that is free. On tmpfs it zeroes
memory, and took 5% of the measured seconds of a new cluster. 0.1.0 grows its one spare file too, but had not done so by the end of that run. The change
(1969c21) lies in the bisection's step. `scripts/bench/small_objects.sh` now fills the first segment before it measures.

Small machines proved too noisy for differences of 5%. Two methods worked: both clusters at once on the same CPUs, with a profile of each, and
`GOMAXPROCS=3 small_objects.sh` in random order on an otherwise idle 32-vCPU machine, six times. Gains are in points of the first method's profile,
or are the median ratio of rates in the second.

| Change | Gain | Kept |
|---|---|---|
| A combined write is encoded and encrypted once, not for each peer (1791d3c) | PUT: 2.3 points of encryption and copies | Yes |
| Huge pages for the slot, promise and change tables (e195fa3) | PUT: 1.9 points of page faults, and 0.6 in the tables. In the first seconds of a node, 12%. | Yes |
| Four ways in the entry cache, which a write evicts by slot and not by stripe (1f6666f) | Not visible with 70,000 keys, whose misses are first reads. A mass delete no longer empties the cache five times a second. | Yes |
| Each request time is parsed once (f0b8df7) | 0.7 points | Yes |
| Response headers bypass fasthttp's buffers (43271d8) | GET: 0.96 to 1.06, median 1.02 | Yes |
| Raw system calls again, now measured properly | 40% fewer context switches, but GET 0.98 and PUT 1.00 | No |
| With those, a pause of 100 µs after each large round | 1.00 and 1.00 | No |
| With those, profile-guided optimization | 1.00 and 0.99. The profile is one of cache misses, not of instructions. | No |
| Eight times the slots in the tile cache | GET 1.01 | No |

With the kept ones, PUTs run at 1.03 of 0.1.0 and 1.08 of 84a9951. GETs run at 0.94 and 0.97. An experiment names the larger part of that gap: with
local lookups on the request's own goroutine, GETs are 3% faster. That hand-off is what keeps a hung disk from hanging a viewer
([slow-disks.md](slow-disks.md)), so it stays. The remaining 3 points are spread over the work that 0.1.0 did not do: bucket generations and grants (1.7),
the memory budget, the connection table and the scheduler's signal (0.2 to 0.4 each).

## Removing the periods, and restoring them

The periods of 0.5 ms for rounds and 4 ms for writes, and the 32 further paced batches, had only single runs or gains
together. b688a06 can turn each off in a running node, and has `scripts/bench/variants.sh`. 87319f5 removes all three.

**Two attempts showed nothing.** On seven VMs a round took 3.7 ms through their tunnels, so no period applied. And
in runs of 3 to 8 s on one VM, equal variants differed up to fourfold. What worked was to change the variant at
random every 2 s under one load, and to count the second second. Each figure below is the median of five such windows,
for each third of a run. The machines are EPYC VMs with 8 vCPUs, six of them for the nodes, at `GOMAXPROCS=2`.

| Three nodes | All periods | No query period | No write period | No 32 further batches |
|---|---|---|---|---|
| Lab mix at 11,000/s, in memory: GET p99, ms | 2.4, 2.0, 1.7 | 1.9, 1.8, 2.0 | 2.3, 1.9, 1.9 | 2.2, 2.2, 1.7 |
| Its PUT p50, ms | 4.5, 4.0, 3.6 | 3.8, 3.4, 3.4 | 2.2, 2.1, 2.0 | 2.3, 2.2, 1.8 |
| The same on a disk: GET p99, ms | 8.7, 7.8, 9.7 | 8.1, 5.9, 4.9 | 7.4, 6.8, 3.9 | 5.9, 9.5, 5.5 |
| And on a second VM | 3.8, 3.7, 3.5 | 3.8, 3.5, 3.0 | 4.1, 4.7, 2.9 | 4.2, 5.4, 3.7 |
| 12 callers in a closed loop, in memory: thousand GET/s | 9.3, 9.2, 9.2 | 12.2, 11.9, 12.0 | 10.8, 10.5, 10.5 | 10.5, 10.0, 10.4 |
| Their PUT p50, ms | 4.0, 4.1, 4.1 | 3.6, 3.6, 3.6 | 2.2, 2.2, 2.3 | 2.2, 2.4, 2.2 |
| **Seven nodes**, 5,300/s, in memory: GET p99, ms | 9.5, 9.7, 10.5 | 7.4, 10.2, 11.8 | 9.2, 11.3, 10.2 | 7.3, 10.5, 10.2 |

| In memory unless stated | All periods | None |
|---|---|---|
| Three nodes at the lab's rate for each: GET p99, ms | 12.8, 10.8, 10.8 | 13.1, 12.8, 10.2 |
| Three nodes on a disk, 11,000/s: GET p99, ms | 13.1, 9.2, 9.0 | 15.9, 10.0, 10.2 |
| Seven nodes, 2,600/s: GET p99, ms | 3.2, 3.8, 3.1 | 3.4, 3.5, 3.9 |
| Seven nodes, 6,600/s: GET p99, ms | 9.2, 9.2, 9.0 | 10.0, 8.2, 7.9 |
| Three saturated nodes, 10% overwrites: thousand GET/s | 36.8, 41.9, 42.2 | 38.4, 37.0, 42.4 |
| Seven saturated nodes, the same | 22.2, 21.7, 24.9 | 21.5, 21.8, 14.8 |

Each period loses with few callers. The periods won all thirds in two rows, both on a disk: together by 8 to 18% of the
p99, and the 32 batches on the second VM. Neither repeated in the other disk runs. The low saturated thirds were not
examined. Saturated runs of the single variants filled their memory file system, and are left out.

None of those runs had the main job: seven nodes at the full lab rate. On 24 of 32 otherwise idle vCPUs, memory-backed, with
`plenum bench --lab --duration 10s` in five alternating pairs:

| | With the periods (1a61adb) | Without (87319f5) |
|---|---|---|
| GET p99, ms | 4.9, 4.5, 4.4, 4.6, 4.0 | 6.3, 5.5, 5.5, 5.9, 5.6 |
| GET p99.9, ms | 13, 12, 13, 13, 9 | 18, 17, 16, 14, 14 |
| PUT p50, ms | 4.5, 4.1, 4.1, 4.0, 4.0 | 2.1, 2.0, 2.1, 1.9, 1.8 |

The GET p99 is the figure that matters, so the periods are back. Their price is 2 ms for a small PUT, and a quarter of the rate of a
dozen callers in a closed loop. These runs do not say which of the three periods gives the gain.

## Large batches

With the periods, 4 KiB PUTs were 8% slower than in 342780c and GETs 3%. Profiles of both clusters, running at once, showed no
additional CPU time for a GET. A PUT had 3% more, as much as its index flushes: `plenum dev` has an index cache of 256 MiB, and since 9dec391
a memtable of 32 MiB. The default cache keeps 64 MiB. But 2 to 3 of the 16 vCPUs were idle. A node runs one round and one combined
write at a time, so their duration limits a closed loop.

Each variant applies from 16 elements, four or more times the usual batch at the lab load. They were switched in one running cluster, in random order
with a second cluster of 342780c, on an otherwise idle 32-vCPU machine with the load of `small_objects.sh`. Each figure is thousands
per second, the median of three or four runs of 1 s on a new cluster. The last four rows include the early end.

| Variant | GET, first series | GET, second series | PUT | Kept |
|---|---|---|---|---|
| 342780c | 134.8, 137.8, 153.0 | 135.9, 143.3, 153.9 | 45.8, 46.4, 47.6 | |
| Before | 142.9, 143.8, 154.2 | | 43.9, 46.6, 47.2 | |
| The period ends early (43e3cb9) | 139.7, 138.2, 151.4 | | 48.2, 48.5, 51.2 | Yes |
| A further round may start during a large one | 138.0, 139.9, 159.2 | | | No |
| The next round is sent before the callers are woken | 149.4, 149.3, 156.7 | | | Yes |
| Ask four peers, and take the first three | 140.8, 151.7, 170.9 | 145.4, 162.2, 170.6 | 48.1, 45.8, 53.9 | Yes |
| Both (3d22e4b) | | 146.8, 165.6, 176.2 | 49.4, 52.8, 55.6 | |

Ending the write period at 8 elements, and overlapping large combined writes, gained nothing over 16 in six runs each. One PUT run in five
was 15 to 25% slower, across the variants. That cluster received four times the keys of the other, so index compactions are the likely cause.

The opposite cases, before and with all three: six saturated vCPUs served 65.0, 55.5, 69.5 and 64.6, 60.4, 71.5 thousand GET/s, at a p99 about 2 ms higher.
At the lab load the GET p99 was 4.2, 3.8, 4.2 and 4.3, 4.0, 3.7 ms.

A first series of whole runs was void: the host withheld about half of the CPU time, and equal runs differed threefold.
The three probes of the entry cache on a miss were left, since all probes together are 1.3 to 1.7% of a GET. The rest of its profile is flat:
system calls 32%, Go's scheduler 8%, allocation 6%, the signature 4% and socket deadlines 2%.
