# HTTP/2

## Problem

A browser opens six HTTP/1.1 connections to a host, so a screen of 20 to 60 tiles takes four to ten round trips in
sequence. fasthttp, which serves HTTP/1.1, has no HTTP/2. All figures are from a 32-vCPU virtual machine at a load average of 75
to 200, so only CPU per request and counts mean anything.

## The library

Bare handlers over TLS, `GOMAXPROCS=4`, 8 clients with 20 requests each in flight, 16 KiB frames; server CPU in µs per GET:

| Server | 8 KiB | 333 KB | Request bodies |
|---|---|---|---|
| fasthttp, HTTP/1.1 | 40, 40, 44 | 435, 400, 444 | Streamed |
| `github.com/dgrr/http2` 0.4.2 | 37, 42, 45 | 548, 583, 512 | Buffered whole before the handler runs |
| `net/http` | 98, 106, 88 | 658, 625, 723 | Streamed, with flow control |

`net/http` it is. `dgrr/http2` is 2.4 times cheaper for small tiles and 1.2 times at the lab's mean size, but it cannot authorize before
a body, or take a 5 GiB one. `golang.org/x/net/http2` is the code of `net/http`, and its server API is deprecated.

fasthttp accepts every connection, and passes one that negotiates `h2` to an `http.Server` through an in-memory listener. So there
is one connection table, and a plain connection never meets HTTP/2 code. Both protocols call one `transport.Handler`.

| One node, per GET | Before: allocations, writes | After |
|---|---|---|
| HTTP/1.1, 4 KiB | 22.2, 1.05 | 21.8, 1.05 |
| HTTP/1.1, 333 KB | 28.8, 1.02 | 27.3, 1.04 |
| HTTP/1.1 with TLS, 4 KiB | 24.0, 1.05 | 24.9, 1.05 |
| HTTP/1.1 with TLS, 333 KB | 32.3, 21.0 | 33.3, 22.1 |
| HTTP/2, 4 KiB | | 88, 2.5 |
| HTTP/2, 333 KB | | 156, 22.8 |

A GET over HTTP/2 costs the node 2 to 3 times the CPU of one over HTTP/1.1 with TLS at 4 KiB (about 210 against 70 to 120 µs), and
up to 1.6 times at 333 KB (about 900 against 570 to 800). Go clients negotiate it too, and then use one connection for everything.

