# The CPU cost of a catch-up

## The problem

A node that has missed 80 million writes should copy them in 10 minutes, which is 135,000 records/s, and an empty one 150,000/s.
The scheduler gives only the CPU time that readers can spare, so the cost of a record decides. It was 42 µs on the receiver.

The **small case** is three processes on one 8-vCPU EPYC VM, seeded by `test/scale` with 14.4 million objects, of which one node
lacks 6.4 million writes. The **large case** is two processes with 54 million objects, of which one lacks 24 million writes. Nine in
ten of those writes append to eight key ranges, and the others overwrite or delete random old keys. There are no clients. CPU times
are of the whole process, with its start and tombstone collection. Each figure is one run, and runs vary by about a tenth.

## The roofline

| µs for each record | Least | First profile, small case | Later profile, large case |
|---|--:|--:|--:|
| Receive and decode | 0.2 | 0.8 | 1.0 |
| Look up the current entry. A random key costs one block, 20 to 45 µs. | 2 | 5.7 | 6.6 |
| The committer: decide, log, two skip list inserts, digests | 2 | 7.7 | 6.5 |
| Flush, and compact. One pass over a record takes about 1.6 µs. | 1.6 | 24 | 8.4 |
| Garbage collection, tombstones, the runtime | | 12 | 4 |

The least is about 6 µs. The committer is one goroutine, so its 6.5 µs also bound the rate at 150,000 records/s.

## Compaction

The index wrote each record 13 times. Level 0 was compacted from four files on, which was after every flush, and eight writers
and the overwrites touch the whole key range. So each 19 MB flush rewrote a base level of 256 MB. A slow copy is the worst case,
because flushes share a compaction only while compactions are behind. Earlier benchmarks ran at full speed into an empty index,
and so showed 5.

A variant of `BenchmarkKeyOrder` applied 6 million such writes, newest first and at most 110,000 a second, to 24 million records:

| Variant | Write amplification |
|---|--:|
| Before | 13.3 |
| Compact at a depth of 4, not by file count | 8.6 |
| The same with a base level of 48 MB | 7.6 |
| One file for each flush, four to a compaction, base level of 64 MB | 5.5 |
| The same without Pebble's compactions of tables that are dense in deletions | 4.5 |
| The same with a base level of 256 MB | 6.7 |
| Depth of 4, 64 MB, no such compactions, and tables that end at the gaps between stored keys (73e7560) | 3.2 |
| The same without overwrites | 1.1 |

**Kept:** two files for each flush, so that the two halves of the key space compact in parallel, and a base level of 64 MB.
A level is now 16 times the one above, so 180 million objects still take three. Density compactions start at 90% deletions, not 10%.
Real processes gain less than the table says: 6.9 in the large case, and 7.7 in the small one, whose index has only two levels.

**Splitting at gaps** writes the least, and gives what ingesting sorted tables would, without a second way into the index. A run of
new keys gets a table of its own, which Pebble moves down without rewriting it. It lost because it needs level 0 to be compacted
by depth alone, which [once stalled a catch-up for good](index-read-amplification.md), and makes tables of 1.4 MB: about 8,000 for
180 million objects, which is the whole budget of open tables. Its figures are also flattering, since these runs ended before level
0 reached its file limit. The first version put the boundaries at sampled keys and gained almost nothing (5.7 against 5.9): the keys
beyond the samples stretched the neighboring table over the whole run. It is the next thing to try.

`BenchmarkKeyOrder`, 8 million records into an empty index at full speed, the three builds at the same time. Each cell has CPU µs for
each record, and write amplification. The old layout is at its best here, because its base level is still filling.

| Build | 1 writer | 3 writers | 8 writers | Random keys |
|---|---|---|---|---|
| Before | 8.5, 2.6 | 9.2, 2.8 | 10.8, 4.1 | 18.3, 6.1 |
| Kept | 8.0, 2.5 | 9.3, 3.3 | 10.6, 4.1 | 16.0, 4.4 |
| Splitting at gaps | 6.3, 2.0 | 6.7, 1.6 | 6.8, 1.5 | 14.9, 3.8 |

