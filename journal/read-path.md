# The CPU time of a tile GET

## Problem

At 993034b a cached GET cost up to 3.7 times the CPU of nginx with `sendfile`, and a cold one half as much again. The quorum was 5% of that.
The rest was passes over the bytes: a copy from the page cache or from a huge page, a CRC, a copy into the socket, and the page faults
of buffers that each garbage collection had freed. Throwaway patches had reached 0.61 times for cold tiles and 0.67 for cached ones.
They had a CRC in assembly, and a ring of buffers that was reused without knowing whether a socket still referred to it.

## Method

`scripts/bench/read_cost.sh`, in core-seconds per GB of verified answers, on EPYC virtual machines. **Whole runs in turn were useless:** on an
otherwise idle machine one binary cost 1.10 to 1.42. All clusters of a case now stay up, and get the load in turns of one second.

These hosts use BBR. Its pacing timer leaves the virtual machine twice for each 64 KiB, which was 11 to 27% of a node's profile, and
nginx pays that too. A different congestion control for loopback clients would improve every figure here and nothing in a lab, so there is none.

## What each change gains

One binary with a switch for each mechanism, three server cores, medians of six turns. Cold tiles had one node, and the others three.

| Cold tiles | Core-seconds per GB | GET/s |
|---|---|--:|
| 993034b | 1.13 (1.04–1.26) | 5,744 |
| **All changes** | 0.86 (0.83–1.07) | 7,148 |
| Direct reads into heap buffers instead of the arena of huge pages | 0.99 (0.89–1.21) | 6,028 |
| Each collection frees the idle buffers | 0.92 (0.89–1.09) | 6,953 |
| Socket calls that tell the scheduler | 0.96 (0.78–1.08) | 6,517 |
| Not kept: the descriptor with `O_DIRECT` stays open | 0.85 (0.82–1.03) | 7,193 |
| Not kept: one read in 64 fills the page cache, instead of one in 16 | 0.84 (0.74–0.90) | 7,157 |
| Not kept: CRC-32 with the IEEE polynomial | 0.82 (0.75–0.88) | 7,679 |

| Tiles that fit the tile cache | BBR | Reno |
|---|---|---|
| 993034b | 0.68 (0.62–0.75) | 0.64 (0.53–0.76) |
| **All changes** | 0.52 (0.49–0.60) | 0.48 (0.44–0.62) |
| Copied into the socket | 0.58 (0.51–0.66) | 0.55 (0.53–0.76) |
| Not kept: `MADV_HUGEPAGE` on that part of the heap | 0.45 (0.42–0.66) | 0.46 (0.40–0.55) |
| nginx | 0.37 (0.31–0.47) | |

The raw socket calls have the widest range, but the runtime's monitor thread went from 3.8% of the profile to 0.2%.

## What it costs elsewhere

9d64110 against 993034b, three runs in turn, while four such series shared one 32-vCPU machine. That commit has other changes too.

| Case | 993034b | 9d64110 |
|---|---|---|
| `cold.sh` at 75% of 30 MB/s, p99 in ms | 147, 63, 61 | 57, 65, 64 |
| `DISK=real LOAD=max`, 384 MiB and four times that data, core-seconds per GB | 2.26, 1.67, 1.73 | 1.78, 1.59, 1.54 |
| Its GET/s, with the CPUs not saturated | 6,333, 9,287, 9,104 | 7,760, 9,158, 9,511 |
| `overload.sh`, tile GETs, two runs: highest rate | 11,585, 13,866 | 14,945, 19,578 |
| The viewer's p99 at twice that rate, ms | 1,147, 967 | 1,114, 688 |
| `slow_clients.sh` on three nodes: p99 while 1,100 slow readers start, ms | 1,606, 410, 238 | 360, 672, 426 |
| The p99 afterwards, two runs | 32, 25; 11, 18 | 11, 13; 9, 8 |
| Peak memory in MiB, two runs | 1,452, 1,466 | 1,645, 1,893 |

