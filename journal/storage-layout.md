# Storage layout: a segment log that is also the write-ahead log

Every node stores every tile, so each byte written twice is paid seven times, and each PUT waits for a sync on four
nodes. The aims were one sync per group of writes, at most 1.2 bytes written per byte stored, a restart that does not
depend on the key count, and no state in which a damaged disk looks current.
Bodies above 16 KiB have since left the log: see [body-files.md](body-files.md).

All figures are from one 32-vCPU EPYC VM with ext4 on a virtual disk. Other builds and tests ran throughout (load
average 45 to 160), so compare only figures from the same round.

## What the log records

| Option | Replay | Cost | Verdict |
|---|---|---|---|
| Requests (apply, purge, relocate) | Decides again, with one index lookup per record | About 500,000 unflushed records at 20 to 30 µs each are 10 to 15 s. Every rule needs a replay twin. | Rejected on that estimate |
| Pebble's batch bytes | Applies them | Each key twice, plus digests and counters in each frame. A rebuild must parse index internals. | Rejected, not built |
| Outcomes: the new entry and a summary of the old one | Publishes them, with no lookup | One more byte for a new key, about 30 for an overwrite | **Chosen** |

Commit and replay share one function, `publish`. A relocation whose compare-and-swap fails is never logged, so no
replay can restore a purged record. The summaries are valid only for the index that they came from. After a gap in
the log, and in a rebuild, the replay looks them up again, and a flag in the stored log position keeps it doing so
across a crash.

## Appending against preallocation

A microbenchmark had shown 412 µs for a 16 KiB append with `fdatasync`, and 132 µs for overwriting written blocks,
which needs no file system journal commit. So overwriting looked like a threefold gain. Three variants ran
alternately, three rounds each, with `go test -bench 'BenchmarkApply' -benchtime 1500x ./internal/store`. The cells
are the p50 of a durable `Apply` in µs.

| Variant | 4 KiB, 1 writer | 4 KiB, 4 writers | 16 KiB, 1 writer | 16 KiB, 4 writers | Written per stored byte |
|---|---|---|---|---|---|
| Append (**chosen**, 9f62ab5) | 387, 510, 431 | 824, 1256, 1007 | 478, 581, 463 | 884, 1119, 936 | 1.01 to 1.04 |
| Write 256 KiB of zeros ahead of small frames (f108241) | 212, 447, 282 | 552, 677, 587 | 306, 378, 317 | 1081, 1001, 667 | 2.0 to 2.1 |
| `fallocate` the segment (one line, not committed) | 698, 692, 511 | 1048, 998, 1021 | 603, 532, 525 | 1211, 1047, 1069 | 1.01 to 1.04 |

The last column is the store's own count of log bytes. It leaves out the index and the file system's journal.

- Zeros gain a factor of about 1.5, not 3: 0.06 to 0.2 ms for one writer, against a PUT budget of 20 ms. They double
  the writes, and with four 16 KiB writers the gain was within the noise and p99 was worse in all three rounds.
- `fallocate` gains nothing. Converting an unwritten extent is a journaled change too.
- Recycling dead segments would give the gain of zeros without the writes. It was not built: a store that mostly grows
  has none to recycle, and a reader of an overwritten body could no longer rely on its open file.

With 256 KiB bodies, appending writes 1.001 log bytes per stored byte, at 215 to 573 MB/s on the shared disk.

## Checksums after the body

With a CRC after each block, a multi-block body must be moved together before it is sent. With CRCs in the index, a
333 KB tile adds 44 bytes to it. So the CRCs follow the body as a table: a whole body is one `pread` and is verified
in place, and a range takes a second, small read. The version seeds the CRCs, which costs nothing and turns a wrong
offset into a checksum failure.

## The witness is a hash, not a commit number

The first design was (incarnation, commit number), with any disk at or above that number accepted. Two cases break it:

1. Commit 101 is synced and copied to a backup, and the process dies before the witness update. The disk is restored to
   commit 100, rightly votes, and acknowledges another commit 101. The backup now has the same incarnation and number.
2. A voting node takes a new incarnation and is killed before the witness update. It would recover needlessly.

A hash chain over the frames answers both: the witness must equal the hash at the last commit or the one before. It is
also one word, so an update is one store into a mapped page and cannot be torn.

## Damage in the middle of the log

A frame is written only after its predecessor is synced, so an intact frame after a bad one proves damage. Cutting the
log there gives a consistent but older disk, and throws away acknowledged data that a single node cannot get back.
Skipping the bad frame keeps the data, but may skip a tombstone while keeping the epoch that vouches for it. So the
replay skips, and marks the disk stale. Header checksums include a random salt and the offset, so the search for the next
frame cannot be misled by a body that contains one.

## Pebble must never see a failed manifest write

Pebble calls `Fatalf` when a manifest write fails. The first version let `Fatalf` return and refused all further writes.
The tests passed, until a run under the race detector, which turns on Pebble's invariant checks, panicked: its level 0
state is updated before the write. Now a stopped store discards manifest writes and reports success, and only table
writes fail. Pebble's write stalls cannot be interrupted either, so they are off and the committer waits for flushes
itself, where a stop can wake it.

## Do the tests find bugs?

Thirteen bugs were planted, one at a time, and each failed at least one test: no sync of the log, of its directory or of
a blob; no validation of prefetched lookups; relocation without compare-and-swap; an ignored gap; a torn body kept; the
witness kept after a failure; a witness that only counts commits; unseeded CRCs; a run merge that drops a digest; ignored
pins; and no epoch check.
