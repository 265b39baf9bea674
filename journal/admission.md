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

### What slow clients cost the others

`scripts/bench/slow_clients.sh` on an 8-vCPU virtual machine with up to 15% steal: three nodes on four CPUs, 500 viewers, 66 scan
downloads and 66 uploads (0.85 GB/s), four rounds. GET p99 of the other clients, as the median ratio to the healthy window:

| Server | Healthy p99 | Control | With slow clients |
|---|--:|--:|--:|
| Plenum, 700 viewers of equal tiles | 11 ms | 0.77 | 7.2, and 0.1% of the others' requests refused |
| Plenum | 7.9 ms | 0.86 | 2.8 |
| Plenum, `TCP_NOTSENT_LOWAT` of 128 KiB for shorter writes | 5.2 ms | 0.89 | 4.3 |
| Bare handler for all clients (`SERVER=floor`), 700 equal viewers; 500 | 3.6; 2.2 ms | 1.00; 0.97 | 2.4; 2.8 |

The bare handler misses the goal of 1.25 by as much. The first row was partly the script's fault: with equal sizes and link rates all
viewers sent each request at the same moment, on CPUs that were 90% busy. The node's profile there: socket writes 27%, reading and
checking bodies 18%, and 1.3 core-seconds per GB in all. In the second row the mean wait of a ready socket stayed within 2 ms after the start, so the
delay is between processes and not in Go's run queue. A limit on concurrent bulk senders within the node was therefore not built.

## Overload, first design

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
needs a ratio of one to six, so for small reads no policy does both. That design therefore shed only reads with a mean of 128 KiB or more, and
only when every read has been slow for a second while goroutines wait for the CPU. A stall or a burst must never fail a GET.

That policy, at lab sizes, in four runs: 0.79, 0.99, 0.71 and 0.72 of the highest rate served, all others answered with `SlowDown`, no
timeout, at most 710 MiB. The p99 was 2.5, 0.7, 3.7 and 3.4 s, including the wait for one of the generator's connections. So the goal of 80% with prompt
refusals is borderline on this machine. 63% of the profile is system calls, and the whole S3 layer 15%.

## Overload, second design (commit 342780c)

The first design shed no writes and no small reads. With seven nodes on two CPUs and twice the rate of 4 KiB PUTs it served 2%: every write
waited until it timed out. It also missed the queue of a node without peers, since Go leaves ready sockets in epoll while it has other work.
The node now measures that wait with a pipe, and counts the requests that hold memory of their class, which leaves out slow clients.

**What a refusal costs.** Seven nodes on three vCPUs, CPU of all nodes for each request:

| Request | µs |
|---|--:|
| 4 KiB GET | 87 to 105 |
| Refusal before the signature check | 46, 48 |
| A prototype below the HTTP server: one `read`, one `write` of a constant | 25, 25 |
| 404 from the bare handler | 28 |

Even the prototype would serve only 63% if it refused all of the excess. It was dropped, and the node instead serves what it cannot afford
to refuse. A request that has been sent is answered promptly, and a client that ignores `SlowDown` queues on its own side.

| Bound on the refusals' CPU | Result |
|---|---|
| Serve 86% of the rate measured in the second before shedding | 0.48 to 0.65 of 4 KiB GETs or PUTs served. That second has the heap growth for 9,000 connections, so the estimate was far too low. |
| Each served request earns credit for refusals, by its size | Reads 0.85 to 1.36. Small writes 0.07: once they time out they earn nothing, and all are admitted. |
| The same, and writes also earn credit with time | Kept |

Wrong guesses on the way: a cap of 1,024 refusals on the credit lost so much between bursts that the queue never drained; a target
length that was fixed at the onset stayed too short; and a batch of slow writes looked like a stall, whose backlog is spared, so that
shedding never began. The first runs also measured the virtual machine, which maps untouched memory at 250 MB/s.

