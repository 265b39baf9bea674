# Reads beside a slow or hung local disk

The guards of body reads and the prefetch have since been [replaced](cold-reads.md). Index lookups and listings still work as described,
and their probation is now called slow start.

## Problem

A GET looked its key up and read its body on the request's goroutine. With the serving node's disk limited to 20
operations/s and cold caches, 60% of its GETs timed out beside six healthy peers, and a node with a hung disk stayed ready
without serving. A system call cannot be interrupted, so a request that has entered the disk is lost.

## Options

| Option | Assessment |
|---|---|
| Every local read on another goroutine, with a timer | Not built. Each GET would pay a hand-off and usually a thread wake-up. |
| Read inline until a watchdog finds the disk slow | Not built. The requests that reveal the hang never return. |
| Read the body during the quorum round | Built later, as [a prefetch](#prefetching-during-the-round). |
| Look up a batch's misses on the round's dispatcher | Not built. At 21 µs each, one goroutine would limit a node with a large index, and one slow lookup would delay the batch. |
| Inline only what is in memory, and hand off the rest | Chosen. |

"In memory" is the entry cache or an empty slot for a lookup. Pebble has no read that refuses to block, so a hit in its
block cache is handed off too. In a profile of saturated 4 KiB GETs over 20,000 keys, the hand-offs' own frames were 1% of
the CPU, without the wake-ups that they cause.

For a body it is `RWF_NOWAIT`, after `cachestat`. Recent kernels submit the read of a missing page even with that flag, which
can block on an extent lookup or a full queue; `cachestat` alone counts a page that is still being read. This is from
knowledge of the kernel, and neither failure was reproduced. tmpfs gets a plain `pread`.

## Decisions

- **Four overdue calls close the disk to new ones.** There is no timer that reopens it. A slow disk admits calls as it
  finishes them, and a hung one admits none. That was not enough: see [probation](#probation).
- **The delay follows the peers' latency in the disk's place.** A query without a local digest makes four peers do real
  lookups, so a fixed delay would multiply the load when all disks are equally busy.
- **The disk is asked last, not never.** A single node, or one of a bare majority, must wait for it.
- **Queries without a local vote have their own rounds.** They need one more peer, and may ask their own member.
- **Ready means that requests succeed.** A node with a hung disk stays ready while its peers are a majority.

## Wrong guesses

- The status first reported a stall after 3 s of uninterrupted overdue calls. A slow disk never reached that, because
  concurrent lookups wait for one index block and all end together. It now scores samples.
- With 250 ms for a lookup that a majority needs, a refusal took 2.25 s: a GET looks up its bucket before and after the query.

## Measurement

0.3 x the lab load on 30,000 keys, seven nodes on 24 CPUs. Node 0 has ext4 on a loop device in a block I/O cgroup, and restarts
with its files evicted before each window. Its GETs in one 4 s window each; none failed:

| Operations/s | p50, ms | p99, ms | Maximum, ms | Threads |
|---|--:|--:|--:|--:|
| No limit | 1.2 | 3.1 | 15 | 30 |
| 20 | 1.5 | 4.1 | 15 | 233 |
| 1 | 1.5 | 4.1 | 12 | 288 |

Two faults were found afterwards. In 3 of 10,000 seeds a listing waited 10 s for a hung disk, because the node had not yet heard that a
partition was over and took its own page for indispensable. The first local attempt is now always short. And when the peers were slow too, the
hedge came back to the hung disk with a buffer for the whole tile, up to 256 times. The race detector's slowness showed that. Those reads now share 8 MiB.

## Prefetching during the round

In the lab most tiles are cold, and their read began only after the round. The range, the conditions and the memory reservation are known
only then, so a read into a buffer would need a budget of its own, and an owner for each way in which a request can end. The page cache
is such a buffer already. A GET of a whole object, without a range or a cache validator, therefore only starts `readahead` before its
round, on a pooled goroutine, and then reads as before. A caller that depends on the bucket's policy gets no prefetch, or anyone could
make a node read private tiles.

Five nodes on one 8-vCPU VM with ext4, real sizes, 1,000 GET/s of evicted tiles, three alternating runs:

| | p50, ms | p99, ms |
|---|---|---|
| Before | 1.70, 1.63, 1.31 | 11.5, 10.5, 9.5 |
| With the prefetch | 1.25, 1.18, 1.18 | 6.5, 6.3, 6.1 |

The p99 gains more than one round trip, because the later chunks of a large tile are now read while the first is sent. The first version
asked `cachestat` about the whole body, and cached GETs ran at 0.99, 0.99 and 0.95 times their rate. It now asks about one page, and
nothing for a body in the log or in the tile cache. Saturated GETs of cached tiles on three nodes then ran at 17,000 to 18,700 a second
(mean of four: 17,500), against 16,300 to 18,200 (mean of five: 17,400).

## One guard for each disk

One hung read of 8 MiB took the whole budget of the reads that return to the local disk, and four hung reads sent the cold reads of all
six disks to peers. Each body disk now has its own guard and budgets, and reads above 1 MiB have a budget apart from the others.
Blobs share the guard of the log, since a record does not say which disk has which blob.

## Probation

At low load the hedge delay is 1 ms, and the figures above hid a fault. On seven VMs at half their maximum, a disk with one
operation a second gave 5.2 times the healthy p99. **The guess that only as many requests pay the hedge delay as the disk has operations was wrong.** A
call counted only once it was overdue, so whenever the disk had finished its calls, all requests of the next 50 to 100 ms entered it.

`slow_disk.sh --scale 0.3` with seven nodes and the generator on one 8-vCPU VM. GET p99 in ms through node 0; no GET failed:

| Rule | Healthy | 20 operations/s | 1 operation/s |
|---|---|---|---|
| Four overdue calls | 37, 39 | 94, 61 | 143, 147 |
| And at most four calls for 2 s after one was 100 ms overdue | 48, 43 | 63, 109 | 70, 65 |
| The limit doubles after each second without an overdue call | 43 | 48 | 160 |
| And a disk on probation is asked last | 27, 40 | 62, 39 | 48, 62 |
| **And the reads are spread over the peers** | 28, 30, 45 | 104, 24, 27 | 22, 54, 109 |

With a fixed 2 s the limit lapsed on the slow disk, and the next burst followed. In the third row, a read that the limit had refused
asked the fastest holder, which was this node whenever no call was overdue. At real sizes and 0.02 of the lab's rate, that row's code had
10.8, 19.5 and 14.6 ms.

One phase of the last ten is above three times its healthy p99, at 3.7. Its p99 was 135 and 156 ms in the two seconds after the limit
began, and 22 to 49 ms in the others. Probation starts only once a call has been late, so the requests of the first hedge delay, up to
100 ms or a hundredth of the phase, still wait for it. Releasing all waiting requests once four are overdue was not tried.

In the 3 s after the disk is healed, its backlog of writes and its catch-up saturate that VM's shared CPUs. The p99 of those 10 s was
59 to 279 ms, and in the worst run the other nodes were as slow. A trace put the time in the rounds, not in the disk.

All reads in place of the disk also went to the one fastest peer: every one in a test, and 1.9 GB/s in the lab. They now go in turn to
the holders within twice its latency. No link was a limit in these runs, so the gain was not timed.

# A key that is overwritten 1,800 times a second

A read that must fetch its body from a peer races the next overwrite, and 1.2% lost eight times in a row. More attempts or a
longer memory of replaced versions would only lower that share. After two losses the read now fetches the newest record together
with its body and commits it, as it would an uncommitted winner, so no race remains. `TestReadsOfABusyKeyOutrunItsOverwrites`
fails without that. Its first two versions passed: a divided round already ends in a write-back that keeps the body, so the
fault needs a majority that agrees without the local disk.

A holder that had stalled could also hold such a read for 10 s after all others had answered "gone". It now gets four hedge delays.
