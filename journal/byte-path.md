# The byte path at real tile sizes

## Problem

The transport was tuned on 4 KiB objects. At the lab's mean of 333 KB, a write cost each of seven nodes about
4 core-seconds per GB, against a goal of 2. This entry covers everything but the store: the client's socket, hashes,
buffers, encryption and peers.

All figures are from a 32-vCPU EPYC VM with memory-backed disks, which other jobs kept at a load average of 30 to 120.
Its vCPUs are hyperthreads, so CPU time itself varies with that load: one binary cost 2.3 to 4.3 per GB. Only neighboring
runs can be compared. The unit is core-seconds per GB on each of seven nodes, unless another is given.

## Roofline

Each part was measured alone, on 333 KB. A byte is received from a client and hashed on one node, and decrypted on six.

| Write | Cost for one pass | Passes | Per node | Before | After |
|---|--:|--:|--:|--:|--:|
| Client socket (from the profile) | 0.35 | 1 | 0.05 | 0.05 | 0.05 |
| MD5 | 1.67 | 1 | 0.24 | 0.27 | 0.26 |
| AES-GCM: encrypt, and decrypt | 0.42 and 0.36 | 1 and 6 | 0.37 | 0.71 | 0.40 |
| Loopback TCP, both ends | 0.54 | 6 | 0.46 | 0.53 | 0.63 |
| Copies in the transport | | 0 | 0 | 0.26 | 0.03 |
| Allocation, page faults, collection | | 0 | 0 | 0.11 | 0.06 |
| Store: file write, and CRC-32C | 0.70 and 0.06 | 7 | 0.76 | 1.38 | 1.40 |
| Scheduler, and the messages of a write | | | | 0.65 | 0.62 |
| **Sum** | | | **1.88** | **3.96** | **3.44** |

The last two columns are one pair of `perf` profiles of saturated PUTs on 12 vCPUs. The two other pairs had sums of 4.32
and 3.73, and of 4.11 and 2.34 when the machine became quiet in between.

So 2.0 is the roofline of this machine when it is busy, with nothing left for the messages of a write. The parts outside
the store and the scheduler went from 1.93 to 1.43, against a floor of 1.12. A scan has the same roofline. Its uploads
cost 3.16, 2.98 and 3.17 in the previous release, and cost 2.58, 2.44 and 2.92 now.

A read is a `pread` (0.40), a CRC (0.06) and a socket write (0.3 to 0.7 in a bare server), so at least 0.76 on the one
node that serves it. Of the measured 1.35, the socket write is 34%, the verified `pread` 26% and the scheduler 10%, and
there is no copy in user space. Nothing here changed that.

## Encrypting once

TLS encrypted a tile six times. It also copied it four times for each peer: into a record, into the output buffer, out
of the input buffer, and out of the decrypted record.

A buffer above 32 KiB now bypasses TLS. It is cut into segments of 512 KiB, and each is encrypted with AES-128-GCM under
a random key and nonce that are used for nothing else. The frame inside TLS has those and the segment's position; the
ciphertext follows on the same TCP connection, straight from a shared buffer and into the request's, where it is
decrypted in place. This is envelope encryption, and it needs no counters and no state:

- TLS authenticates and orders the keys, and a key opens only its own segment. A changed, replayed or reordered segment
  fails its tag, which ends the connection.
- A key encrypts 512 KiB once, so there is nothing to renew. Segments still count toward the renewal of the TLS keys.
- Another recipient knows the key and could forge a segment. It has the cluster secret too, and can be any member.
- An observer sees that six connections carry the same bytes. Sizes and times already showed that.

`crypto/tls` reads ahead, so the layer below it hands over one record at a time. Calls find a ciphertext by the address
and size of the plaintext, and only while another call with that memory is running. That keeps sharing out of every
interface, and a recycled buffer cannot meet an old ciphertext. A group key with counters was rejected on paper: each
peer gets another subset of the messages, so it needs a replay window and a protocol for renewal.

CPU µs to send one tile to six peers, both ends, five alternating runs (`go test -bench FanOut -cpu 2 ./internal/peer`):

