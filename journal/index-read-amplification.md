# Bounding the index's read amplification

## The problem

Three clients wrote sequential keys to their own buckets while a node was down. Its catch-up then stopped for good,
and idle nodes had a read amplification of 12 to 30. `scripts/bench/catch_up.sh results 3` reproduces it with cca5136:
the catch-up stopped at 3.6 of 12 million objects, and the nodes peaked at 13, 13 and 11.

Bulk applies waited while level 0 had more than 8 *sublevels*. Pebble 2.1 does not compact by that number, although
its comments say so. It scores level 0 by the *depth*, the most files that contain any one key, or by the file count
against a threshold of 500. A file's sublevel is one above the highest file that it overlaps. So a chain in which each
file overlaps only its predecessor has a depth of 2 and any number of sublevels. Sequential writers build such chains
once flushes are split between their key ranges. The apply waited for Pebble, and Pebble for more writes.

Small tests could not find this. A flush below the 4 MiB file size is one file, and contains the key of the log
position, so all files overlap and depth equals sublevels. Neither did 1, 3 or 8 sequential writers of 4 KB values
reproduce it in 24 flushes of up to 24 MiB. The regression test builds the chain directly, from 5 MiB inline values.

## Options

The only trigger that bounds the sublevels is the file count, since every sublevel has a file.

| Option | Idea |
|---|---|
| Wait for depth instead | Ends the stall, but leaves the sublevels unbounded. Not built. |
| Manual compaction | `DB.Compact` flushes an overlapping memtable first, which adds a sublevel, and then rewrites the range in every level. Not built. |
| **Files** | Compact from 4 files on. A full flush has about five, so nearly every flush starts a compaction, but only of the ranges that it touches. |
| Single file | The same, with each flush as one file. Four flushes share a compaction, which rewrites the whole base level, one at a time. |

A trigger alone is no bound, because compactions can fall behind. So a flush also waits while level 0 is full. The wait
is in the file system's `Create`, which covers the committer's flushes, those before a segment is deleted, and those
that Pebble starts. Pebble's own write stall counts depth again, and cannot be interrupted.

## Measurements

`CGO_ENABLED=0 go test ./internal/store -run '^$' -bench KeyOrder -benchtime 1x -store.records 12000000`, on tmpfs, on
a shared 32-vCPU VM. Each figure is one run. The first four rows ran at the same time, and the last two later under
more load, so compare their rates with care. The first row has the wait removed, so that it cannot stall.

Each cell has thousand records/s, write amplification, and peak read amplification.

| Variant, MiB of base level | 3 sequential | 8 sequential | Reverse | Random | Half deletes |
|---|---|---|---|---|---|
| cca5136, 256 | 367, 1.8, 10 | 348, 3.9, 10 | 394, 1.4, 8 | 170, 4.6, 9 | 127, 6.3, 8 |
| Files, 256 (**kept**) | 373, 2.6, 6 | 360, 5.3, 9 | 387, 2.7, 6 | 172, 7.9, 6 | 128, 8.2, 8 |
| Single file, 256 | 221, 3.8, 9 | 238, 3.9, 9 | 206, 3.9, 9 | 153, 4.0, 9 | 106, 5.4, 9 |
| Single file, 64 | 261, 3.2, 9 | 302, 3.5, 9 | 305, 3.1, 9 | 172, 3.7, 9 | 120, 5.4, 9 |
| Files, 64 | 294, 3.2, 6 | 278, 4.8, 6 | 356, 3.0, 6 | 162, 5.3, 6 | 90, 6.9, 6 |
| Files of 16 MiB, 64 | 268, 4.0, 9 | 257, 4.0, 9 | 308, 3.5, 9 | 131, 4.8, 8 | 95, 5.8, 9 |

The first guess was that a single file would win, since it makes depth, sublevels and file count one number. It writes
the least for random keys, but its compactions cannot run in parallel, and sequential keys are what rigs write.

The kept variant applies as fast as before. It writes 1.3 to 2 times as many index bytes, and takes 9 to 32% more CPU
per record. A uniform lookup in the idle index took 21, 21, 22, 18 and 14 µs, against 21, 22, 23, 24 and 16: no change
beyond the noise for sequential keys, as expected, since a sublevel without the key costs only a search in memory.

After that round, level 0 was made to count as full one sublevel earlier, because a compaction can start a new level
without emptying a sublevel. With 48 million records, both variants at the same time:

| Variant | Order | Thousand records/s | CPU µs per record | Write amplification | Read amplification, peak and idle | Lookup, µs |
|---|---|--:|--:|--:|---|--:|
| cca5136 without its wait | 8 sequential | 398 | 12.3 | 4.0 | 13, 6 | 26 |
| Kept | 8 sequential | 389 | 13.4 | 5.2 | 8, 4 | 27 |
| cca5136 without its wait | Reverse | 313 | 8.4 | 2.1 | 20, 7 | 26 |
| Kept | Reverse | 314 | 9.0 | 2.6 | 8, 4 | 27 |

## Real processes

`scripts/bench/catch_up.sh results WRITERS`: three nodes with default settings on tmpfs, 12 million missed writes, and
4,400 requests/s during the catch-up. One run each, at a load average of 45 to 130. Every run ended with equal digests
and no failed request. Nodes refresh the sampled metric about once a second.

| Writers | Killed, s | Rebooted, s | Peak read amplification on any node |
|--:|--:|--:|--:|
| 3 | 99 | 89 | 6 |
| 8 | 107 | 83 | 8 |

The killed case with three writers took 55 s when the machine was less busy. The proofs that a puller seeks cost nothing
measurable. With 3 million writes, beside a build that skips them, the two cases took 45 and 31 s against 43 and 35 s.
With three nodes a proof asks one more voter, and with seven it asks three, which was not measured.

Later runs had 8 vCPUs, six of them for the nodes, and ext4. Each ended with equal digests and no wrong answer. The GET p99 on the other
nodes was 10 to 26 ms during a catch-up and 2 to 9 ms after it, on CPUs that the copy shares.

| Commit | Writers | Killed, s | Rebooted, s | Peak read amplification on any node |
|---|--:|--:|--:|--:|
| a195e92 | 3 | 143 | 193 | 6 |
| a195e92 | 8 | 195 | 238 | 7 |
| 75cc1c6 | 8 | 144 | 326 | 8 |

The flushes, the size of the levels and the wait of bulk applies have [changed since](catch-up.md). The two rules are the same.

## Limits

- The bound of 9 needs at most four levels below level 0, which is about 290 GB of index, or 3.7 billion objects.
- Nothing waits for compactions that lack space or fail, because freeing space takes deletes and a flush. Level 0 can
  then grow, and the status reports the stalled compaction.
- An index from cca5136 keeps its sublevels until the compaction that starts when it is opened.
