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

## What remained after the first round

The cost fell by 30%, not severalfold, and the large case misses the rate even without clients. A tenth of random keys costs more than the other nine tenths: its lookups take 4.7 µs
for each record of the batch, on the receiver and again on a donor, and it makes compactions rewrite the lower levels. The
committer has no large item left. Its time is spread over skip list inserts (1.8 µs), the log (0.8), decisions (0.8), derived
keys (0.8), and splitting and updating runs (1.1). Going beyond it needs memtable inserts in parallel.

## The second round

The case is now `test/scale`'s history in the rigs' order: three processes on 8 vCPUs of a shared 32-vCPU VM at a load of 20 to 50, 28.8 million
objects, of which one node lacks 12.8 million writes. The receiver is on ext4 and the donors on tmpfs. There are no clients, and times
include the start. Each cell has thousand records/s, and CPU µs for each record on the receiver and on both donors.

| Case | Before (64977c9) | After |
|---|---|---|
| After a kill, three alternating runs | 186, 17.2, 6.8; 215, 16.4, 6.4; 218, 16.7, 6.4 | 278, 12.3, 5.4; 278, 12.4, 5.4; 281, 12.4, 5.5 |
| After a reboot | | 297, 11.9, 5.7 |
| Empty disk, an hour apart | 241, 13.0, 6.4 | 345, 10.1, 5.3 |

The later build also has other work, such as Bloom filters without the version keys. Two builds in between reached 320 when the machine was quieter.

| µs for each record, by profile | Least | Before | After |
|---|--:|--:|--:|
| Receive, decode, check the promises | 0.2 | 0.8 | 2.1 with the next row |
| Look up the current entries: about 40 seeks for 1,024 keys | 0.3 | 1.6 | |
| Encode the index batch, beside the log's sync | 0.3 | 0.7 | 0.7 |
| The committer | 0.8 | 3.3 | 2.0 |
| Flush and compact. Three levels take four passes of 0.9 µs. | 3.6 | 5.6 | 4.2 |

The least, about 5 µs, is an estimate for this index. The committer and its syncs now allow about 350,000 records/s.

### Each change by itself

Three alternating rounds of 17 s, with one change switched off. The complete build made 314, 300 and 261 thousand records/s, so the rates
do not resolve the small changes. Their gain is the CPU time of the affected function in 10 s of each run.

| Change | Thousand records/s without it | Its own gain |
|---|---|---|
| With slow syncs, more keys share a commit. Here each sync was delayed by 10 ms. | 113, 120, 107 | 176, 203, 187 with it |
| Ten streams also with two donors. Four left the commits half empty. | 234, 289, 259 | Twice the records in a commit; nothing with six donors |
| The derived keys are encoded during the sync too | 288, 293, 273 | The committer: 6.8, 7.1, 6.6 s to 6.4, 6.3, 5.4 |
| Prefetches overlap the cache misses in the slot, change and promise tables | 274, 289, 284 | The committer: 6.9, 7.2, 7.4 s to the same; slot lookups: 0.6, 1.1, 0.5 s to 0.3 |
| Radix sort of a batch's keys | 285, 291, 281 | Sorting: 1.9, 1.5, 2.0 s to 0.6, 0.6, 0.8 |
| The table of recent changes keeps hashes, and a group's map is built on demand. The table's false positives were lookups in the committer. | 293, 286, 256 in an earlier build | 327, 301, 278 with it; the committer: 7.9, 7.4, 6.6 s to 7.0, 5.8, 5.8 |
| Tables of 2 MiB in the two upper levels | | Write amplification, below |
| A donor recycles its reply's items | | They were a quarter of a fetch's allocations; not timed |

The first row probably explains the 19 minutes at full size. Beside client writes a commit took one fetch of 1,024 records, and a sync on Btrfs
took 11 ms, which gives 70,000 records/s. Only the cost of keys shrinks with the sync time. The limit on bytes stays, or else a disk that is
limited by bandwidth would get ever longer syncs.

Compaction was varied with 8 million such writes, newest first at 200,000 a second, and 0.5% random overwrites. Three variants ran at a time.

| Variant | Write amplification | User CPU against the old layout |
|---|---|---|
| Tables of 8 and 16 MiB in the two upper levels, as before | 5.5, 5.5, 5.8, 5.9 | |
| 2 and 2 MiB (**kept**); 2 and 4; 4 and 4 | 4.6; 4.9; 4.7, 4.9 | About 12% less |
| 2 and 16; 4 and 8; 8 and 4; 16 and 8 | 5.2; 5.5; 5.8; 5.4 | |
| A base level of 16 MB, and levels 32 times apart | 7.1 | 9% more |
| No compactions of several levels | 5.8 | |
| MinLZ | 5.9 | 4% more |
| No compression above the last level | | 4% less, for more bytes on the disk |
| Row blocks; also without compression in two levels | | 6% less; 15% less. Not kept, because they need an older table format. |

