# The load generator

## Problem

Every figure about Plenum passes through one client. It must offer 44,000 requests/s over 9,000 connections without
hiding stalls, saturate seven nodes from a dozen cores, and notice any wrong answer among 180 million objects that it
did not write itself.

All numbers are from a 32-vCPU EPYC virtual machine shared with compilers and tests (load average 5 to 25), with the
generator on 12 CPUs and `plenum bench floor` on 16 others. Tail latencies there vary several-fold between runs.

## Verifying without storing

**Bodies.** Each 4 KiB block is the XOR of two windows into two 68 KiB random tables, chosen by a hash of seed, index,
generation and block number. Generating and comparing runs at 20 GB/s per core (`BenchmarkMatchesAt`), from any offset,
and 1 MiB does not shrink under flate. Rejected without measuring: a single window into one table, which has too few
distinct blocks to tell millions of 16-byte bodies apart, and AES-CTR, whose Go API allocates a stream per body.

**Where the generation lives.** The first plan put it in the body's first 8 bytes. A HEAD and most ranges never see those
bytes, and a rerun cannot guess what an earlier run wrote. It went into user metadata instead: every read names its
generation before the first body byte, so comparison streams, and a body under another version's metadata is caught too.
Generation 0 has no metadata, so seeded and new objects are plain. Listings carry no metadata, so their ETags are not
checked.

**Stale reads.** Concurrent overwrites of one key have no order that a client can know, so each key has one owner and one
overwrite in flight. "Never older than the last acknowledged" is still too strict: a PUT that timed out on a paused node
can be applied after later ones. Unacknowledged generations therefore stay permitted. Prefilled keys are never deleted,
which makes every 404 wrong in every run; deletes consume keys that the run created.

**ETags.** MD5 at 0.65 GB/s would cost 400 µs per 256 KiB GET, four times the rest of the request. A direct-mapped table
of 2^20 verified (body, ETag) fingerprints limits it to the first sight of a body. Uniform reads of millions of large
objects miss that table; `--skip-etags` is for them.

28 pairs of a planted server bug and an operation are in `verify_test.go`, each at two body sizes. Garage 2.2.0, MinIO
2025-01-20 and SeaweedFS 4.18 passed a one-second run of each suite case without a false alarm; only MinIO accepted
the policy for the anonymous case.

## Pacing

In an idle process Go's timers fire up to 1 ms late, because the runtime's epoll timeout is in milliseconds. Spinning
would take a core from a machine shared with the servers. GET latency against the floor, p50 in ms, three alternating 2 s
runs:

| Pacer sleeps on | 1,000 requests/s | Lab load |
|---|---|---|
| `time.Sleep` | 1.02, 0.86, 0.83 | 1.41, 0.53, 0.43 |
| timerfd, through the runtime's poller | 0.47, 0.46, 0.37 | 0.74, 1.38, 0.54 |
| both, whichever is first (kept) | 0.88, 0.39, 0.44 | 1.12, 0.53, 0.53 |

Wrong guess: that a timerfd is better everywhere. In an earlier series the median pacer delay at 1,000/s fell from 0.39
to 0.48 ms with `time.Sleep` to 0.10 to 0.11 ms, but at lab load it rose from 0.04 ms to 0.10 to 0.15 ms, and the timerfd
had the worse p99 in all three pairs (5.0, 4.1, 7.9 against 4.1, 3.3, 3.6 ms). The likely cause is that a busy runtime
checks timers at every scheduling step and descriptors only when it runs out of work. The pacer now reads the timerfd
under a read deadline. At lab load that is not distinguishable from `time.Sleep` in this noise, and costs about 10 µs
more CPU per request; at low rates it keeps the timerfd's gain. Each report prints the pacer's delay, so a starved
generator is visible.

## Cost per request

One goroutine per connection, one write per request, fasthttp's response header parser, and no allocation for a read or a
PUT. The aim was a few microseconds of user CPU. It is missed:

| Generator CPUs | 4 KiB GET/s | User µs | System µs |
|--:|--:|--:|--:|
| 1, with 8 connections and 100 keys | 54,000 | 6.4 | 14.9 |
| 1 | 38,000 | 10.3 | 15.9 |
| 4 | 144,000 | 11.4 | 14.3 |
| 12 | 285,000 to 458,000, depending on other work | 10.5 to 12.5 | 13.7 to 16.0 |

The profile is flat: 57% kernel, and no user function above 2%; SHA-256 for the signature is 1.4%. Cost hardly depends on
the CPU count, so it is not lock contention. The first row suggests that about 4 µs is cache misses on per-connection
state and per-key tables. Moving the signing buffers from each connection into a pool changed user time from 12.4, 11.1,
11.4 to 12.4, 11.2, 10.5 µs: within noise, kept because connections get smaller. An epoll loop per core would save a
failed `read` and a goroutine switch per request, but TLS and multi-request operations would need state machines. It was
not built: the generator already costs what the bare handler costs (27 µs), and several generators can share a run.

An open loop at 400,000/s over 9,000 connections reached only 378,000/s on 12 CPUs, with 11 ms of pacer delay. Near that
rate, use two generators.

## Counting

Latency belongs to the second in which a request was scheduled, throughput to the second in which it ended. Otherwise an
overloaded server that drains its backlog after the run would show the offered rate. Timeouts stay in the quantiles;
refusals do not, or a server could improve its p99 by failing. Results keep one sparse histogram per second, endpoint and
operation (37 KB of JSON per second for the lab mix on seven endpoints at 11,000 requests/s), so "on the other nodes" and per-phase figures are selections made afterwards,
and merging generators is exact.

With 28 connections Garage answered 4 KiB GETs in 45 ms and HEADs in 1 ms, which looks like Nagle's algorithm meeting
delayed acknowledgements. A closed loop with few connections would understate such a server many times over, so the
default is 512.

## Real tile sizes

At 10 GETs per PUT the generator cost 0.58 to 0.59 core-seconds per GB against the bare handler, so 12 GB/s needed 7 of its
8 cores. MD5 was 27% of the profile, the socket's copy 15%, and computing and comparing the bodies 19%. Reusing bodies would
avoid the MD5, but lets a deduplicating store skip its writes. The MD5s of large bodies are now computed after the
measurement instead: 0.43 to 0.47, in three alternating runs on an 8-vCPU virtual machine. It also keeps the 12 ms that an
8 MB tile takes to hash away from the connection's next request.

HTTP/2 uses the standard library's client, and costs what that costs. A slow link also shrinks its socket buffers, or the kernel
would take a whole tile from the server at once. The round trip is a delay in the generator, since `netem` needs root and a
kernel module that the test machines lacked.
