# Peer transport: own framing over TLS

## Problem

Every GET waits for a batched query to three peers, thousands of rounds per second, while the same peers receive
8 MiB tiles and repair traffic. A paused peer must not block a caller or pin unbounded memory, and must be declared
down soon enough for a 503 within 2 s. The choice was between a library RPC and own framing.

## Method

Client and server ran as two processes on loopback, `GOMAXPROCS=4` each, on a 32-vCPU EPYC VM that other jobs kept at a
load average of 17 to 28. Variants ran alternately, three times for 0.6 s each, closed loop; all three runs are shown.
CPU is the sum of both processes. All RPC variants carried the same `wire` encoding over TLS 1.3 to a stub replica. gRPC
(v1.85.0) had a pass-through codec, 16 MiB windows and stream workers; both libraries paid one copy to join the buffers
of a large request. The harness was a scratch module with a switch per variant and is not in the tree.
`go test -bench . ./internal/peer` has the in-process equivalents. The noise is up to 3x between runs, so only
differences that hold in most runs mean anything.

## Query: 8 keys, 500 bytes

| One caller | CPU µs | p50 µs |
|---|---|---|
| Raw TCP ping-pong (floor) | 413, 160, 246 | 314, 111, 195 |
| Raw TLS ping-pong | 315, 131, 224 | 270, 88, 127 |
| **Chosen: direct write, query on the reading goroutine** | 632, 212, 314 | 516, 120, 184 |
| Without the direct write | 674, 412, 388 | 469, 226, 213 |
| With a goroutine per query | 688, 365, 396 | 499, 203, 232 |
| With neither optimization | 635, 447, 530 | 469, 275, 332 |
| Chosen, and the caller reads its own reply | 468, 278, 307 | 352, 159, 217 |
| net/rpc | 730, 439, 560 | 551, 284, 395 |
| gRPC | 1071, 669, 548 | 787, 438, 353 |

The quietest pass, made earlier, gave a similar order. CPU µs and p50 µs: TCP 154 and 108, chosen 248 and 140, without the
direct write 287 and 156, goroutine per query 329 and 185, neither 362 and 213, caller reads 214 and 126, net/rpc 331
and 198, gRPC 590 and 362. So the transport costs 1.3 to 1.6 times the floor's CPU, and each optimization alone saves
roughly 15 to 25%.

| 32 callers | CPU µs | Reads and writes per call |
|---|---|--:|
| **Chosen** | 73, 50, 51 | 1.8 |
| Without the direct write | 70, 45, 59 | 0.8 |
| With a goroutine per query | 88, 59, 63 | 1.1 |
| net/rpc | 100, 118, 122 | 2.9 |
| gRPC | 119, 145, 89 | 0.6 |

With many calls in flight the direct write gains nothing, since a writer goroutine batches better. It stays because
queries are batched before they reach the transport, so a connection usually has few in flight.

**Wrong guess: TLS and allocations would matter.** TLS is within the noise of raw TCP. What costs is waking a thread,
which is expensive in a VM. With both ends in one process and one thread, a query takes 25 to 33 µs against a floor of
17 to 18 µs, and that includes TLS, the encoding and all 28 allocations. With four threads the same code takes 110 µs.
No pools were added.

**A misleading floor.** The in-process ping-pong stays at 18 µs with four threads, because one thread ends up running
both ends and never sleeps. It made the transport look 6 times above the floor, which is why the tables use two processes.

**Rejected: the caller reads its own reply.** A prototype without cancellation or multiplexing saved the last channel
wake-up: 14% in the quietest pass, and nothing consistent later. A complete version must pass the reader role between
callers, interrupt a TLS read when a context ends, and still read heartbeats when nobody calls.

**Not tried: a timer per inline query** to move a slow one off the reading goroutine, because arming a timer can itself
wake a thread. The existing heartbeat tick does it instead, and a query over 1 ms sends the next to its own goroutine.
The cost is that the first blocked query can delay its lane by up to 150 ms, which hedging has to cover. Status requests
never run inline, since one may wait for a commit.