Ingesting sorted tables was not built. It would save at most the committer's inserts and two passes, under 3 µs, for a second way into the index.

### On separate machines

`scale --objects 14400000 catch-up`, 6.4 million missed writes, seven servers on ext4, one run each. Every run had a read amplification of at most 8.
The load starts with the catch-up, on nodes with cold caches, which weighs far more in these runs than in one of several minutes.

| Servers and load | The returning node's clients | Seconds | GET p99, healthy and during, ms | The same through the returning node |
|---|---|--:|---|---|
| 4 vCPUs, half the lab load, an earlier build | Stay | 68 | 20, 125 | 15, 188 |
| 8 vCPUs, lab load | Stay | About 45 | 56, 90 | 18, 122 |
| 8 vCPUs, lab load | Follow the health check | 32 | 58, 90 | 17, 213: its clients left within its first second |

So the rate is 200,000 records/s behind a load balancer, and 140,000 without one. **The latency bound is missed.** The second run was ended before its own
healthy phase and verdict, and the empty disk was not run. One of the larger VMs was slow even when healthy (p99 100 ms). In the last row, three donors
went from 16 to 19 ms to 26 to 31 ms after the first two seconds, and two more to 52 and 94 ms. That run also had 397 connection errors, all on
connections that the generator had left unused for 30 s; it now reconnects. The remaining causes:

- **Garbage collection on the donors.** Without cgo, Pebble's block cache is in the Go heap, and Pebble cannot read a block without caching it. A
  collection marked for 90 to 130 ms every 7.5 s, against every 12.5 s afterwards. That is 1.6% of the time against 0.9%, so it sets the p99.
- **The baselines.** The returning node took its first seconds for its baseline, and its budget stayed above 150 ms. Its copy was therefore hardly slowed.
- **Round trips.** A key that the node lacks needs its body from a peer. Asking a majority of peers at once removed another round trip: 15% of its
  rounds were widened, against 79% in the first row.

A node that is behind cannot serve as fast as the others, so it now fails a health check. In these runs that was `/-/ready`. Its released meaning had to stay, since an
orchestrator would wait for a whole catch-up, so the answer moved to `/-/current`. A node fails it only while all others are current, which
bounds the extra load at what they carried during the outage. Its peers also ask it last; that gain was not measured by itself.

`scripts/bench/catch_up.sh results 8`, with three nodes on six shared vCPUs and tmpfs, took 114 s after a kill and 282 s after a reboot, with equal digests
and a read amplification of at most 8. The GET p99 was 11 to 18 ms during the copies, and 2.5 to 4.6 ms afterwards. That exceeds the scheduler's budget, which
probably set these rates, since both cases are equally fast without clients.

### Slow GETs after a pause

In the `day` step, GETs through a node that had resumed took up to 4.6 s. The guess was its catch-up. On three local nodes with the lab load of
three, and a pause of 20 s, GETs that were scheduled 2 s after the pause took 3.6 s, while a health check on a new connection took 6 to 23 ms. They waited
in the generator, which had queued 20 s of requests for that node, and the node served those at its CPU limit of four times their arrival rate.

No server can shorten a client's queue. `plenum bench --health-path` now moves a failed endpoint's share to the others, and `test/scale` checks `/-/live`, so a
resumed node gets its whole share at once, however far behind it is. The slowest GET then took 0.4 s around the end of the pause, and 58 ms from the
second second on. The first version (9f4375a) inferred silence from the queue, and could not follow a health check.
The figures of `day` are therefore not comparable with earlier ones, and no report counts the diverted requests. A live node that stalls for 1 s still
misses the limit, by the GETs that already wait for it. The latency through a returning node can be judged only with `/-/live`.

### A single blob was paced twice

A test of the time left failed at random, because a blob of 60 MiB took 115 s at 1 MiB/s. Each chunk waited for the donor's scheduler and then for the puller's.
The two waits now overlap, and it takes 67 s with the other records. A single stream of tiles still has both waits, which matters only with a ceiling below 128 MiB/s.

## The third round

At full size a record took 20 µs of the returning node's CPU time, and the plan was to ingest sorted tables. The case here is three processes with `test/scale`'s history of 36 million
objects on tmpfs, of which one lacks 16 million writes and has five vCPUs. The donors take 1,000 overwrites a second, of keys with a Zipf distribution. Each figure is one run, on a machine
that other jobs kept busy. A first profile had 55% in flushes and compactions, 15% in the committer and 7% in lookups.