**Copying in key order** was rejected on paper. It would make the lookups on both sides sequential, and save about 5 µs on the
receiver. But each donor would scan all its keys for any outage, the version index and its run digests would get the random inserts,
and a proof after a reboot could no longer compare one range digest.

## The other changes

The gains are from profiles, not from runs with one change each.

| Change | Gain |
|---|---|
| A batch reads each run of neighboring keys in one bounded scan | Filter seeks remain only for the random tenth of the keys |
| Tables are written in 64 KiB, not 4 KiB | Their system calls took 5.5 s of 65, and now 0.8 of 59 |
| A bulk apply waits only while a flush waits, not whenever level 0 is full | One memtable of slack |
| Pooled batch slices, no copy of the items, proofs without a query, no second encoding to count bytes | These allocated about 1,300 bytes for each record, and now 100 |
| A vote for a committed version skips the promise table | 0.4 µs in the committer |
| A large commit's entries are sorted and encoded while the log syncs | 0.6 µs in the committer |
| The slot file is copied from memory, where it was computed by reading the log again | 1 µs and 750 bytes, on every node and for every write |
| The first pass starts with the first status reply | 4 s after a kill |

A key is a neighbor only within its directory. The first rule also matched `rig1/0001` and `rig2/0001`, and a scan between those
could step over the deletion markers of a whole acquisition. Six streams instead of two for a single donor were tried, and dropped
because they skew the estimate of the time left.

## Results

Each cell has thousand records/s, and CPU µs for each record on the receiver and on all donors. The large case ran for 150 s, with
one donor and so two streams. The read amplification was at most 8. The later build also has other work on the store.

| Case | Before (e3fb11f) | After (6c5724e) |
|---|---|---|
| Small, after a kill | 100, 42, 17 | 135, 29, 12 |
| Small, after a reboot | 101, 43, 14 | 135, 28, 12 |
| Small, empty disk | 172, 19, 11 | 219, 15, 9 |
| Large, after a reboot | 85, 43, 12 | 103, 30, 9 |

`LOAD_SCALE=0 WRITE_COUNT=1000000 scripts/bench/catch_up.sh results 3`, six alternating pairs against 84a9951, the last commit before proofs:

| Seconds | 84a9951 | After |
|---|---|---|
| After a kill | 10.9 to 11.1 | 6.8 to 7.0 |
| After a reboot, until the node votes | 3.50, 4.40, 3.87, 4.47, 5.12, 4.71 | 3.52, 4.05, 3.63, 4.28, 4.15, 4.54 |

The gain after a kill is the earlier start. The script used to time by the metrics, in whole seconds, and those change only every 2 s.

## Beside readers

In the small case the receiver got four CPUs and 4,400 GET/s, and the two donors three CPUs and no clients. The copy gave a GET p99
of 18 ms at 83,000 records/s with whole fetches as commits, and 17 ms at 64,000 with each commit split into 256 records (e2fc765).
With fetches that follow the scheduler's batch size (**kept**) it was 13 ms at 64,000. The quietest window after a copy had 2 ms, but
most had 9 to 44 ms, probably from tombstone collection on the unpaced donors. So this compares the variants, and does not show the
bound of 1.25. The scheduler did not fall to its floor. A likely reason is that a returning node has never seen a healthy baseline,
and that index compactions and the donors' work go on during its probes.

## What remains

The cost fell by 30%, not severalfold, and the large case misses the rate even without clients. A tenth of random keys costs more than the other nine tenths: its lookups take 4.7 µs
for each record of the batch, on the receiver and again on a donor, and it makes compactions rewrite the lower levels. The
committer has no large item left. Its time is spread over skip list inserts (1.8 µs), the log (0.8), decisions (0.8), derived
keys (0.8), and splitting and updating runs (1.1). Going beyond it needs memtable inserts in parallel.