## Bodies: 16 callers on one connection

| 1 MiB messages | MB/s | CPU µs | Reads and writes per call |
|---|---|---|--:|
| Raw TCP, one caller, reused buffer | 2621, 1200, 3290 | 786, 1160, 606 | 16 |
| Raw TLS, one caller, reused buffer | 791, 865, 845 | 2641, 2447, 2603 | 121 |
| No buffer below TLS | 919, 790, 855 | 2677, 3158, 3129 | 108 |
| 128 KiB write buffer only | 863, 819, 626 | 2767, 2816, 3171 | 44 |
| 128 KiB read buffer only | 930, 812, 769 | 2721, 2851, 3107 | 82 |
| Both, 128 KiB | 922, 751, 777 | 2684, 2932, 3014 | 20 |
| **Both, 512 KiB (chosen)** | 1176, 950, 1099 | 2171, 2593, 2374 | 11 |
| net/rpc | 766, 751, 780 | 3682, 3481, 3376 | 106 |
| gRPC | 781, 809, 779 | 4633, 4240, 4333 | 103 |

With 256 KiB messages (and the 128 KiB buffers): 1008, 1016 and 789 MB/s at 758 to 881 µs; net/rpc 702 to 755 MB/s at
955 to 1027 µs; gRPC 599 to 710 MB/s at 1228 to 1320 µs.

**Wrong guess: 128 KiB buffers would be a clear gain.** They removed 80% of the system calls and almost no CPU,
presumably because each buffer adds a copy. At 512 KiB the CPU falls by 18 to 24% against no buffer. In a profile at
128 KiB, system calls took 38%, AES-GCM 28% and copies 10%. One connection is limited by one decrypting goroutine to
about 1 GB/s, near 10 Gbit/s; lanes and peers decrypt in parallel.

The write buffer has a second job. `crypto/tls` cannot resume a partial write, so a caller could not try a write
without the risk of blocking. Encrypting into the buffer never blocks, one non-blocking `write` follows, and the writer
goroutine takes any remainder.

## Failure detection

These designs were rejected on paper:

- **Timeouts on calls** confuse a slow disk or a long transfer with a dead peer.
- **Ping and pong through the request queue** stalls under the server's own back-pressure.
- **Unconditional heartbeats from both sides** hide a loss from client to server until the server's timeout has also run.
- **A separate heartbeat connection** makes one TCP retransmission backoff enough for a false alarm, and says nothing
  about the other connections.

Instead the client sends a heartbeat on each lane every 150 ms. The server sends one only if it has received bytes or is
too busy to read. Six ticks without a byte on any lane fail the session. Counting ticks rather than time makes our own
pause count as one tick. One case is slow: if only the direction to the server is lost while the server is also blocked
on a full lane, that lane keeps sending heartbeats, and detection takes the 10 s lane timeout.

Redials overlap, one probe per tick, because a single attempt whose packets were dropped waits out TCP's backoff after
the network heals. Probes are separate from lanes: a new lane connection replaces the old one on the server, so a late
duplicate would have closed the winner.

Worst of six, through the test proxy (`go test -run '^$' -bench Failure -benchtime 6x ./internal/peer`):

| Fault | Detected after, ms | Usable after its end, ms |
|---|--:|--:|
| Connections reset | 1 | 162 |
| Paused | 970 | 14 |
| Bytes dropped both ways | 1026 | 140 |
| Dropped toward the client | 1042 | 130 |
| Dropped toward the server | 1170 | 136 |

## What the tests catch

Ten planted bugs were run against the tests, among them a blocking direct write, a lost partial write, no call limit, no
key check and a `Close` that stops nothing. Nine failed a test. Unconditional server heartbeats survived, because the
fault test has no time limit and the lane timeout ended the calls after 10 s. It now asserts which timeout fired.

