# Copying tiles at 2.5 GB/s

Six missed hours are 27 TB, and a lost body disk is 10 TB. The throttle's ceiling was 1 GiB/s, so the first guess was that
raising it would do. It changed nearly nothing.

`scripts/bench/copy_rate.sh`, tiles of 333 KB on average, 5 to 6 GB in `/dev/shm`, no client load, on a 32-vCPU virtual
machine that other jobs kept at a load of 9 to 57. Each figure is the GB/s of one run's second half. The first three rows
alternated, and so did the last two.

| Code | Donors | After an outage | Empty node | Copy-back |
|---|--:|--:|--:|--:|
| Before | 2 | 0.68, 0.74 | 0.79, 0.80 | 0.42, 0.43 |
| Only the ceiling raised to 4 GiB/s | 2 | 0.68, 0.90 | 0.67, 0.82 | 0.45, 0.41 |
| All changes below, with 12 streams and 128 MiB chunks | 2 | 1.43, 2.21 | 2.15, 2.23 | 2.12, 2.00 |
| The same | 3 | 2.01 | 2.44 | 1.81 |
| **24 streams and 64 MiB chunks** | 3 | 3.04 | 2.70 | 3.09 |

An earlier run of the fourth row gave 2.45, 2.58 and 2.52, and one with four donors 2.29, 2.37 and 2.59. The gain of each of
these changes alone was not measured:

- A fetch asked for 1,024 records and stopped at 1 MiB, so the donor looked up 1,024 records to return three. The limits now
  follow the last reply.
- A stream reads, sends, decrypts and writes in sequence, and there were two for each donor. A chunk of 4,096 tiles was 1.4 GB.
- Damage repair waited for the slowest donor after every 512 keys. The survey now runs ahead of the pulls.

## What keeps live traffic safe

- Fetches of 4 MiB at every rate made a slow copy's time left wrong by 48%, and would be bursts on a slow disk. A fetch now has
  5 ms of the throttle's current rate, from 1 to 4 MiB. Small bodies share the log with client writes, and keep 1 MiB.
- With a linear scale, the higher ceiling would have made the throttle's first rate and each step four times as large. The byte
  rate follows the square of the level instead, and starts at 204 MB/s where it started at 242.

Beside 3,000 GET/s on three nodes, with 12 streams, the copy ran at 0.38 to 0.42 GB/s (before: 0.15 and 0.22), and the GET p99
was 0.73 to 1.11 times that of the seconds before. So under load the throttle, not the copy, is the limit. The likely cause is
that noise in the latency triggers its decreases.

## A donor that has lost a disk

A recovering node took a suspect mark for each record that its first donor could not supply: 750 of 3,000 in the test, and
millions in the lab. It now leaves such donors out of a bulk copy, and asks the other voters before it takes a mark. After a
power loss of all nodes there is no voter to ask, and it takes the marks as before.

## Recycled replies

The donor allocated and zeroed a buffer for each tile, and the puller one for each reply. A `FetchReply` or `DataReply` now owns
recycled buffers, which the server releases once it has encrypted them and the puller once it has committed them. Bodies below
64 KiB are still allocated, because the transport may read those later. Without the server's release, 100 replies of 1 MiB allocate
110 MB (`TestContentOfRepliesIsRecycledOnBothSides`).

The [scheduler](scheduler.md) has replaced the throttle above. Without tile reads, a copy starts at its ceiling.

Three nodes on 20 vCPUs at a load of 5 to 10, 3 GB, one run of each version. Each figure is the GB/s of a copy's second half.

| Code | After an outage | Empty node | Copy-back |
|---|--:|--:|--:|
| Throttle, new buffers | 2.25 | 2.02, 2.28 | 2.02, 1.52 |
| Scheduler, recycled buffers | 2.60 | 2.70, 2.44 | 2.61, 2.11 |

Later, three memory-backed nodes on one 8-vCPU VM rebuilt 4 GB at 1.71, 1.75 and 1.84 GB/s, against 1.39, 1.65 and 1.58 before
the caller decrypted its own reply ([real disks](real-disks.md#the-rebuild)). Nine tenths of the CPUs were busy, at 3.8 to 4.2 core-seconds per GB
for the donors and the puller together.

The two changes in the table were not timed apart. A catch-up of 2 million tiny objects from eight writers without reads, both versions at the
same time, took 16 s after a kill with either, and 11 s before and 12 s after following a reboot. Its limit is the committer, which
was busy 72% of the time at 200,000 records/s, with no part above a fifth of that. Copying in key order was not built.