A shed queue of 32 writes served only 0.28 to 0.53 of the tile PUTs and 0.40 of the mix, so the least is 96. Less credit for small writes (three
refusals for four served) gave 0.68, 0.72 and 0.69 against 0.86, 0.77 and 0.71: the longer queue cost more than the refusals saved.

`scripts/bench/overload.sh` on an 8-vCPU virtual machine with up to 15% steal. These are all runs with touched memory and the kept credit, and for real
sizes with the kept queue length. Peak memory was at most 960 MiB.

| Case | Nodes, CPUs | Served, of the highest rate | p99 of a client with free connections (s) |
|---|---|---|---|
| 4 KiB GET | 7, 3 | 0.98, 0.87 | 0.6, 0.7 |
| 4 KiB mix | 7, 3 | 1.54, 1.18 | 0.9, 1.3 |
| 4 KiB PUT | 7, 3 | 0.71, 0.86, 0.77, 0.71, 1.01, 0.89 | 0.7 to 1.3 |
| Real sizes, GET | 7, 3 | 1.05 | 0.6 |
| Real sizes, PUT | 3, 2 | 0.62, 0.89 | 2.1, 1.9 |
| Real sizes, mix | 3, 2 | 0.85 | 3.8 |
| Real sizes, PUT | 7, 2 | 0.51, 0.21 | Timeouts |
| Real sizes, mix | 7, 2 | 0.60, 0.75 | 4.4; timeouts |

The same closed loop, repeated after the overload, gave 0.72 to 1.44 of its first rate, so single rows decide little. In the run of
0.89 with three nodes, the connections' goroutines went from 9% to 20% of the CPU, and 7% was discarding refused bodies. In the last two rows a node
writes 30 tiles a second, so 96 of them take most of the generator's timeout of 5 s. A shorter queue lost rate there, and no length met both goals.

## Overload, present design

The shedder refused half of the PUTs of 3,000 closed-loop writers whose median wait was 34 ms. At eight times the highest rate of real
tiles it ran out of credit, admitted everything, and served a tenth. Both have one cause: a refusal was immediate, so it needed a
prediction of the wait, and its cost needed a bound of its own.

Now a request waits for a window, and is refused when it has really waited for a second. A waiting goroutine costs no CPU, and a
connection gets at most one refusal a second. The credit, the poll probe, the sampling goroutine and the grace after a stall are gone.

The window is 8 MiB plus an exponentially decaying sum of completed work. By Little's law the work in progress then takes about half a
second, whichever resource is the bottleneck. A fixed window was rejected without a trial: the 64 MiB that a fast node needs take six
seconds at 30 tiles a second. So was serving the newest request first, which starves some clients of a closed loop whose mean wait is short.

The price: a stall of the whole majority for more than a second now refuses the requests beyond the window, and so does a latency
above half a second that more concurrency would not have raised.

### Ten times the highest rate of tile PUTs

All runs below: `scripts/bench/overload.sh` on 8-vCPU EPYC virtual machines, seven nodes on three vCPUs, memory-backed disks. The closed
loop's rate varied from 280 to 880 PUT/s between runs, so a single share decides nothing.

**The first runs measured the virtual machine.** They served 0.03 and 0.15, with a third of the CPU in first touches of pages: the
machine returns free memory to its host, so touching it beforehand does not last. The script now starts a new cluster for each phase, and
the memory was kept mapped by a file that retained one page of each 512 KiB.

**What a refusal may cost.** A stored tile costs 4 to 8 ms of CPU on all nodes. Serving 0.8 while refusing 9.2 leaves 1/46 of that for
a refusal: 90 to 180 µs. The generator is not the limit (1.8 of its 5 vCPUs, pacer p99 below 1 ms). But the waiting bodies fill the
kernel's TCP memory (1.9 GB, mostly the generator's), which then drops packets of the peers too.

Commit ce27fdb has each variant behind a switch. Shares of the highest rate, all runs:

