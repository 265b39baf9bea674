# Reads beside a slow or hung local disk

## Problem

A GET looked its key up and read its body on the request's goroutine. With the serving node's disk limited to 20
operations/s and cold caches, 60% of its GETs timed out beside six healthy peers, and a node with a hung disk stayed ready
without serving. A system call cannot be interrupted, so a request that has entered the disk is lost.

## Options

| Option | Assessment |
|---|---|
| Every local read on another goroutine, with a timer | Not built. Each GET would pay a hand-off and usually a thread wake-up. |
| Read inline until a watchdog finds the disk slow | Not built. The requests that reveal the hang never return. |
| Read the body during the quorum round | Not built. The range, the conditions and the memory reservation are known only after the round, and a cached 4 KiB read takes 2% of a GET's CPU. It could hide up to one round trip of a cold read, and that was not measured. |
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
  finishes them, so about 20 requests a second pay the hedge delay, and a hung one admits none.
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

# A key that is overwritten 1,800 times a second

A read that must fetch its body from a peer races the next overwrite, and 1.2% lost eight times in a row. More attempts or a
longer memory of replaced versions would only lower that share. After two losses the read now fetches the newest record together
with its body and commits it, as it would an uncommitted winner, so no race remains. `TestReadsOfABusyKeyOutrunItsOverwrites`
fails without that. Its first two versions passed: a divided round already ends in a write-back that keeps the body, so the
fault needs a majority that agrees without the local disk.

A holder that had stalled could also hold such a read for 10 s after all others had answered "gone". It now gets four hedge delays.