| Variant | Runs | Median |
|---|---|--:|
| TLS | 3508, 3108, 3311, 3410, 3397 | 3397 |
| Segments, encrypted for each peer | 2253, 2836, 2871, 2820, 2850 | 2836 |
| **Segments, encrypted once** | 1750, 2115, 2133, 2170, 2296 | 2133 |
| With 128 KiB segments | 2086, 2269, 2301, 2412, 2356 | 2301 |
| With a 16 KiB input buffer instead of 64 | 2484, 2324, 2466, 2314, 2388 | 2388 |
| With a 512 KiB input buffer | 2046, 2107, 2204, 2435, 2129 | 2129 |
| With 4 MiB kernel socket buffers | 1953, 2271, 2211, 2201, 2119 | 2201 |
| Plain TCP | 891, 939, 1075, 1219, 1169 | 1075 |

Plain TCP plus seven passes of AES-GCM is 1,930, so the transport is within about 10% of its floor. In the cluster this
change alone took writes from 4.24 and 4.09 to 3.80 and 3.63.

## Recycling bodies

A PUT body of 64 KiB or more and each blob chunk has a reference count. The catalog holds one reference, and the calls to
the members hold another until the slowest has returned. The transport reads a large buffer only during the call, since
it sends the ciphertext, so a dead peer does not prevent recycling. A call that ends with its context keeps its reference
forever, because the local store may still be committing; the collector then frees the buffer. This alone took writes
from 3.80 and 3.63 to 3.61 and 3.51, which is close to the noise.

**Wrong guess: `sync.Pool` would keep the buffers.** Each processor has a private slot that no other can take, and a body
is released on another processor than the one that needs the next. Large buffers are now in one stack per size, with weak
pointers, so that a collection frees the idle ones. Two runs of the 10:1 mix, all of them overloaded:

| | Page faults, thousands | Peak resident MiB per node |
|---|---|---|
| A new allocation for each body | 837, 679 | 776, 680 |
| `sync.Pool` | 640, 739 | 652, 704 |
| **Stack** | 291, 485 | 434, 576 |

There are four sizes per power of two, or bodies could take twice the memory that admission control counts.

Five planted bugs each failed a test: releasing at the acknowledgment, releasing after an abandoned commit, releasing a
blob chunk early, keeping a ciphertext after its calls, and not restoring the bytes under a tag.

## Bursts

A node admits 640 MiB of bodies and queued 256 MiB for a peer, so a burst of 8 MiB tiles was refused after its upload. A
larger queue would only let a slow peer pin more memory. Large writes now wait while 64 MiB are unanswered by a majority,
so only a peer that trails the majority by 192 MiB refuses one.

## What did not help

| Attempt | Result |
|---|---|
| Multi-buffer MD5 (`minio/md5-simd` 1.1.2, from 2021) | 3.4 per GB with one stream, 3.0 with 4 and 2.2 with 16, against 1.67 for `crypto/md5`. At the lab's rate a node also hashes only 0.3 bodies at a time. |
| Combining tiles of up to 1 MiB in one request | 10.7, 11.9, 10.8, 12.1 ms of CPU per PUT at 500/s, against 11.7, 13.1, 11.1, 11.3 |
| Raw system calls on sockets, which do not wake the runtime's monitor | 11.1, 11.5, 10.9, 10.8 ms in the same runs: perhaps 3%, and nothing on reads |
| Reading 256 KiB at a time, to stay in the L2 cache | Median 1.35 per GB read, against 1.35 |
| A cache of verified tiles in the process, unbounded, so that every read hits | Median 1.06 against 1.35. That is its upper bound, on a node with a thousand times more data than memory, and it would send bytes without checking them again. |

4 KiB objects cost the same as before: 566, 478, 385, 431, 476 µs per PUT against 595, 492, 484, 396, 397, and 97, 107,
99, 118, 100 µs per GET against 96, 108, 106, 107, 112.

## The remaining cost

`perf record -g` on the 24 vCPUs of seven saturated nodes, on an otherwise idle 32-vCPU machine. Each sample is counted once,
for the first of these parts that its stack contains. The figures are percent of those CPUs, and medians of three runs with the
reader's hand-off and a tile cache, both described below.