The peak memory was higher, [which is fixed](garbage-collection.md#the-peak-beside-slow-clients). The same commit allows 256 MiB more [garbage](garbage-collection.md).
With three nodes on three saturated cores, `DISK=real` served 4,351, 5,470 and 4,599 GET/s against 3,878, 3,680 and 3,228.

### Cold tiles beside direct writes

`cold.sh` with three nodes of 512 MiB and five times that data, at 75% with a PUT for every 10 GETs. Cells have the GET p99 in ms. No GET failed.

| Disks | 993034b | With direct writes |
|---|---|---|
| 30 MB/s, in turn, 14 s | 180, 193, 193 | 213, 193, 209 |
| 30 MB/s, both at once on a busy machine, 25 s | 279, 410, 172 | 344, 426, 176 |
| One virtual disk for all, 1,470 GET/s, in turn | 10, 40, 61 | 117, 60, 64 |

With equal requests the limited disks have 1.06 times the p99 (1.00 to 1.23). They read up to 2% more, so the guess is that the arenas of the PUT path take page cache from so small a node.
The virtual disk's own speed changed too much for a verdict, and the host withheld CPU time in the run with 117 ms. Its medians were 1.6, 1.8 and 3.3 ms against 2.6, 3.4 and 3.7, which needs a quiet disk to settle.

## Sending by reference (5842fd6)

A socket can refer to pages long after the call that sent them. On loopback it does so until the receiver has read them, so even their
acknowledgement proves nothing.

| Option | Verdict |
|---|---|
| Verify the page cache in place, then `sendfile` | Wrong. A later hole zeroes the pages on ext4, but not on tmpfs, where benchmarks run. |
| `vmsplice` of recycled buffers, reused once `SIOCOUTQ` is 0 | Wrong for a gateway on the same host |
| `MSG_ZEROCOPY` | It reports completions, but loopback copies anyway, so no gain could be measured here. |
| Cold reads into new huge pages, `vmsplice`, then `MADV_DONTNEED` | 108 µs for a tile in a bare program, against 124 with a copy and 81 with the unsafe reuse. That is 5% of a GET, and one stalled socket would pin 2 MiB that nothing accounts for. |
| A tile cache outside the heap | Each reader would need a reference count, and a mistake sends zeros. |
| **A tile cache in the heap, whose finalizer calls `MADV_DONTNEED`** | Chosen |

The collector already knows when no Go code refers to an entry. The finalizer then unmaps its pages before the heap can reuse their addresses, and the
kernel keeps them for any socket. So the cache counts toward the heap's limit as before, and no interface changed. After an eviction a socket pins
only the pages that it would otherwise have copied, within the same socket buffer limits. The sender asks package `immutable` by address, so no caller can pass a wrong flag.

A pipe is held only during one `vmsplice` and `splice`. What the socket refuses is dropped from it, so a slow client holds no descriptor.

Pinning pages of 4 KiB is 10.6% of the profile, against 3.0% for huge ones. But each eviction splits a huge page, so the advice in the table helps mostly
a fresh cache. It also stays on that part of the heap, where a page fault may then wait for the kernel to compact memory. Lasting huge pages need eviction by
segments, and a budget for the segments that slow clients pin.

`TestUnreadTilesSurviveHolesEvictionsAndBufferReuse` failed on ext4 and XFS without `MADV_DONTNEED`, and with references to every buffer. With references to the page cache it failed on ext4.

## The arena (e793398)

A cold read went into a huge page and was copied out. It now stays there until it has been sent. The 64 MiB that those pages had are one arena, from which
a read takes the lowest free range when its turn at the disk comes. A waiting read has no buffer. This is the only memory that the collector does not
free, so a forgotten reply would shrink it. That would cost speed and never an answer, and `plenum_huge_buffer_bytes` shows it. A cleanup
that takes such buffers back was rejected, because a slice of one can outlive its reply.

## TLS (720b814)

HTTP/1.1 copied 32 KiB for the timer's sake, and then made a system call for each record. Now up to 126 KiB are encrypted into one write. The
ciphertext is that copy. Pieces of 63 KiB cost the same within the noise. [HTTP/2](http2.md#frames-from-the-handler) uses the same sender.

## What did not help

| Attempt | Result |
|---|---|
| Profile-guided optimization | 75 µs for a 4 KiB GET with and without it, in eight turns. The first build took 260 s of CPU. |
| A library's vector CRC-32C | There is none. `klauspost/crc32` uses AVX-512 only for the IEEE polynomial, as the standard library does. |
| Touching a block's cache lines before its CRC | 24 µs instead of 27 for a tile from the disk, but 18 instead of 14 for one in the cache. IEEE takes 15 and 12. |

## What stands in the way

Percent of a cold GET on one node, which costs 0.86:

| Part | Share | What would remove it |
|---|--:|---|
| TCP on loopback, with the receiver's side and the timers | 31 | Nothing. nginx has it too. |
| The copy into the socket, and clearing its pages | 11 | `MSG_ZEROCOPY` on a real network card |
| CRC-32C | 12 | Half of it: the IEEE polynomial in a later disk format |
| The direct read, with its `open` | 8 | A third of it: open descriptors. A lab has 60,000 body files, so few would stay open. |
| The buffered sixteenth of the reads, and the caches that it fills | 9 | A filter for tiles that are read only once. It needs more data than these machines hold to show a gain. |
| Choosing a copy, the goroutine that a hung disk may keep, and the disk's queue | 13 | |
| HTTP, the signature, the quorum, the scheduler and the collector | 16 | |

A tile from a peer's disk cost 3.13 (2.75–3.75) on both nodes together, against 3.72 (3.42–4.37), with two busy cores and all reads forced to peers.
Of that, the sockets between the peers are about 30%, AES-GCM 15%, and the scheduler with its monitor 14%. No copy in user space remains.

## The three targets that stay missed

The targets are 0.65, 0.67 and 0.85 times the CPU time of 993034b, and the ratios on an idle machine were 0.76, 0.77 and 0.93. A second engineer, also a model, measured again on two cores of a busy one,
with three nodes, or one for cold tiles, and six turns. Each sample of one second's profile counts for one part, in percent.

| | Cold | In the tile cache | Beyond it |
|---|--:|--:|--:|
| Core-seconds per GB of 993034b | 1.00 (0.82–1.06) | 0.68 (0.63–0.72) | 0.85 (0.72–0.99) |
| Now | 0.83 (0.79–0.91) | 0.58 (0.53–0.61) | 0.79 (0.63–0.95) |
| TCP on loopback, its timers, and waking the receiver | 27 | 41 | 30 |
| Copying into the socket, or passing it pages | 15 | 19 | 12 |
| Reading the page cache | 6 | 3 | 20 |
| Direct reads, with `open` | 9 | | |
| CRC-32C | 13 | 1 | 5 |
| Choosing a copy, and the disk's queue | 7 | | |
| The quorum | 4 | 8 | 7 |
| The scheduler, the collector and page faults | 5 | 9 | 10 |
| HTTP, the signature and all else; no function has over 1.4 | 14 | 19 | 16 |

From the idle machine's ratios, each target needs 9 to 14% less. What could give that, and why it was not built:

| Row | Means | Gain | Obstacle |
|---|---|---|---|
| Cold | Send from the arena by reference | Up to 15% | The throwaway patch reused buffers that a socket could still read. The safe form gained 5%, and `MSG_ZEROCOPY` copies on loopback, so it needs real network cards to be measured. |
| Cold | A vector CRC | 5% | `klauspost/crc32` is still at 1.3.0, without one for this polynomial. Another polynomial changes the disk format and the checksums that peers share. |
| In the tile cache | Huge pages | 13%, measured above | A request's page fault could wait for the kernel to compact memory, and each slow client could pin 2 MiB. The lab would gain that on about a third of its reads. |
| Beyond it | Page cache reads that do not tell the Go scheduler | At most 5%, estimated | `RWF_NOWAIT` can block on recent kernels. A hung disk would then stop the next garbage collection, and so the node. |
| Beyond it | A mapping instead of `pread` | At most 9%, the lookup of each page | A page fault on a hung disk has the same effect. Much of that cost belongs to tmpfs. |
