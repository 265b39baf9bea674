# Admission: slow clients and overload

## Problem

Seven classes had fixed shares of the request memory, and a transfer held its reservation for as long as its client took. So 80 slow
uploads refused every PUT, and 64 slow downloads every scan. Aborting stalled transfers on demand did not help, because these
clients were not stalled.

## Design

**Who decides how long memory is held?** While the node does, a request is in a class that queues. While the client does, it is in
a *paced* class if that has room, and otherwise it continues with 96 KiB. Nothing is ever revoked, so the stall monitor is gone.

- A download decides once, after 20 ms. Without room it frees its chunk, and reads the object again in pieces of 64 KiB.
- An upload decides before each segment, which is a whole tile or 1 MiB of a blob. Without room, the segment goes through a spool
  file and reserves its memory when it is complete. A listing's response is spooled likewise.

**No fixed shares.** A class may hold a multiple of the memory that is still free, as in a switch's shared buffer. A class alone gets up to
half of the budget, and all together never fill it.

**The fast path has no timer.** fasthttp's vectored write cannot be resumed, so the socket holds back its headers, and the sender writes
them with the chunk under a 20 ms deadline. A TLS write cannot be resumed at all, so there the sender copies pieces of 32 KiB, and a timer
frees the chunk meanwhile.

Rejected without a trial:

| Option | Why not |
|---|---|
| Always free the chunk of a slow client | It reads most bytes twice, and a tile that is overwritten meanwhile breaks off. Both now happen only in a crowd. |
| Charge an upload for each byte that arrives | 200 uploads of 8 MiB that start together still hold 1.6 GB at their end. |
| Store a slow upload as a blob | The client's speed would decide an object's layout forever. |

## Measurements

One node with default settings, on a 32-vCPU virtual machine at a load average of 75 to 120, so latencies mean little. At once: 1,500 viewers
of 8 MB tiles at 1.5 MB/s, 200 scan downloads at 3 MB/s, 200 uploads of 8 MB at 0.4 MB/s, and 300 ordinary requests/s. One run each:

| Version | Refused or cut: viewers, scans, uploads, others | Peak memory | TCP memory of the host |
|---|---|--:|--:|
| Fixed classes | 17,181, 272, 482, 132 | 1.1 GiB | 1.3 GiB |
| Paced classes, decision after 100 ms | 218, 0, 0, 23 | 1.6 GiB | 4.2 GiB |
| After 20 ms, and `TCP_NOTSENT_LOWAT` of 512 KiB | 0, 0, 0, 0 | 1.5 GiB | 1.0 GiB |
| The same over HTTP/2 | 0, 0, 0, 0 | 2.0 GiB | 0.2 GiB |

The first guess of 100 ms failed when all viewers started together: each first filled 4 MiB of socket buffer, and the queue behind them
timed out. The two remedies were not measured separately.

**Steady downloads were cut off** because the kernel wakes a blocked writer only when a third of its buffer is free, and one deadline
covered a whole chunk, or a whole body from a peer. Progress is now the kernel's count of acknowledged bytes.

## Overload

At twice the highest rate, requests waited for the CPU, where no budget counts them. Three nodes on two cores, 9,000 connections,
`scripts/bench/overload.sh`; single runs, and the highest rate varied by tens of percent with the machine's other work:

| Reads | Policy | Served, of the highest rate | p99 of successes | The rest |
|---|---|--:|--:|---|
| 4 KiB mix | None | 0.96 | 6.3 s | Timed out in the generator |
| | Limit, refuse at once | 0.25 | 3.7 s | `SlowDown` |
| | Limit, delay refusals | 0.59 | 5.5 s | Mostly timed out |
| Lab sizes | None | 1.08 | 7.3 s | Timed out, and 973 `ServiceUnavailable` |
| | Limit, refuse at once | 0.74 | 0.54 s | `SlowDown` |
| | Limit, delay refusals | 1.50 (noise in the baseline) | 0.40 s | `SlowDown` |

A refusal before the signature check still costs about 58 µs against 130 for a small read. Serving 80% while refusing the other 120%
needs a ratio of one to six, so for small reads no policy does both. The node therefore sheds only reads with a mean of 128 KiB or more, and
only when every read has been slow for a second while goroutines wait for the CPU. A stall or a burst must never fail a GET.

The final policy, at lab sizes, in four runs: 0.79, 0.99, 0.71 and 0.72 of the highest rate served, all others answered with `SlowDown`, no
timeout, at most 710 MiB. The p99 was 2.5, 0.7, 3.7 and 3.4 s, including the wait for one of the generator's connections. So the goal of 80% with prompt
refusals is borderline on this machine. 63% of the profile is system calls, and the whole S3 layer 15%.
