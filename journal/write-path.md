# The path of a PUT: fewer copies, and rounds of direct writes

## Problem

PUTs take two thirds of the CPU time of the 10:1 mix, because seven nodes store every byte. The aims, against 993034b, were 0.75 times the
CPU per GB, 85% of a bare program on a real disk, and 1.4 times the 16 KiB PUTs on ext4.

Unless a table says otherwise, its figures are from an otherwise idle 32-vCPU EPYC VM: seven nodes on 22 vCPUs, 112 connections, the lab's
sizes, three alternating runs of 2 s. Its ext4 has no journal, and is on a virtual disk that all nodes share. The unit is core-seconds per GB on each node.
b4569f6 has the scripts and the variants that lost.

## The passes over a byte

Shares of the nodes' CPU time before the changes, from `perf`. The tmpfs column is from the idle machine and has the rounds, which change nothing there, and the ext4 column from nine vCPUs of a shared one.

| Pass | On how many nodes | tmpfs | ext4 | Needed? | Now |
|---|--:|--:|--:|---|---|
| Receive from the client | 1 | 1.3 | 0.8 | Yes | |
| MD5 | 1 | 7.7 | 6.7 | For the ETag | |
| Encrypt | 1 | 2.1 | 1.7 | Yes | |
| Copy into six sockets, whose pages the kernel first clears | 1, six times | 13.2 | 9.7 | No | By reference |
| Copy out of the socket | 6 | 7.5 | 4.6 | Yes | |
| Decrypt in place | 6 | 9.9 | 7.8 | Yes | |
| CRC-32C | 7 | 4.8 | 3.2 | Once | On the coordinator |
| Clear and fill the page cache; on ext4 also write it back and evict it | 7 | 22.9 | 29.0 | Only on tmpfs | `O_DIRECT`, on followers in place |
| Messages, commits, the index, HTTP and Go's scheduler | | 30.6 | 36.5 | | |

A follower on a real disk made five passes with the CPU, and now makes the two that it needs: one out of the socket, and one to decrypt.
The coordinator made eighteen, and now makes five. The fifth copies the body into huge pages, since a slow client could hold those for minutes.

**The structure stays.** Every node holds every object, so each byte is received and decrypted six times whoever sends it. A chain or a tree
would move the six sends to other nodes, which all coordinate equally, and would add hops and a dependence on particular peers.

## What each change gained

| Variant | tmpfs | ext4 |
|---|---|---|
| 993034b | 3.21, 3.23, 3.23 | 3.55, 3.47, 3.54 |
| Rounds, direct writes from a copy, and the coordinator's checksums | 2.99, 2.97, 3.04 | 3.10, 3.18, 3.05 |
| That, with nonblocking system calls on peer sockets | 2.97, 2.94, 2.99 | |
| That, with ciphertext by reference | 2.75, 2.79, 2.79 | |
| The second row, with large buffers on huge pages | 2.95, 2.93, 2.94 | |
| The second row, with all three | 2.62, 2.74, 2.74 | |
| The second row, with huge pages and direct writes in place | | 2.68, 2.66, 2.55 |
| That, with nonblocking system calls | | 2.59, 2.63, 2.49 |

In an earlier series the rounds alone gave 3.20 and 2.91 against 3.18 and 2.96 on tmpfs, so the second row's gain there is that of the checksums. On ext4
the rounds with direct writes gave 3.24, 3.05 and 3.11 against 3.59, 3.66 and 3.56. Nonblocking calls gain only 1 to 3%, but did so in all six
pairs, and sending by reference needs their package anyway. These figures omit the kernel's own threads, which also complete buffered writes.