| Attempt | Served | Verdict |
|---|---|---|
| Unchanged | 0.12, 0.35, 0.44, 0.45, 0.50, 0.64, 0.67, 0.71, 0.74, 0.81 | |
| Close after 32 KiB of unread body, not 256; also without the linger; only without the linger | 0.57; 0.50; 0.40 | A new connection costs what the discard did |
| A fixed receive buffer of 64 KiB | 0.18, and failed requests | Admitted bodies arrive slowly too |
| A body may take 1 s, not 50 ms, before it leaves the window | 0.74, 0.64 | The timeouts of admitted PUTs remain |
| Eight times the host's TCP memory | 0.17, 0.53 | No drops, but more bytes are received |
| No polls of the client while it is queued | 0.37, 0.55, 0.59, 0.72, 0.76, 0.87 | Kept: 3% of the profile, and no code |
| That, and a window of 250 ms | 0.52, 0.56, 0.59, 0.59, 0.96, 1.05 | No clear gain |
| That, and a window of 125 ms | 0.29, 0.47, 0.55, 0.67, 0.87, 1.15 | The viewer's p99 fell by 10 to 60%, but a sync of 125 ms would limit the rate |
| 250 ms and 4 MiB, and a generator that leaves 16 KiB unsent in the kernel | 0.61, 0.66, 0.77, 0.79, 0.92, 1.01 | It moves work to the nodes' CPUs, and lowers the highest rate |
| That, and refusing at once behind a long queue | 0.71, 0.75, 0.78, 0.86, 0.97, 1.08 | `SlowDown` after 0.15 s, but no clear gain in rate. It needs a prediction, and a client without backoff would spin. |

The profile of the unchanged node has about a quarter of its samples in refusals, and no single cost: reading the header 6%, writing the
response 4%, closing 4%, the polls 3%, the queue and its timer 3%, discarding 2%, accepting 1%.

**A bare program misses it too.** `X_WORK=10 plenum bench floor` of that commit hashes each body ten times, which gives it the nodes' highest
rate, and refuses after a second. As seven processes on the same CPUs it served 0.43, 0.47, 0.53, 0.54, 0.63 and 0.67. As one process it served
0.78 to 0.92, so much of the cost is that of seven processes on three vCPUs.

### Writers yield to slow reads

The window of writes shrank only while reads were queued, and reads queue only once they take half a second. So at twice the highest rate
of the real-size mix, writers kept most of their rate while viewers were refused. Now it shrinks while the mean duration of reads, by
Little's law, exceeds 125 ms. A threshold of 62 ms, and a 32nd of the window under the old condition, were tried too:

| Writes yield | Viewer's p50 (ms) | Its p99 (s) | Its refusals |
|---|---|---|---|
| While reads are queued | 393, 573, 655, 688, 819, 885 | 1.2, 1.7, 2.5, 2.5, 2.8, 4.5 | 0, 0, 0, 1, 2, 16 |
| The same, to a 32nd | 705, 836, 918, 967, 1,081 | 2.2, 2.8, 2.8, 3.2, 3.4 | 0, 1, 1, 2, 9 |
| **Above 125 ms** | 352, 369, 418, 442, 475, 500 | 1.2, 1.2, 1.3, 1.5, 1.5, 2.1 | None |
| Above 62 ms | 303, 311, 328, 336, 418 | 0.9, 1.1, 1.2, 2.1, 3.3 | 0, 0, 0, 2, 12 |

