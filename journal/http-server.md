# The HTTP server: fasthttp or net/http

[HTTP/2](http2.md) and [a new admission design](admission.md) came later, and replace what this entry says about them.

## Problem

A quorum GET should cost at most three times the CPU of a bare HTTP handler (T1), so the HTTP library is a large part
of the budget. But an S3 server also streams 5 GiB bodies, must not normalize paths, and must refuse an upload before
its body is sent. `net/http` does all that by default, and fasthttp does not.

The S3 code sees only the `exchange` type, so both servers could be built under the same operations and tests:

| Option | Commit | Code that uses the library |
|---|---|---|
| `net/http` | `b6b26e7`, first added in `67f052c` | `transport.go`, 112 lines |
| fasthttp | `0be99d9` | `transport.go` and `call.go`, 334 lines |

## Measurements

Both binaries were built from one tree and run alternately, three times each, with `plenum bench --mix get
--server-pids ...`. The machine was a 32-vCPU EPYC VM that other builds and tests kept at a load average of 60 to 145.
Rates and latencies therefore follow the other work more than the server, and only CPU per request is repeatable.

Seven nodes, closed loop; CPU is summed over all nodes:

| Case | Server | CPU per GET, µs | GET/s | p99, ms |
|---|---|---|---|---|
| 4 KiB, 512 connections | `net/http` | 192, 190, 172 | 33,600, 51,300, 71,900 | 37, 27, 18 |
| | fasthttp | 138, 135, 137 | 36,700, 76,100, 62,200 | 35, 18, 22 |
| 256 KiB, 256 connections | `net/http` | 346, 346, 332 | 14,700, 22,100, 40,000 | 42, 29, 18 |
| | fasthttp | 274, 304, 294 | 24,200, 38,200, 24,100 | 25, 17, 25 |

An earlier series, on older quorum code, gave 251, 216, 224 against 192, 176, 197 µs at 4 KiB, and 399, 368, 391 against
351, 352, 378 µs at 256 KiB. In an open loop of 40,000 GET/s over 9,000 connections, p99 was 557, 16 and 217 ms against
35, 14 and 14 ms; in the earlier series both servers had runs above one second. That comparison decides nothing.

One node with `GOMAXPROCS=4`, which leaves out the peers; the floor is `plenum bench floor`:

| CPU per GET, µs | `net/http` | fasthttp | Floor |
|---|---|---|---|
| 4 KiB | 87, 78, 96 | 61, 57, 70 | 19, 23, 25 |
| 256 KiB | 154, 204, 167 | 201, 175, 182 | 115, 93, 116 |

With 9,000 idle connections on one node, anonymous memory grew by 348 MiB with `net/http` and 266 MiB with fasthttp.

## Decision

fasthttp. It saves 18 to 28% of the CPU of a 4 KiB GET, depending on the series. At 256 KiB it saves 7 to 15% on seven
nodes and nothing measurable on one, where the kernel's copies dominate: `writev` is 43% of the profile and `pread` 12%.

What it costs:

- **No HTTP/2.** The S3 SDKs and tools work over HTTP/1.1. A browser opens six connections to a host instead of
  multiplexing, unless a load balancer in front speaks HTTP/2.
- **Three times the transport code**, because each of these needed handling and a test:

| fasthttp behavior | Handling |
|---|---|
| It decides on `100 Continue` before the handler runs. | The operation starts in a goroutine; its first read of the body, which follows authorization, releases the 100. |
| It writes `100 Continue` under the write deadline of the previous response, so that fails on a connection that was idle. | A new deadline is set first. |
| It writes the response after the handler returns, and has no completion callback. | The call is a request user value, whose `Close` fasthttp runs on every path. That releases buffers and budgets. |
| One deadline covers a whole body. | Deadlines advance per 64 KiB received and per chunk sent. |
| It closes a connection with unread input at once, and the reset can destroy the error response. | The server half-closes and discards input for up to 2 s. |
| It holds a response back while part of a pipelined request is in its buffer. | `ReduceMemoryUsage`, which flushes every response. It was added after the measurements above. |
| `EMFILE` from `accept` ends `Serve`. | A listener wrapper retries. |
| A panic ends the process. | `runRequest` recovers and answers 500. |
| Its own response at the connection limit has no CORS headers. | Plenum answers `SlowDown` itself, and fasthttp's limit is twice as high. |
| Request fields alias reused buffers. | The request line and headers are copied into one string: one allocation, and no aliasing rule anywhere else. |
| It reads the first byte of a body before it calls the handler. | Not handled: a client that sends headers and then nothing is closed after the header timeout, without an S3 error. |

## What failed

- **One budget for all tile downloads.** With 3,000 stalled readers of a 7 MiB tile on one node, a 256 KiB GET got
  `SlowDown` after 250 ms. Bodies of more than one chunk now have their own class, and the same GET takes 7 ms. With 3,000
  stalled readers or writers of 7 MiB tiles or of scans, the node's anonymous memory stayed under 1 GiB.
- **Classes and a timeout alone.** 192 stalled readers of 1 MiB bodies still filled their class for 20 s, and four stalled
  4 MiB XML uploads filled that of listings. More classes only move the boundary, and a 1 s timeout for everyone would
  cut off slow links on an idle node. So the short timeout applies only while a request waits for that budget
  (`stall.go`). The cost is one timer per transfer that holds a budget, and none for a GET of up to 32 KiB. Healthy
  requests of that class can still get `SlowDown` for about a second after the last client stalls: with 400 stalled
  connections of 8 pipelined GETs each on a `plenum dev` node, a healthy reader had 6 refusals in the first 2 s and none
  in the next 6 s. Not built: dropping the buffer and
  reading it again later, which needs a write that can time out and resume, and TLS has none.
- **A second budget in the catalog**, for the bodies of PUTs. It had its own timeout and its own defense against declared
  sizes that never arrive, and neither budget followed `memory_limit`. A PUT or copy now reserves its size in its class.
- **A faster timestamp parser.** `time.Parse` was a fifth of authentication in a profile. Rewriting the timestamp to use
  the RFC 3339 fast path gave 1,232 to 1,827 ns per verification against 1,298 to 1,829 ns. Reverted.
- **The estimate of 2 µs for the whole S3 layer.** Parsing and verifying a signature takes 1.3 to 1.8 µs and no allocation
  in `BenchmarkVerify`. In the profile of a node on the oversubscribed machine it takes about 5 µs, and the layer as a
  whole about 15 µs, spread over many small functions. Cache misses are the likely cause; that was not measured.
- **Refusing requests is not cheap.** One node that served 32,700 GET/s to 512 closed-loop connections served 19,800 to
  9,000 connections that retried at once, and refused 41% of their requests. A refusal still pays for the read, the
  signature and the write. So a request waits briefly for its budget, which slows the client through its connection,
  and the limit on reads is well above the lab's 1,300 connections per node.

## Not tried

- `sendfile`: every byte must pass its checksum in user space before it leaves the node (I6).