**Wrong guess: sending by reference gains nothing on loopback.** Two earlier trials had found [no gain](byte-path.md#further-attempts), on machines
whose noise was larger than its 6%. A network card, which needs no receiver's copy on the same CPUs, was not measured.

### Rounds

A request used to write its own body to one of eight files, and then shared a sync. Direct writes had [lost](real-disks.md#ingest-evicted-the-index) in that design,
because each of the eight waited for its own small request. Bodies now wait in one queue for each disk. A goroutine takes up to 2 MiB of them, gives them
consecutive offsets, and makes one write and one sync. Another round starts if 1 MiB is waiting or all running ones are that large, so small bodies share
syncs and never wait for an 8 MB tile. A body gets its range only when its round begins, so a canceled one is never written.

| One node on ext4, 96 connections | MB/s in two runs |
|---|---|
| 993034b | 1,752, 1,742 |
| Rounds from huge pages | 2,186, 2,114 |
| The same without the pacing of small writes | 2,322, 2,059 |
| That, from the heap's 4 KiB pages | 1,996, 1,765 |
| That, with rounds of 4 to 8 MiB | 2,139, 2,054 |

The third run of that series is void: the host withheld the CPUs for minutes.

**XFS fragmented the files.** It preallocates only for buffered appends, so the eight files interleaved: 43 to 76 extents for 100 MB, against 6 to 9. An extent size hint
brings that back to 9, and XFS frees the unused end by itself. `fallocate` would leave that end after a crash, or change the sizes by which a start finds old copies.

**The cost** is that a new tile's first GET reads the disk. Before, the last 4 to 8 MiB of each open file stayed cached, which is 50 ms of the lab's ingest.
Blobs stay buffered, because their chunks with checksums are not aligned.

### Checksums from the coordinator

The CRCs depend only on the content and its version. A follower checks their count and the last one, which exposes those of another version or a bug in a sender, and
otherwise computes all. A bit that flips in a follower's memory after decryption used to be stored with a valid CRC, and is now found by the first read.

### Arenas

The prototype asked for huge pages in the Go heap, with `MADV_COLLAPSE`. That can compact memory inside a request, and makes the resident size differ from what the
runtime counts; on a shared machine it cost a new cluster 40% of its rate. The product uses two fixed arenas instead, which count toward `memory_limit`, and the heap when they are full.

| Hazard | Answer |
|---|---|
| A socket sends what a page holds later, and a retransmission can do so after the reply. Recycled as a tile's buffer, the page would put plaintext on the network. | The arena of ciphertext holds nothing else. |
| Other ciphertext in that page fails the tag, and ends the connection. | A request keeps its reference until the reply, also when its caller has left. Replies have no such signal, and are copied. |
| A canceled handler leaves its request to the garbage collector, which does not free an arena. | A handler whose request is in the arena outlasts its connection. |

## Small writes on a real disk

A node sent one combined write at a time, so a PUT of 16 KiB waited for the syncs of the previous one before its own. Writes that total more than 64 KiB now leave at once. Seven nodes on one ext4, 64 connections:

| Variant | 16 KiB PUT/s | Ratio of medians |
|---|---|--:|
| 993034b | 5,176, 4,576, 4,749 | |
| **At once from 64 KiB** | 5,876, 5,532, 5,950 | 1.24 |
| That, with a direct write of the mirror file | 5,793, 5,928, 5,728 | 1.22 |
| That, before the segment's sync and without its own | 6,889, 5,821, 6,231 | 1.31 |
| That, from 32 KiB, with nonblocking calls | 6,977, 6,527, 6,644 | 1.40 |
| No mirror file, which breaks its guarantee (another series, beside 5,234 and 4,859) | 7,872, 7,300 | 1.50 |

4 KiB PUTs on tmpfs are unchanged: 42,762, 42,706 and 46,662 a second against 42,486, 44,596 and 45,780.

The disk is the limit. Nine measurements fit a device that takes 25 µs for a request, 100 µs for a flush and 0.26 ms for a MB, and is 90 to 100% busy. The mirror doubles
the bytes and adds a request and a flush to each commit.

**The mirror keeps its own sync.** One flush can cover both files only if the mirror's blocks are allocated, both are on one device, and the file system passes
a direct write straight to it. ZFS does not, and neither the simulation nor the crash tests model a device's cache. It also puts the two writes in sequence, which is slower where
flushes are free, as on the SSDs that the manual recommends. A limit of 32 KiB would cut the batches of the lab's load, whose [period protects the GET p99](batching.md#removing-the-periods-and-restoring-them).

## The result

`scripts/bench/write_cost.sh` at 01fa41b, which has other changes too, in three alternating runs. No request failed. The host withheld 108 s of CPU time in the first run of 993034b, and 2 to 22 s in the others.

| Case | 993034b | 01fa41b | Ratio of medians | Aim |
|---|---|---|--:|--:|
| Tiles on ext4 | 3.68, 3.32, 3.64 | 2.77, 2.87, 2.63 | 0.76 | 0.75 |
| The same in signed chunks | 3.84, 3.50, 3.71 | 2.90, 3.02, 2.94 | 0.79 | 0.75 |
| Tiles on tmpfs | 3.19, 3.03, 3.10 | 2.71, 2.89, 2.85 | 0.92 | 0.75 |
| The 10:1 mix on tmpfs, GET/s | 16,807, 17,697, 16,142 | 17,570, 18,044, 16,439 | 1.05 | 1.35 |
| 4 KiB on tmpfs, PUT/s | 44,127, 60,739, 56,821 | 51,577, 52,842, 52,178 | 0.92 | 1 |
| 16 KiB on ext4, PUT/s | 4,229, 5,140, 4,435 | 6,430, 5,813, 5,589 | 1.31 | 1.4 |
| Three nodes at the lab's rates for 5 s, GET p99 in ms | 1,507, 344, 573 | 90, 54, 369 | | 20 ms |
| Their highest rate, of 21,143 offered there | 18,107, 19,710, 21,169 | 21,398, 20,625, 20,411 | 1.05 | 31,700/s |
| One node on ext4, MB/s | 1,761, 1,788, 1,663 | 2,426, 2,119, 2,051 | 1.20 | |
| One node on XFS over a loop device | 1,240, 1,301, 1,323 | 1,634, 1,340, 1,368 | 1.05 | |

One node has 151% of the bare program with the same 96 requests on ext4, and 81% on XFS. Of the bare program with requests of 8 MiB it has 81% and 44%.

**What stands in the way.** In the best prototype on tmpfs, the file write took 24% of the CPU time, cryptography 21% and the sockets 22%. That is 0.56 of 993034b's total,
so 0.75 needs the rest to fall from 0.28 to 0.19, and no part of that rest exceeds 3 points. On tmpfs the kernel allocates, clears and fills each 4 KiB page. The mix and the three nodes
are memory-backed too, so direct writes gain nothing there, and three nodes are saturated at the lab's rates. They did not run for ten minutes.

## The gaps, measured again

The same kind of machine, at c52c758 with timers in the GET handler. Runs in which the host withheld more than a core are left out; in the worst, it took 13 of the 32.

### What GETs wait for on three nodes

Three nodes on 22 vCPUs, 4 s for each run. The phases are the p99 on one node during 2 s, in ms.

| Share of the lab's rates | GET p99, client | Idle vCPUs | Quorum round | Reading the body | A goroutine's wait for a processor | GETs with a write-back |
|---|--:|--:|--:|--:|--:|--:|
| 70% | 6 | 6.0 | 2.6 | 0.6 | 0.5 | 0 |
| 85% | 10, 10 | 3.9, 3.3 | 5.0, 4.2 | 0.7, 0.7 | 1.3, 1.3 | 0 |
| 100% | 18, and 999 while falling behind | 1.9, 2.2 | 20, 71 | 1.7, 10 | 7.3, 29 | 0.2%, 0.9% |
| Closed loop, which reaches 104% | 98 | 1.7 | 63 | 7.0 | 34 | 0.2% |

**They wait for a processor.** The quorum round is nearly all of a GET's time in the node, and takes two to five times a goroutine's wait for a processor, since it wakes about four in turn.
No lock, disk or batching period shows. The lab's rates are 96% of what these 22 vCPUs can do, so any slower second builds a queue. Write-backs follow that queue, and do not cause it.

| Attempt | GET p99 at 100% | At 85% |
|---|---|---|
| None | 18, 999 | 10, 10 |
| At most three goroutines of a node hash, encrypt or decrypt at once, which leaves five processors to the rest | 40, 217 | 9 |
| `GOMAXPROCS=22` instead of 8, so that the kernel schedules | 36, 1,311 | |

Priority cannot help an open loop at that utilization: the PUTs that yield take the connections of the GETs. Only less CPU time can. This is where it goes at 85%:

| Part | Share |
|---|--:|
| GET: the client's socket 15.4, the read from tmpfs with its CRC 9.3 | 24.7 |
| PUT: the write to tmpfs | 11.2 |
| PUT: sockets, 6.1 to send, 3.7 to receive and 2.7 from the client | 12.5 |
| PUT: MD5 9.4, AES-GCM 6.5, CRC 1.4 | 17.3 |
| **Work on bytes** | **65.7** |
| Go's scheduler | 4.9 |
| Small messages between peers | 3.5 |
| The index | 2.7 |
| All else, of which no part exceeds 2 | 23.2 |

A highest rate of 1.5 times the lab's needs 0.69 of today's CPU time, which leaves 3 points for everything but the bytes. The mix has the same limit: the
[bare program](byte-path.md#a-bare-program) had only 1.11 to 1.15 times the rate of an earlier release.

### Measuring free space

Each tile made two `statfs` calls on each node, one of them on a goroutine of its own. They had 2.6% of a profile on ext4, and the wake-ups cost as much again. A disk that has
pending bodies and 1 GiB above its reserve is now measured every 10 ms (3573a26). An idle or nearly full one is still measured for each body, which the earlier attempt below lacked.
Without those two conditions, tiles on ext4 cost 2.57, 2.62 and 2.69 against 2.74, 2.70 and 2.88.

### Small objects

| PUT/s, alternating | 993034b | c52c758 | That, counting only the bytes of a write above 4.5 KB toward a limit of 32 KiB |
|---|---|---|---|
| 4 KiB on tmpfs | 57,724, 54,864 | 55,057, 56,936, 54,934 | 55,196, 57,493, 57,198 |
| 16 KiB on ext4 | 5,740, 5,553 | 7,777, 6,943 | 7,020, 7,238 |

**4 KiB PUTs have no regression.** The 52,000 against 57,000 above lay within the range of 993034b itself. The suspect was the limit of 64 KiB, which cuts batches at 16 such writes. Lifting it
gains 1%, and is not kept.

**Wrong guess: trailing members fill the arena of ciphertext.** In a profile of seven saturated nodes on tmpfs, 7.3 of the 7.6 points of sending went through `splice`.

### The final ratios

`write_cost.sh` at 413e446, in three alternating runs of 2 s. The first pair on tmpfs touched new memory. This host's disk took about 1,000 PUTs a second, against 1,400 for the runs above.

| Case | 993034b | 413e446 | Ratio of medians | Aim |
|---|---|---|--:|--:|
| Tiles on ext4 | 4.32, 3.59, 3.43 | 3.03, 2.87, 2.94 | 0.82 | 0.75 |
| The same in signed chunks | 3.94, 3.71, 3.67 | 2.98, 3.05, 3.07 | 0.82 | 0.75 |
| Tiles on tmpfs | 7.48, 3.10, 3.18 | 5.57, 2.94, 2.68 | 0.93 | 0.75 |
| The 10:1 mix on tmpfs, GET/s | 11,642, 16,277, 16,372 | 15,029, 18,766, 19,156 | 1.15 | 1.35 |

The ratio on ext4 is worse than the earlier 0.76, although one change since then gained 5% by itself. The two were not run on one host. A slower disk leaves more idle time, in which
the monitor and the wake-ups cost more for each byte; that cause is a guess. These are the shares of seven nodes on ext4 and four shared vCPUs, before 3573a26:

| Part | Share |
|---|--:|
| Sockets: segments 13.9, the client 1.9 | 15.8 |
| MD5 7.0, AES-GCM 8.6, CRC 1.1 | 16.7 |
| The body's write and sync | 7.3 |
| The log and its mirror | 4.6 |
| Small messages: the authorization round, the frames' headers and the replies | 12.2 |
| Go's monitor, which wakes every 20 µs while threads block in syncs | 11.0 |
| Go's scheduler | 8.2 |
| All else, of which no part exceeds 1.3 | 24.2 |

The monitor's cost is for each process and not for each byte, so seven nodes on one machine overstate it. Fewer messages need larger batches, which [gained nothing](#what-did-not-help).

**XFS meets its aim** on a loop device with direct I/O: 1,596, 1,317 and 1,289 MB/s against the bare program's 1,616, 1,244 and 1,263. The device gets 2,300 writes and 650 flushes for each GB,
against 6,100 and 270. Sixteen writers gave 1,591, 1,381 and 1,422, and rounds of 4 to 8 MiB 0.96 times the rate, so neither is kept.

**Three nodes do not sustain the lab's rates.** Over 60 s they served 18,596 of 21,143 requests a second without an error, and the GET p99 grew to 8.9 s. The host withheld 0.5 vCPUs.
A run of 4 s is too kind, because overwritten bodies are freed only after 6 s, and punching them out of tmpfs took 5.8% of a profile of overwrites. Ten minutes at that rate were therefore not run.
Ten minutes at 1,500 requests a second, on three vCPUs that other jobs also used, had no error and a GET p99 of 96 ms.

The cold GET p99 beside PUTs, slow clients and overload were not measured again.

## What did not help

| Attempt | Result |
|---|---|
| Combining tiles of up to 1 MiB, without a copy | 2.86 and 2.93 against 3.20 and 2.91 on tmpfs, and 3.16, 3.09 and 3.26 against 3.24, 3.05 and 3.11 on ext4 |
| No authorization round before a tile's body | Within the noise of two profiles, and a key that may not write could upload 8 MiB first |
| Measuring free space only every 100 ms | Not timed. It failed the test that a full disk takes no body, for at most 1% of the profile. |
| The kernel's AES-GCM, which has VAES | This kernel has neither kTLS nor `AF_ALG`. |
| CUBIC instead of BBR | The test namespace refused the setting. The choice stays with the host. |
| Huge pages for tmpfs | Not built: it would speed up only the benchmark. |