The opposite case is reads that are slow without overload: `LOAD=90 PUT_PERCENT=10 JOB_COUNT=2 scripts/bench/cold.sh`, three runs with about
950 PUTs each. The GET p99 went from 1,475, 705 and 590 ms to 1,409, 442 and 393 ms, and refused PUTs from 1, 0 and 0 to 22, 0 and 1. That
price is accepted, since viewers come first. In the first run, which both versions made at once after the prefill, each failed over 200 GETs
([for lack of CPU](cold-benchmark.md#the-failed-gets-at-90-with-puts)).

A window of 100 ms for reads lowered a viewer's p99 under read overload from 1.1–2.5 s to 0.9–1.6 s. It was not kept: it would limit the
rate of cold reads, and refuse sooner after a stall. With 9,000 busy connections the mean wait is about a second under any policy.

### Limits behind the window

A full lane, disk queue or commit queue refused a write at once. Waiting inside each of them would have kept the bodies for a paused
member. The coordinator now asks again every 100 ms for up to a second, and stops when the write is decided, which covers all of them in one
place. The batcher's limit is gone, since each of its elements belongs to an admitted request.

The disks' queues keep their own refusal, at the same second. The window counts a read as 32 KiB before its size is known, so its
least 256 reads would take a disk of 30 MB/s three seconds, and cached reads would queue behind them.

## Results of f5f6095 beside 342780c

`scripts/bench/compare.sh OLD NEW scripts/bench/overload.sh results` with `SERVER_CPUS=0-2 GENERATOR_CPUS=3-7`: medians of three alternating runs,
with their range. Each version's share is of its own closed loop, in bytes. A share above 1 means that 9,000 connections batch better than
that loop's 900, or that cheap reads replaced writes. The excess of GETs and of small PUTs mostly waits for a connection and never reaches a node.

| Sizes, mix | Load | Served | 342780c | p99 to `SlowDown` (s) | Viewer's p99 (s) | 342780c | Viewer's refusals | 342780c |
|---|--:|---|---|---|---|---|--:|--:|
| 4 KiB, GET | 2 x | 1.04 (1.03–1.12) | 1.35 (1.05–1.44) | None | 0.6 (0.6–0.7) | 0.5 (0.5–0.6) | 0 | 358 |
| 4 KiB, GET | 10 x | 1.09 (1.05–1.32) | 1.19 (1.11–1.39) | None | 0.5 (0.5–0.7) | 0.6 (0.5–0.6) | 0 | 352 |
| 4 KiB, 10:1 | 2 x | 1.19 (1.18–1.24) | 1.56 (0.94–1.61) | 1.2 (1.1–1.3) | 0.5 (0.3–0.6) | 0.5 (0.4–0.5) | 0 | 333 |
| 4 KiB, 10:1 | 10 x | 1.26 (1.13–1.37) | 1.51 (0.99–1.90) | 1.3 (1.3–1.3) | 0.5 (0.4–0.5) | 0.4 (0.3–0.5) | 0 | 346 |
| 4 KiB, PUT | 2 x | 0.94 (0.92–1.01) | 0.81 (0.64–0.87) | None | 0.4 (0.3–0.4) | 0.2 (0.2–0.5) | 0 | 0 |
| 4 KiB, PUT | 10 x | 0.99 (0.88–1.31) | 0.87 (0.86–0.93) | None | 0.4 (0.3–0.4) | 0.6 (0.5–0.9) | 0 | 0 |
| Real, GET | 2 x | 1.24 (1.12–1.60) | 0.90 (0.84–0.98) | None | 2.3 (2.2–2.4) | 0.7 (0.7–1.3) | 0 | 761 |
| Real, GET | 10 x | 1.37 (1.30–1.51) | 1.01 (0.83–1.12) | None | 2.0 (2.0–2.2) | 1.6 (1.5–2.4) | 0 | 833 |
| Real, 10:1 | 2 x | 1.94 (1.79–1.99) | 0.67 (0.67–0.77) | 2.4 (1.7–2.5) | 2.1 (1.1–2.6) | 1.7 (1.4–1.8) | 0 | 856 |
| Real, 10:1 | 10 x | 3.57 (3.28–4.12) | 1.48 (1.18–1.56) | 2.0 (1.7–2.1) | 1.9 (1.8–2.0) | 2.8 (2.4–3.5) | 0 | 828 |
| Real, PUT | 2 x | 0.66 (0.65–0.99) | 0.75 (0.59–0.89) | 1.7 (1.6–1.8) | 1.2 (0.8–1.4) | 0.9 (0.9–1.1) | 0 | 0 |
| Real, PUT | 10 x | 0.47 (0.46–0.64) | 0.01 (0.00–0.01) | 1.7 (1.6–1.9) | 0.5 (0.4–0.9) | 2.7 (2.6–4.2) | 0 | 0 |

The real-size PUTs at 2 x again measured the virtual machine. In the last run, the one whose CPU samples were read, user time fell to a
tenth of the CPUs after ten seconds, as in the first runs once 15 GB were stored. With `WARMUP_SECONDS=3 RUN_SECONDS=5`, on three machines:

| Load | Runs | Served | 342780c |
|--:|--:|---|---|
| 2 x | 9 | 0.87 (0.75–1.03), with one timeout in all | 0.86 (0.43–1.19) |
| 10 x | 3 | 0.61 (0.56–0.65) | 0.11 (0.11–0.16) |

So only real-size PUTs at 10 x miss 0.8. The seven bare processes served 0.53, 0.72 and 0.59 in turn with the table's runs. A further run under
a profiler served 0.26. Two things are worse than in 342780c: `SlowDown` takes a second instead of 0.01 to 0.3, by design, and at twice
the highest rate of real-size GETs a viewer waits for up to 2.4 s, where 342780c refused over half of its requests sooner.

**3,000 closed-loop writers** of 16 bytes on two of seven nodes (`LOAD_FACTORS=0 CASES=16:put`, five vCPUs): no refusal, and 26,150 to 26,760 PUT/s.
342780c refused 51% and served 19,770 to 21,260.

**Slow clients and the proxy** ran at the full lab load on a 32-vCPU machine, 18 of them for the nodes. The host withheld 1 to 8% of the CPU
time in this version's runs, and 5 to 19% in those of 342780c.

| `scripts/bench/slow_clients.sh`, `PHASE_SECONDS=8` | f5f6095 | 342780c |
|---|---|---|
| Refusals | 0, 0, 0 | 536, 102, 239 |
| Latest first byte (ms) | 717, 746, 781 | 537, 388, 368 |
| Peak memory (MiB), with a limit of 3,072 | 2,271, 2,261, 2,197 | 1,961, 2,014, 1,962 |

| `SCALE=1 PROXY_COUNT=4 scripts/failover.sh`: slowest GET (ms) | f5f6095 | 342780c |
|---|---|---|
| Healthy, with new proxies | 646, 872, 327 | 6,506, 572, 259 |
| Rolling restart | 166, 131, 375 | 16,361, 33, 415 |
| Kill | 134, 91, 92 | 2,242, 49, 2,060 |
| Pause | 677, 614, 625 | 3,014, 887, 1,137 |

No read failed. A kill broke 9 to 11 writes in flight, which the proxy must not repeat. The proxies need 7 of their 9 vCPUs, so the
slow runs of 342780c, except in the pause, are probably those of the host. An earlier series of a3bc70e had two runs of slow clients without
a refusal. In its third, the host withheld over a third of the CPU time: 142 writes were refused, and first bytes took up to 2.7 s.

The pause depends on the proxy's balancing. Round robin gives a frozen node a seventh of the requests until its checks fail, and their
retries queue in the proxy. Slowest GET in three alternating runs: round robin 1,184, 1,028 and 1,043 ms; `leastconn` 640, 609 and 622;
the shipped hashing with bounded loads 667, 612 and 609.

## A shorter wait under an overload of tile GETs

A read leaves its window before its body is sent, and sending is most of a cached tile's work. So new requests and refusals wait
for the CPU behind that work. None of these attempts was kept.

With three nodes on one vCPU of a busy machine, a viewer's p99 was 2.3 to 3.4 s in five runs. Keeping a read in its window until it is sent or yields
gave 3.2 s, and a window of 62 ms gave 2.4 s, each in one run that served half of the highest rate. Together they gave 1.8 to 2.2 s, so the rows below have both.
They are from `overload.sh` with `WARMUP_SECONDS=4 RUN_SECONDS=6`, four clusters at once on 32 otherwise idle vCPUs, three for the nodes of each.

| Window of reads | Tile GETs at 2 x: viewer's p99, s | 4 KiB GETs: served | 10:1 at 2 x: viewer's p99, s | Its refusals, of about 320 |
|---|---|---|---|---|
| Unchanged | 1.6, 1.6, 2.2; 1.7, 1.7, 1.8 | 0.94 to 1.08 | 1.9 to 2.7 | None in six runs |
| 62 ms (d523f7b) | 1.3, 1.2, 1.1 | 0.94, 0.82, 0.85 | 2.2, 1.8, 1.8 | 23, 5, 3 |
| 125 ms (1da6f55) | 1.3, 1.1, 1.3 | 1.04, 1.14, 1.02 | 1.9, 2.2, 1.7 | 15, 24, 1 |
| Unchanged, on a busier host | | | 2.8, 2.3, 2.9, 2.6 | 3, 0, 3, 3 |
| Beside it: 125 ms, but 500 while writes are queued (29dbe6c) | | | 2.7, 3.0, 3.4, 3.3 | 1, 0, 4, 9 |

The long window is what lets reads displace writes. A short one gains half a second if nobody writes, and otherwise refuses viewers
while it serves writers. The median wait of 0.7 s is the same in all variants: 9,000 connections divided by 12,500 GET/s.

## Reads at ten times the highest rate beside writes

The target: no write at the lab's share is refused, and a read is served or refused within 2 s of its arrival, also through a gateway. **This attempt missed it, and was removed.** Commits ff10431 to 7f9394c have it. [The next one](overload.md) was kept.

| Part | In the simulation of `window_test.go` |
|---|---|
| The window of reads shrinks with the time that its first waiter has left, down to 16 reads or twice the unloaded latency | `TestOverloadedReadEndsAfterOneSecond` passed, at 2 x and 10 x. A stall of 0.9 s refused nothing. |
| The unloaded latency is a running mean of the reads that began in an almost empty window | As a slow moving average from zero, it served half of the reads with a latency of 100 ms. |
| Writes keep their window while at most one arrives for eight reads, and one is served for four | No write refused, against 126 without it |
| A read stays in its window while it is sent; its timeout counts from the kernel's receive time and the gateway's | The timeout was tested alone. |
| The gateway has such a window, which a read leaves when it waits for its node | Not simulated |

With real processes it failed. These are single runs of `CASES=lab:get LOAD_FACTORS=10 WRITE_SHARE=0.091 FRONT_ENDS="direct gateway" overload.sh`, on a machine with a load average above 100, and **without a control**:
the one comparison on an idle machine exceeded its time limit.

| Version, cores of all servers | Path | Reads served per second | Viewer's slowest read, s | Refused writes |
|---|---|--:|--:|--:|
| 6058049, 3 | Direct | 3,300, where the 10:1 mix serves 2,800 | 2.5 | 11 of 1,427 |
| | Gateway | 2,100 | 6.0, with timeouts | 0 |
| 7f9394c, 2 | Direct | 970, where the mix serves 1,900 | 3.8 | 19 |
| | Gateway | 1,600 at first, and then **0** | 6.5, with timeouts | 0 |

What that shows, or suggests:

- **The writes alone need about 80% of the CPUs** at their share of the highest mix: 3,070 requests a second of the mix take as much as 14,800 GETs. Refusing 9,000 connections once a second competes for the remainder.
- **A small window is unsafe where the CPUs are shared with work that it does not limit.** Probably the few admitted reads waited behind writes and refusals at each step, so that offering more served less. The simulation has
  neither a cost of refusals nor a run queue, and so could not show it.
- **A read leaves its window after 20 ms of sending,** and under load the large tiles, which have most of the bytes, probably all do. 7f9394c keeps them while the client's socket has room.
- **A limit of 1.1 s conflicts with bursts.** `TestBurstFailsNoReadBehindTheGatewayWithNodeTLS` allows no refusal while reads wait for seconds, and failed in one of two runs; its cause was not captured.
  A queue timeout near 1.7 s from the arrival would fit the 2 s, spare such bursts and refuse 40% less often. It is untried, and contradicts the tests of a refusal at 1 s.