| Part | PUT | 10 GETs per PUT | GET |
|---|--:|--:|--:|
| File write: tmpfs allocates, zeroes and fills a page at a time | 21.5 | 12.1 | |
| Sockets between peers, sealed segments | 20.4 | 11.8 | |
| AES-GCM | 10.3 | 6.5 | |
| MD5 | 6.6 | 4.0 | |
| CRC-32C | 5.4 | 4.0 | 2.3 |
| File read | | 2.6 | 7.5 |
| Socket write to the client | 0.4 | 10.9 | 25.5 |
| **Work on bytes** | **64.6** | **51.9** | **35.3** |
| Small messages between peers | 7.1 | 7.0 | 5.1 |
| Committer and index | 3.9 | 3.4 | |
| Go's scheduler | 4.5 | 7.4 | 13.1 |
| Allocation, page faults and collection | 4.0 | 4.8 | 3.5 |
| HTTP, signatures, quorum logic and lookups | 12.7 | 16.8 | 19.4 |
| Idle | 2.2 | 6.2 | 21.2 |

A PUT then cost 3.2 to 3.7 per GB, so the work on bytes alone was 2.1 to 2.4: above the goal of 2. The same write costs 2.6 on nine
vCPUs. The guess is that the vCPUs span several L3 caches and share their memory bandwidth; the guest cannot see that.

## A bare program

`scripts/bench/bare_tiles` in a9b0bca does only the work on bytes: MD5, one encryption, six sends and decryptions, and seven CRCs,
writes and syncs for a PUT, and a read, a CRC and a send for a GET. It has no signature, quorum, log or index.

| Seven processes on 24 vCPUs, three alternating runs | Bare program | Plenum |
|---|---|---|
| GET/s, with 10 GETs per PUT | 18,094, 17,456, 17,446 | 16,169, 15,232, 15,763 |
| PUTs alone, core-seconds per GB on each node | 3.89, 3.80, 3.85 | 4.73, 4.51, 4.65 |
| GETs alone, core-seconds per GB | 1.28, 1.27, 1.27 | 1.02, 1.04, 1.02 |

The machine was in one of its slow periods; ten minutes earlier Plenum's writes had cost 2.49 and its reads 0.69. The previous release
served 10,500 to 14,100 GET/s in that half hour, so the bare program does not reach twice its rate either, nor 2.0 per GB written.
Plenum has 87 to 90% of its rate. The rest of the goal needs fewer passes over the bytes, not a leaner protocol.

## Popular tiles

The page cache costs a copy and a CRC for each read, 29% of a GET's CPU. A cache of verified ranges in the process saves both.

| Cache, 3,000 keys with Zipf 0.99, eight vCPUs | GET/s | Core-seconds per GB |
|---|---|---|
| None | 24,630 and 20,318 | 0.92 and 1.08 |
| 256 MiB in front of the page cache (**chosen**) | 27,917 and 24,669 | 0.80 and 0.89 |

That is with a quarter of the data cached. The lab has 200,000 times more data than this cache, and the same skew would give it about
a third of the reads, or a tenth of their CPU. Uniform reads gain nothing.

These runs used the library otter (9560aee). It admits every miss, which allocates each tile that is read, so it needed a filter in
front. That filter, a table of scores, can just as well hold the entries, and it needs no goroutine and no random seed, which the
simulation could not replay. So `store/tilecache` is that table alone.

**Direct reads with only such a cache** (9560aee) lost. One node on ext4, limited to 2 GiB, served 1,000 GET/s of 700 MB of tiles
beside a closed loop of PUTs. With a cache of 640 MiB it read 95 and 81 MB from the disk in 8 s; with the page cache, 2 to 106 MB, and
1 to 3 MB once the writes bypassed it. The page cache can use all 64 GB of a node, and a cache in Go's heap cannot. For writes, see
[real disks](real-disks.md).

## Further attempts

| Attempt | Core-seconds per GB written, against the same binary without it | Verdict |
|---|---|---|
| The goroutine that decrypted a request also stores it, and another takes over the reading | 2.66 against 2.92, and 2.96 against 3.10 | **Kept** |
| `vmsplice` and `splice` of the ciphertext, instead of six copies (9560aee) | 3.05 against 2.92, and 2.99 against 3.10 | No gain on loopback |
| `SO_RCVLOWAT`, so that a receiver wakes once for a segment (a9b0bca) | 0.99, 1.00 and 1.00 times | No gain |
| The caller writes a segment itself, instead of the connection's goroutine (a9b0bca) | 0.97, 0.93 and 0.96 times | Within the control's 0.88 to 0.95 |
| Segments of 192 KiB (a9b0bca) | 0.87, 1.04 and 0.96 times | The same |
| Idle buffers that survive a collection (a9b0bca) | 1.05, 1.01 and 1.19 times | No gain |
| `GOMAXPROCS=8` instead of 24, for seven nodes on 24 vCPUs | 3.15, 3.01 and 3.00 against 3.21, 3.34 and 3.66 | `plenum dev` divides the CPUs. A node with its own machine is unaffected. |