**Pieces of 16,375 bytes.** A full frame and its 9-byte header are two TLS records and two system calls. Shorter frames took
a 333 KB tile from 42.6 to 22.8 writes, and from 967, 1,010, 1,002 to 956, 869, 900 µs. [Large frames](#cpu-for-real-tiles)
have replaced them.

**One write for a small response.** `net/http` writes the headers, the data and the end of the stream separately. The frame layer holds
output while a response is incomplete, for at most 1 ms or one TLS record. With that and a stack that grows once (not measured separately),
both binaries at once on shared CPUs, two runs:

| 4 KiB GETs | Writes per GET, before and after | µs of CPU before | After |
|---|---|---|---|
| HTTP/1.1 with TLS | 1.04, 1.04 | 110, 106 | 111, 106 |
| HTTP/2, one stream at a time | 3.0, 1.25 | 233, 228 | 205, 200 |
| HTTP/2, bursts of 20 | 2.6, 1.2 | 189, 153 | 183, 161 |

Tiles of 333 KB are unchanged. The expected gain was larger, but the write is now only 10% of the profile, and the S3 handler 14%. The rest is
the library's hand-offs between four goroutines for each stream, and the scheduler's work for them.

## CPU for real tiles

The goal was 1.6 times the CPU per GB of plain HTTP/1.1. **It is missed: the median went from 2.0 to 1.8,** and from
2.7 to 2.0 for screens of tiles. The figures are from `scripts/bench/protocols.sh`: one node on four vCPUs of a shared
EPYC machine, 2,000 GET/s of cached tiles (300 KB on average), runs of 2 to 6 s. Equal runs differ by up to 35%.

| Core-seconds per GB, alternating runs | Plain HTTP/1.1 | HTTP/2 with TLS | Ratio | Writes per GET |
|---|---|---|---|---|
| 342780c | 1.33, 1.40, 1.54 | 2.70, 2.87, 2.61 | 2.03, 2.04, 1.69 | 20 |
| Large frames | 1.30, 0.99, 1.22 | 2.31, 2.21, 2.17 | 1.78, 2.24, 1.78 | 5.7 |
| 342780c, with its own generator | 1.17, 1.14, 1.32 | 2.62, 2.78, 3.05 | 2.24, 2.45, 2.31 | 20 |
| Large frames, with that generator | 1.22, 1.13, 1.22 | 2.00, 2.50, 2.15 | 1.64, 2.22, 1.76 | 5.8 |
| 342780c, `--burst 20-60 --rate 50` | 0.70, 0.74, 0.80 | 1.89, 2.13, 2.11 | 2.71, 2.88, 2.64 | 20 |
| Large frames, the same bursts | 0.83, 0.81, 0.66 | 1.50, 1.60, 1.61 | 1.81, 1.98, 2.45 | 5.3 |

**The roofline.** AES-128-GCM runs at 3.9 GB/s, which is 77 µs for such a tile. Five copies take about 60 µs. With the
356 µs of a plain GET, that is a ratio of 1.4. But a 4 KiB GET at the same rate already costs 394 µs over HTTP/2 and
226 µs over plain HTTP/1.1. With that fixed cost of a stream, `net/http` reaches 1.7 even if the copies are free.

**The generator** had Chromium's frame size, but not its flow control. For 100 responses of 333 KB, Chromium sent four
WINDOW_UPDATE frames after its initial one. Go's client sends them after every read. The generator now merges them.

| Attempt | µs per GET | Result |
|---|---|---|
| Before (this and the next three rows: single runs, earlier generator) | 1,128 | |
| Join TLS records into writes of 64 KiB; of 256 KiB | 958; 1,004 | 64 KiB kept. The wrong guess was that the writes were most of the cost. |
| Also DATA frames of 64 KiB, for a client that allows them | 742; 744 | Kept, by splitting |
| Frames of 32 KiB; of 256 KiB, with writes of 256 KiB | 905; 796 | Rejected |
| Frames of 63 KiB, split below `net/http` (chosen) | 681, 636, 666 | |
| Frames of 126 KiB | 714, 644, 758 | No gain |
| The handler writes two frames at once; four | 740, 667, 714; 729, 749, 688 | No gain |
| Output is held for 60 ms instead of 1 ms | 823, 689, 725 | No gain |
| Output is never held, so there is no timer | 749, 677, 710 | Worse |

`net/http` starts a goroutine for each DATA frame and another for each flush. So the frame layer raises the frame size
in the client's first SETTINGS frame, and divides the large frames again. The price is memory. `net/http` keeps a
buffer of the largest frame for each connection, a blocked write holds up to 95 KiB of ciphertext, and a response holds
a copy of one frame. Only 512 responses at a time get large frames, because 8,192 slow streams would hold 504 MiB.

**The hold of 1 ms stays.** It also saves CPU for screens of 1 to 16 KiB tiles: 175, 148, 167 µs against 181, 185, 172
without it, and 180, 174, 200 for 342780c. For single 4 KiB GETs at 8,000/s the difference is within the noise: 210,
206, 213 µs against 231, 172, 217, and 218, 202, 200 for 342780c.

**The remaining profile:** the scheduler's sleeps and wake-ups 23%, socket writes 15%, AES-GCM 14%, copies 10%, the S3
handler 8%, reading frames 7%. The first needs a library that writes frames from the handler's goroutine.

## Frames from the handler

The goal became 1.25 times the CPU per GB of nginx, from 1.7. `net/http` was 22% of the profile and its five copies 15%. Removing the two
copies that were ours would have given about 1.4, and the two layers below the library already parsed and rewrote its frames. So 720b814 replaced it.

`golang.org/x/net/http2` still parses and validates frames, and does HPACK with its limits. The project has the stream states and flow control:

- One goroutine reads, and never waits for a write. Its answers go to a queue of 128 KiB, whose overflow closes the connection.
- A handler takes the connection's turn, reserves from both windows, encrypts up to 126 KiB and writes that. It loads a chunk before its turn, so a slow disk delays no other stream.
- A connection has at most 128 handlers. A reset stream frees its slot in the protocol at once, and a new one waits for the handler, as in `net/http`.
- A request keeps its `expect` header, so none has to be invented.

| Core-seconds per GB, three runs with Reno | 993034b | 720b814 | nginx 1.22 |
|---|---|---|---|
| Tiles | 2.44, 2.05, 2.04 | 1.63, 1.48, 1.47 | 2.21, 2.04, 2.27 |
| The same over HTTP/1.1 with TLS | 2.59, 2.01, 2.06 | 1.98, 1.44, 1.46 | 1.77, 1.51, 1.51 |
| 4 KiB, µs per GET | 161, 130, 139 | 93, 89, 88 | |

HTTP/2 now costs what HTTP/1.1 with TLS does. The price is 850 lines of protocol code instead of 320, without a library's security updates for them.

h2spec passed 132 of its 145 cases, against 137 with `net/http`. The new failures are frames for a closed stream, which are ignored as RFC 9113 allows, and priorities, which it has
deprecated. A request on a lower stream ID was ignored too, and is now a connection error.

**One mistake was found by reading.** Each piece counted as progress, and a piece can now be as small as the window. A client could thus have kept a stream
forever with updates of one byte. Only 16 KiB count.

### A second reading

A model that had not written this server read it for flow control, resets, the drain, memory under floods, races and truncated responses.

| Finding | Fix |
|---|---|
| **A drain cut the end off a slow download.** The socket closed 1 s after the last handler, when up to 512 KiB were unsent. The client's next WINDOW_UPDATE got a reset, which discarded them. The idle timeout and the connection limit closed in the same way. | The connection stays until its output is acknowledged and the client is silent, or has stalled for the transfer timeout. `TestShutdownWaitsUntilASlowClientHasReceivedItsResponse` failed before. |
| A stream beyond the node's limit was reset with INTERNAL_ERROR, which a client may not retry. | REFUSED_STREAM |
| A header value with outer whitespace was sent as it was. RFC 9113 forbids that. | It is trimmed, as a client of HTTP/1.1 would. |

The first fix waited for every byte, so a vanished client with an unacknowledged GOAWAY delayed a shutdown by the whole timeout. The last 512 bytes are now exempt.

`FuzzHTTP2Frames` only required that nothing panics or hangs. `FuzzHTTP2Responses` sends valid frames in any order, and checks each answer against a model: both windows with SETTINGS applied at their
acknowledgement, HPACK, the content, END_STREAM exactly at its end, a reset for a body that fails, and that every stream ends. It found nothing in 18,000 runs, nor did the other in 21,000. Run it with `-fuzzminimizetime 1x`,
since its coverage is not repeatable and the minimizer otherwise takes all the time.

Left as they are: h2spec's other cases, because RFC 9113 says to discard frames for a closed stream and has dropped the check of a priority on itself. h2spec was not run again.
Any traffic on a connection still counts as progress for all of its streams, so a client can keep its unread responses within the limits on streams and memory.

## Late writes

On HTTP/1.1 the socket shows a close. A stream's reset is a frame, which may wait behind others, and `net/http` has no way to ask
whether it has caught up. But it reads a frame only after it has processed the previous one, and `crypto/tls` reads the socket only
when it has no complete record. So a call of the socket's `Read` proves that all earlier bytes have taken effect. Before a write
is stored, the node takes the kernel's count of received bytes from `TCP_INFO`, and waits for that proof.

That was not enough after a pause. The client may send 4 MiB, the paused node's kernel takes far less, and the resets are
still in the client. The first remedy drained the client until it had been silent for 50 ms. But a client without CPU time is silent
too: that failed once in 33 runs under load, and always when the client's blocked write resumed 400 ms late.

The next design had the first read after a pause measure the connection's unread input. With 32 KiB or more, flow control may have blocked the client,
and every write on that connection is refused. GOAWAY moves the retry to a new one. The exception is a stream that goes on to deliver
more than its window: its client has answered a window update from after the pause, so a large upload survives. The price is a 503 for
a connected client's smaller writes. A PING round trip was rejected without a trial: `net/http` cannot send one on request, and RFC 9113
lets its answer overtake a queued reset.

Both objections had an answer. `net/http` now gets the decrypted stream as HTTP/2 without TLS, so a thin layer can follow the frame
boundaries and insert a PING. After a backlog it sends one, and a second 50 ms after the answer. The first answer shows that the client
is no longer blocked, however late that is, and the second follows the resets that the first overtook. Writes wait for both, and none is refused.

| Check | Of 172 abandoned writes, took effect late |
|---|---|
| The request's context only | 122, 123, 114 |
| Also parse what has been received | 82, 71, 121 |
| Also drain the client after a pause | 0 in five runs; with the late client 120, 120, 120 |
| Instead refuse after a backlog | 0 in nine runs with each client |
| Instead two PINGs (32ab12a) | 0 in 25 runs with each client; without them 32, 1, 0, and with the late client 80, 80, 81 |

**The proxy serves only reads over HTTP/2.** With writes allowed, up to 18 of 172 took effect late in four of five runs. HAProxy 2.6 stops
parsing a connection while one stream's buffer is full, so an upload to a paused node hides the resets of all other streams. The
first idea was that the node only had to wait: 250 ms after the first write that follows a pause. That left 1 to 40 late writes in eight
of eight runs, because the blocked upload can be in a connection retry for much longer. No wait is a proof, so it was removed. HTTP/2 has a
port of its own on the proxy, where writes get 405. On the main port, SDKs that prefer HTTP/2 keep using HTTP/1.1.

## Limits

| What | Bound |
|---|---|
| Request bodies that `net/http` buffers | 256 KiB per stream, and 128 times that per connection. With 1 MiB and 4 MiB, four waiting uploads blocked all others. A request is charged its window while it waits for admission, but not before its signature is verified. |
| Streams | 8,192 per node. A connection may have an eighth of those still free, and always one. |
| A stream that the client does not read | Reset once the whole connection has been still for the transfer timeout |

## The drain

rclone lost uploads at SIGTERM over HTTP/2: it cannot rewind a body, and does not repeat the upload for that error.
The test was `rclone copy --transfers 64 --retries 1` of 3,072 files of 20 KiB, with a restart of its one node.

| Option | Failed uploads |
|---|---|
| The GOAWAY of net/http with each response of the drain, which refuses the streams in transit | 297 |
| A GOAWAY with the highest stream ID with each response | Not run with rclone; the Go test failed 3 of 3 times |
| That GOAWAY once, at the shutdown | 33, 19, 29, 32 |
| The same after 200 ms without output (chosen) | 0, 0, 0 |

The wrong guess was that the two GOAWAY frames of RFC 9113 suffice. The remaining errors were "cannot rewind body", which
fits requests that Go's client had assigned to the connection but not yet sent. Without responses, a closed-loop uploader
has none. An open-loop client can still start one at that instant.