Reading the decoder found that a slice count was checked against one byte per element, so a 32 MiB message could
allocate gigabytes. Long slices are now checked against the encoded size of a zero element.

## Audit of the encryption outside TLS

`seal.go` and `frame.go` ([design](byte-path.md#encrypting-once)) were read against the documentation of
`crypto/cipher` and `crypto/rand`, and the source of `crypto/tls`, in Go 1.26. Nothing needed a change. It was a reading
and a run of the existing tests, not a review by a cryptographer.

| Question | Finding |
|---|---|
| Is a nonce unique for its key? | A key and its nonce are 28 bytes from `rand.Read`, which always fills them, and reach `Seal` once. Sharing resends the ciphertext, and never encrypts again. |
| Key derivation | There is none for segments. The TLS identity and the server name come from HKDF-SHA-256 with different labels. |
| Reconnects and key renewal | A segment has no counter and no connection state. A frame and its segments use one connection, and session tickets are off. |
| Replay, reordering, a move to another frame | TLS authenticates each segment's key, offset and size, so other ciphertext fails the tag and additional data would add nothing. A test covers changed, reordered and replayed segments. |
| Unauthenticated bytes | Both sides call `open` before they decode. A later frame may be served before an earlier one fails, but requests are independent. |
| Buffers | `Seal` writes to another buffer, and `Open` exactly in place, as documented. A failed `Open` may overwrite what follows, and that payload is dropped. |
| A stale ciphertext for reused memory | The table has an address only while a call with it runs, and its pointer keeps the collector from reusing it. |
| TLS records between a frame and its segments | Only an alert, or the answer to a key update, which Go never requests. Either fails the tag. |

Three limits remain. Without AES instructions Go's GCM is not constant-time, and where TLS would choose ChaCha20,
segments still use AES; a key encrypts only once. `NewGCM` fails with `GODEBUG=fips140=only`, which also forbids the MD5
of ETags. And `crypto/tls` does not promise to stop reading at a complete record: if that changed, every test with a
large body would fail.

## Choosing peers: turns and the slow start

b688a06 can turn each of these off in a running node. They were [introduced together](slow-disks.md#probation).

**Taking turns among fast peers stays.** Seven VMs with links of 400 Mbit/s served 600 uncached tiles a second, which
is 57% of each link. GET p99 in ms, in alternating runs of 10 s:

| Variant | Healthy | Node 0 limited to 20 reads/s |
|---|---|---|
| Unchanged | 238, 279, 242 | 401, 295, 467 |
| Always the best of the fast peers | 483, 385, 344 | 483, 369, 483 |
| No rotation among equal estimates | 270, 246, 393 | 410, 377; the third was not saved |

**The rotation among equal estimates is removed.** A peer's cost includes its measured round trip in nanoseconds, so
two are practically never equal. The last row is thus a second control, and shows how little the first two are apart.

**The slow start stays, for distant peers.** It now guards only index lookups and listings. With three nodes on one VM,
4 million keys, 1,500 uniform GET/s through node 0 and its index evicted, it showed no clear gain in the p99:

| Node 0's disk | With, ms | Without |
|---|---|---|
| Healthy | 9.7, 4.7, 2.6 | 10.5, 3.6, 9.7 |
| 20 reads/s | 8.7, 9.7, 7.8 | 7.9, 4.9, 4.2 |
| 1 read/s | 9.2, 4.2, 4.0 | 9.2, 6.7, 5.0 |

It lost at 20 reads/s and won slightly at one. On seven VMs the peers were overloaded, and the p99 was 217 to
2,064 ms with it and 221 to 573 without. But the wait that it saves is a hedge delay, which on one machine is about a
millisecond. With round trips of 20 ms in virtual time, `TestFewRequestsWaitForADiskThatIsKnownToBeSlow` has a p99 of
76 ms in three runs, and 115, 115 and 117 without it.