The rows with ratios are from two clusters that ran at once on a machine with a load average above 70, and the control is two equal
clusters. A gain of a few percent would not have shown.

## Scans when the CPUs are the limit

Seven memory-backed nodes and the generator on one 8-vCPU VM, parts of 8 MiB, ten at a time. The bare program now evicts what it has
synced, and `--work` adds what a store cannot avoid: one MD5, one encryption, six decryptions and seven CRCs. MB/s of `scan.sh` with
`TOUCH_MEMORY=1`, until the last copy is synced:

| Size | Bare | Bare with that work | Plenum |
|---|---|---|---|
| 1,792 MiB | 610 | 331 | 324 |
| 2,000 MiB | 542, 562, 490 | 312, 350, 363 | 286, 271, 292 |

So Plenum has 48 to 60% of the bare rate, and the bare program with that work has 54 to 74%: it misses 80% too. Percent of all CPUs:

| Part | Share |
|---|--:|
| File write to tmpfs | 25.3 |
| Sockets: segments 15.4, the client 2.1 | 17.5 |
| AES-GCM: decrypt 10.8, encrypt 3.5 | 14.3 |
| MD5 | 8.9 |
| CRC-32C | 3.6 |
| **Work on bytes** | **69.6** |
| Small messages between peers | 5.1 |
| Go's scheduler and monitor | 4.7 |
| Page faults of new buffers | 3.1 |
| `stat`, `statfs` and `open` for each chunk | 1.5 |
| Idle | 5.1 |
| The generator's content, and parts below 0.5 each | 10.9 |

No member was dropped as a straggler, and the last copy ended within 2% of the acknowledgment. The earlier gap between the two was the
delay of the metrics. The attempts, in MB/s of 1,792 MiB:

| Attempt | Runs | Without it, in the same series | Verdict |
|---|---|---|---|
| The goroutine that uses a segment decrypts it, not the connection's reader (247ac8e) | 332, 347, 321 | 327, 332, 323 | No gain here. **Kept** for [a rebuild](real-disks.md#the-rebuild). |
| Idle buffers survive a collection (69b337e) | 374, 358, 389 | 357, 357, 381 | Within the noise |
| Two chunks in flight instead of four (69b337e) | 399, 374, 410; 420, 375 | The same; 415, 423, 341, 371 | Perhaps 5%, for half the tolerance of a distant member |
| No `stat` or `statfs` after the first chunk (69b337e) | 377, 401, 416; 400, 331 | The same | Within the noise |
| One segment for each chunk (69b337e) | 391, 406, 397; 372, 315 | The same | Within the noise |
| The last four together | 444, 329, 352 | 415, 423, 341, 371 | Within the noise |

The first series seemed to show gains of up to 10%, but its control always ran first, on memory that had been unused longest.

Only faster primitives would remove much. On one busy vCPU, Go's AES-CTR alone ran at 3.8 GB/s and its GHASH alone at 3.2, so no
other arrangement of them beats GCM's 1.9 by much. `klauspost/crc32` 1.3.0 has the standard library's 19 GB/s for CRC-32C. A Go
module for AEGIS could not be fetched, and was not measured.

## Not tried

- **Forwarding a tile while it is received.** It saves no CPU, and no member may store a body before its digests have
  been verified. Bodies are already hashed as they arrive, and scans are forwarded chunk by chunk.
- **Faster AES.** OpenSSL 3.6 encrypts at 0.10 per GB on this CPU, a quarter of Go's cost, which would save 0.27. It needs
  cgo, kernel TLS or vector code, which Go 1.27 does not have either.
- **`sendfile` or a mapping for GETs.** The bytes that are sent would not be those that passed the CRC: a page can be read
  from the disk again in between, or be zeroed by a hole.