| Build | Thousand records/s | CPU µs on the receiver | On both donors, with the overwrites | Write amplification |
|---|--:|--:|--:|--:|
| Before (cd7384f) | 264 | 12.6 | 8.0 | About 5.4 |
| Larger fetches, ranges of absent keys, runs split from memory, recycled items, and flushes of 128 MiB | 411 | 8.2 | 5.0 | 4.3 |
| Also tables that end at new keys (**kept**, 46b1c48) | 473 | 7.7 | 4.8 | 3.7 |

The default ceiling is 500,000 records/s, so the last row spent part of its time there.

### Why nothing is ingested

We read Pebble's rules and did not build it. A table is ingested above the highest level that has *any key* within its bounds, and waits for a flush if a memtable has one.
Clients keep overwriting random keys of the missing range: at full size, a table of 60,000 keys would contain about 20 of those after 100 s. Each table would thus stall the committer for a flush, and land in
level 0 or just below. That saves the skip list and the flush, 1.3 µs, and no compaction. Excising the range instead makes virtual tables, which the direct lookups cannot read.
Building the whole index again by sorting takes the node out of service, and costs 1.8 µs for each of *all* its records, which is no less.

### Compaction

The same scattered keys make each level-0 compaction rewrite the whole base level, and give every table of new keys something to merge with. The store alone applied 8 million of those writes,
newest first, with one random overwrite for each 500. Two to six variants ran at a time, so their CPU times compare only roughly.

| Variant | Write amplification | CPU µs |
|---|--:|--:|
| Before | 4.6 | 9.8 |
| Tables end at the bounds of new keys | 4.9 | 9.9 |
| No compactions of three levels | 5.9 | 9.8 |
| Both (**kept**) | 4.4 | 8.4 |
| Both, with a base level of 16 MB and levels 32 times apart | 5.0 | 8.3 |
| That shape alone; with a base level of 4 MB | 6.2; 5.8 | 9.5; 10.3 |
| Flushes of 128 MiB (**kept** for large batches) | 4.8 | 8.8 |

With all sizes divided by eight, and 10 million writes into an empty index, which gives three full levels: 5.2 before, 4.7 with both, 5.4 with bounds only above the last level, and 6.1 with both and tables of two to four times the size.

- **Neither half of the kept pair gains alone.** A compaction of three levels rewrites what the bounds would let Pebble move. Unlike [the first attempt](#compaction), the bounds come from the running compaction and not from samples,
  level 0 keeps its rules, and the tables of the last level were no smaller than before.
- **Our first guess was a smaller base level,** since that is what a flush rewrites. It only moved the work one level down, because shorter runs of new keys share more tables with scattered ones.
- **A slow catch-up is the expensive one.** Beside 5,000 requests a second the donors paced it, level 0 was compacted after every other flush, and the base level took 2.5 passes. Flushes of 128 MiB made that 1.65.
  In those runs the first four changes of the first table together gained nothing measurable (12.4 µs before, 12.7 after), the bounds gave 11.3, and the larger flush 8.9. The cost is 300 MiB of memory, and a longer replay after a kill during bulk work.

### The other changes

Their gains are from profiles.

| Change | Gain | What went wrong first |
|---|---|---|
| Fetches of up to 4,096 records, if the rate is high | A fifth as many commits | With 80,000 changes in flight, the table of recent changes overflowed, and its false positives cost 0.3 µs in the committer. It has twice the size now. |
| A seek with a limit pauses at the next stored key, so the keys below that cost two comparisons. Bulk lookups skip the slot table. | Little: lookups still take 0.7 µs. About 25 real seeks remain for each fetch, each through eight tables. | We expected a third of that. |
| A long run is split from the commit's own digests, and reads only the stored records above them | 0.4 µs in the committer | Sorting all changes of a commit cost as much as the scan had. |
| The items of a reply are recycled | 200 of 700 bytes of garbage | |

### What stands in the way

The disk's limit at full size is 2.5 million records/s, and this is a fifth of it. Flushes and compactions are still 43% of the receiver's CPU time, and with scattered writes no setting got below 3.7 passes.
The committer takes about 1.4 µs for a record, and waits for the 0.6 µs that encode its index batch, which bounds the rate near the ceiling. Getting within twice the limit needs a second tree for the copied records, which every read would
have to merge, and a committer that is not one goroutine. With real tiles the index is 2% of a record's cost, so neither would shorten the lab's catch-up.

### An interrupted copy resumed by key

At full size, a node that was restarted with 6 of 146 million objects went on at 28,000 records/s. A recovery lists a range whole if most parts of the split have [a dense surplus](resume-quorum.md#the-lagging-member) on the donor, and the fifteen
parts that the node lacked counted as that. So the partly copied sixteenth was fetched by key, one batch at a time. Parts that are copied in bulk no longer count (1595240).
