# Expiry

## The problem

The lab deletes about 115 million tiles a day, which needed a job of its own. Lifecycle rules must do that with no leader,
must never delete a newer write, and must survive one wrong clock. Plain PUTs and GETs must not pay for them.

## When to scan

- **An index by expiry date** costs every PUT a write, and a change of the rules invalidates it. Rejected.
- **The version index** is almost in the order of age, but versions follow the fastest clock, a reproposal moves a key, and it has
  no prefixes. Rejected.
- **One scan of the rules' prefixes a day** (kept). S3 rounds each expiry up to midnight UTC, so more scans would find nothing.

## Who scans

Splitting the keys among the nodes needs split points, and saves little: every replica does the work of each delete, whoever
coordinates it. The nodes take turns of 10 s at one replicated position instead. That record is written without a condition, after
the work, so a race repeats work and skips none. A restart scans nothing again.

## The delete

A tombstone just above the judged version would let a failed overwrite surface, so each key gets a conditional write. A page
shares one prepare and one apply. Two wrong guesses:

- *Denied keys are rare enough to leave to the next pass.* Three keys in one promise slot deny the first. In `BenchmarkExpiry`,
  294 of 300,000 keys were denied, about one for each batch. They now retry like any conditional write.
- *A batch can use the ordinary query.* 300 batches then needed 193 waiting rounds too, and the first attempt ran on the
  connection of tile reads. A batch now starts as a waiting round, which keeps the local slot digests so that peers skip the
  lookups. Its gain was not measured by itself.

The rules are read in the prepare. Replicas could also refuse an apply once they hold newer rules, but the coordinator's own
replica would store it first and anti-entropy would spread it. A batch is instead dropped if it is not sent within 5 s.

## Clocks

Medians of cached heartbeats are wrong for one interval after a virtual machine resumes, so the replies to the write's own first
query carry the clocks. With three members a majority has two, and the later one would let a fast peer date half of all writes. The
third clock comes from a heartbeat. The first version trusted it if the other peer's offset was unchanged. Seed 1000128, one of 300,
showed an object expiring early: after the node's own clock had jumped back, one offset had been measured again and the other had
not. A jump of any offset now outdates all.

## First numbers

`scripts/bench/expiry.sh`, seven nodes sharing 24 vCPUs of an EPYC virtual machine, memory-backed, 16-byte objects. Each run was cut
off after 80 s. Of three runs for each row, the host took 240 to 1,090 vCPU-seconds from two, so only the third counts.

| Case | Objects/s |
|---|--:|
| 700,000 objects, no load | 29,200; 18,200 until the last tombstone is purged, which includes the grace period |
| 300,000 objects, half the lab load | About 2,000, estimated from the object counts. The scheduler's floor is 2,500. |

## The cost of an object

50,000 objects a second on one spare core allow 20 µs for each object on each node. The protocol makes three logged changes and eight
index writes: the entry three times, and the version and tombstone keys five times. On an EPYC VM a write costs about 0.4 µs in the memtable, as
much in its flush, and 1.2 to 1.6 µs in compactions. That is 16 to 19 µs before any lookup, message or sync, so no tuning reaches 20. Only a collection without a
stored confirmation, or tombstones outside the version index, would lower that bound. Both change recovery, and were not built.

Each run has three nodes on six vCPUs of one VM, with 2 million objects of 16 bytes and no load. The CPU time is one node's until the last purge, and includes
the rewrite of the log. The same flush took from 0.3 to 0.9 s within a run, and the first version took 60 µs at one time and 80 at another, so
only neighboring runs compare. Each row includes those above it.

| Attempt | Objects/s | CPU µs | What the profile showed |
|---|--:|--:|---|
| e3fb11f | 31,300 | 60 | Compactions 15, committer 11, lookups 10, 16 KB allocated |
| One iterator for a batch, lineages in the index of tombstones, single deletes (ef06d42) | 24,600 | 80 | Lookups fell by half. Every flush still forced a compaction of all version keys. |
| Gaps that outlast the purge, no index write for the log's copies, longer pauses between sweeps (2a13459) | 34,500 | 80 | The pauses caused takeovers ([deletes.md](deletes.md)). |
| Incremental sweeps (66bb55e), larger flush files, no compactions by tombstone density | 31,100 | 67 | Compactions 9 in the first 55 s, but scans over deletion markers 6 |
| The same with a density threshold of 0.9 | 29,400 | 72 | No difference beyond the noise. Kept, since it removes files that hold only markers. |
| Reused codecs and slices, scans of neighboring keys | 40,800 | 52 | Compactions 13, flushes 4, committer 13, scans of versions 6, 8 KB allocated |
| e3fb11f again, right afterwards | 24,100 | 80 | |

Two more alternating pairs, fdec713 against e3fb11f, gave 35,700 and 42,600 objects/s against 21,700 and 24,900, at 57 and 61 µs against 89 and 76.
Until the last purge that is 26,600 and 26,000 against 18,600 and 21,400. These figures include the level sizes of 9282d2a. DeleteObjects showed no
difference beyond the noise, in a benchmark that spends its time creating the objects.

Two wrong guesses were that lookups were the main cost, and that single deletes would make most compactions vanish. A
tombstone lives for about 15 s, and its keys have been through two compactions by then.

Single deletes were later removed, because Pebble 2.1.7 panics if a read fails while a compaction drops one. In six alternating pairs of
`expiry.sh` with 1.5 million objects, the rate until the last purge was 27,600 a second (23,400 to 29,000) without them and 25,000 (22,700 to
28,200) with them. A table of 0.2.0 keeps its single deletes until it is compacted.

Anti-entropy compares versions at the front of a mass delete, and summed its run from the start, across all deletion markers: 1.8 µs
for each object with two peers. It now sums the shorter side (da28110).

## Beside readers

The coordinator charged its scheduler for every delete, and its peers for 1/N. The speed rises by about 2% in 0.1 s, so each new coordinator
spent much of its turn of 10 s on that. It now charges 1/N too, which also makes the floor N times 1,500, up to the 9,400 that the listing's floor allows. Beside readers a page
has 256 keys or a hundredth of the rate, and the loops yield the CPU (b8cd297, 79f2dc9).

Three VMs with four vCPUs for each node, at a fifth of the lab load, for 33 to 66 s after 20 s without expiry:

| Version | Objects/s | GET p99 without and with expiry, ms | Ratio |
|---|--:|---|--:|
| e3fb11f | 2,000 | 11.3, 13.8 | 1.23 |
| da28110 | 9,700 | 8.7, 10.5 | 1.21 |
| The same, under the CPU profiler for 30 s | 13,100 | 9.5, 22.5 | 2.4 |
| fdec713 | 6,300 | 10.2, 17.4 | 1.7 |
| The same, traced for 20 s | 7,200 | 14.3, 22.0 | 1.5 |

The goal of 50,000 at 1.25 times the latency is missed here, also in proportion to the cores. The slow reads come in a few bursts, about as many as Go's
garbage collections, whose marking took 50 to 115 ms. Expiry roughly triples the allocation rate at this load. One VM also lost 8% of its
busy time to the host.

## Toward 50,000 a second

### What one object costs each node

| Step | Index reads | Index writes, before and after | Log bytes |
|---|---|---|--:|
| Listing and prepare | One step of a scan on a majority; the slot table | | |
| Delete | One lookup | 4, 3 | 117 |
| Hiding it from listings | One step, and one on a majority for each member | | |
| Votes for the collection | One lookup before, the slot table now | | |
| Confirm | One lookup | 1, 1 | 117 |
| Purge | One lookup, and one step of a sweep | 3, 2 | 82 |

The log bytes are computed for 40-byte keys. At the costs above, six writes and three lookups take at least 15 µs. Compactions took 15 µs of the first profile's 40,
and the committer 8. A rig's keys are spread over all versions, so deleting one old version key rewrites about twenty.

Three nodes shared 8 vCPUs of a busy EPYC VM, on tmpfs, with the history of `scale --objects 9000000`, of which 2 million expired. The same binary took
50 to 61 µs at different times. So store variants ran side by side on the nodes of one cluster, and their CPU time excludes 10 µs for each coordinated delete.

| Attempt | Its own gain | |
|---|---|---|
| No compactions by tombstone density | 886 index bytes against 994 and 1,016; no CPU | Dropped |
| Votes by a query (8f878d4); reused buffers and no Bloom filter for version keys (fe808fd) | Measured only together: 6.1 to 4.8 KB allocated. In the profiles, decoded items fell by 0.2 KB, lists of versions by 0.4 and Pebble's batches by 0.2. No CPU beyond the noise. | Kept |
| Tombstones only in their own key space (b52f05c) | 15% of the CPU time and 27% of the index bytes, in one run | Kept |
| No stored confirmation, as an unsafe bound | 5% of the CPU time alone, 13% more with the previous row; 45% of the log bytes | Not built |

The last row needs confirmations stored as ranges of versions, which is a new log format. Without any stored flag, a member that restarts before
its purge would spread its tombstones again.

| Three alternating runs | 64977c9 | 853e423, with that day's other changes to the store |
|---|---|---|
| Objects/s until the last purge | 35,700, 39,900, 37,000 | 45,900, 47,700, 47,500 |
| CPU µs | 61, 57, 56 | 44, 40, 40 |
| Index bytes written | 967, 1,058, 986 | 667, 682, 661 |
| Log bytes, with the start of a rewrite | 371, 371, 353 | 393, 436, 445 |
| KB allocated | 6.2, 6.2, 6.5 | 4.8, 5.1, 5.0 |

### What limits it on separate machines

The guess was CPU time. But three VMs with 8 vCPUs, at 0.43 of the lab load, deleted up to 120,000 a second with half of their cores idle. Still,
3 million objects took 100 s until their last purge.

1. **A false catch-up.** Batches waited only for a majority, and one node trailed by 50,000 deletes. Anti-entropy copied those in bulk, and collection
   stopped on all nodes for 35 s. A pass now first waits for records in flight, and a batch waits up to 250 ms for all voters (93baa85). In the next run, collection was never blocked.
2. **One page for each round trip.** In virtual time with 30 ms round trips, pages of 1,000 keys gave 33,000 a second, and 2,000 give 67,000 (853e423).
3. **Priority.** Expiry's deletes were foreground commits, which go before those of their own collection (deb6cbf). Its gain was not measured alone.
4. **The scheduler**, which remains. Seven such VMs ran `scale --objects 18000000 --phase 20s seed expiry` at lab load, with all changes but the second. They deleted 24,000 a second, and
   collection kept up. A turn usually began at 40,000 to 70,000. Within 4 s a burst of slow reads cut the speed to about the floor, from where it rose by 7% a second.
   The nodes used 3 of 8 cores. Their hosts took 3 to 18% of the time, and the GET p99 was 156 ms without expiry and 88 ms with it, so this run says nothing about harm.

Only the coordinator's scheduler paces a turn, so a harmed peer cannot slow it. Pacing by the median of the members' speeds was not built.

### Two flaky tests

The test of turns once counted 4,035 applies instead of 35. The guess was a denied batch. In fact the set-up's first batch can be below the marks of two nodes that have just
started. They hold it as tentative, the test kills a third, and the listing reproposes each key. Forcing that gave exactly 4,035. The set-up now waits for convergence.
The test of upload expiry looked at the very instant of a sweep, and now looks a nanosecond earlier.

## Keys that a pass missed

The batch skipped a key that damage left undecided, and the pass then counted as finished.

- **Fail the batch.** One key would stop the expiry of all later ones, while the lab writes 115 million a day. Rejected.
- **Remember the key in memory.** A restart would forget it until the next day, with a healthy status. Rejected.
- **A field in the replicated position.** Nodes of 0.2.0 rewrite that record during an upgrade. Rejected.
- **One replicated record for each such key** (kept), written before the position advances.

Most damaged keys need none. If a majority holds the version and no answer knows of a higher one, it is the base that
the protocol would choose with intact bodies, and a delete reads no body.

A node also read the time once for all buckets. After long turns at other buckets, it continued the new day's pass
with the previous day's time, found nothing due, and advanced the position. It now leaves a pass of a later day alone.

## Idle buckets

Every node read each bucket's position each second. It now remembers a finished pass until the day or the rules change.
With rules on 1,000 empty buckets, three nodes of `plenum dev` on a busy machine with 32 vCPUs used 0.44, 0.43 and 0.47
cores at 342780c, and 0.18, 0.12 and 0.15 afterwards, in alternating samples of 6 s. Without buckets, 342780c used 0.09.
One listing of all rules each second remains, because `x-amz-expiration` must follow a change within a second.

## Safeguards

Each of the safeguards `expiry-version`, `expiry-guard` and `median-clock` fails unit tests and 5 or 6 of 12 lifecycle seeds. The guard
failed no seed until a client removed a rule and wrote under it at once.

## The third round

### Where the time goes

Three nodes on two busy vCPUs expired 1.5 million of the 6.75 million objects of `test/scale`, without load. Each column is one profile, in µs for each object on each node.

| Step | aa2ada8 | f56bc79 |
|---|--:|--:|
| Compactions | 10.8 | 7.1 |
| Flushes | 2.2 | 2.1 |
| The committer, and the encoding beside it | 7.8 | 7.6 |
| Lookups | 1.9 | 2.0 |
| Scans for the listing, its gaps, the sweep, the confirmation and the purge | 4.1 | 4.2 |
| All, from the process's CPU time until the last purge | 36.1 to 37.8 in three runs | 30.5 |
| KB allocated | 4.6 | 4.0 |

**Compactions by tombstone density** wrote 243 of 537 MB. The deletions of one rig's version keys fill tables of 1 MB, each of which counted as dense and rewrote 20 MB of the last level.
Earlier rounds saw no gain from turning them off, before the levels had their present sizes. Without them 421 MB are written, and that is all of the gain in CPU time above.

**The garbage has no main source.** The largest of sixty is 4%. A sweep now copies only the keys that it collects (230 bytes), large requests are encoded into recycled buffers (270), and the table of collected tombstones and
the lookups of a batch reuse their memory (220). About 900 bytes are Pebble's blocks and memtables, which a build without cgo allocates in the Go heap.

Rejected without a measurement: one hint for neighboring tombstones in the search for gaps, because any number of live keys can lie between two neighbors.

### Beside the lab's load

The scans of a delete and of its collection are now [tasks](scheduler.md) (12c64d7), whose gain was not measured alone. Five nodes with four vCPUs each ran `scale --objects 9000000 --load 0.71 --phase 20s seed expiry` on tmpfs, once for each
build. The new one also has the scheduler that paces by CPU time and the smaller block cache, but not yet a second for each member's garbage collection.

| Build | Deleted/s | Until the last purge | GET p99 without and with expiry, ms | A garbage collection marks for |
|---|--:|--:|---|---|
| 993034b | 18,500 | 16,300 | 6.7, 31.7 | 65 to 167 ms, about every 5 s |
| New | 30,800 | 25,000 | 7.4, 20.0 | 35 to 79 ms, every 3 to 5 s |

Both targets are missed. A node that marks for 2% of the time sets the p99. The rate is presumably bound by the CPU time of the coordinator, which the scheduler limits to about 80% of its four vCPUs.

262e72d, which has that second, ran once in each of two layouts, with 2 million expiring objects. A store was being seeded on seven other vCPUs during all of these runs. The time until the last purge includes 13 s of sweep delay and grace.

| Nodes and load | Deleted/s | Until the last purge | GET p99 without and with expiry, ms |
|---|--:|--:|---|
| Five with four vCPUs, 0.71 | 28,600 | 24,200 | 18.4, 26.6 |
| Three with seven vCPUs, 0.43 | 62,500 | 43,700 | 3.9, 5.6 |

The first run was disturbed: its median without expiry was 2.05 ms instead of 1.09, and the generator sent 1.5 ms late. The cause was not found. In the second, collection kept up with the deletes, and a garbage collection
still came every 3 s. Its p99 rose 1.44 times. The next thing to try is a limit of about 50,000 a second beside reads, since the scheduler sees CPU time and not garbage.

### What stands in the way

The three commits of an object cost 17 µs in the index and the committer alone. Only another protocol lowers that: a confirmation and a purge of version *ranges*, which would also replace two of the six index writes with
range deletions. It needs a new log format, and a rule for a tombstone that arrives in a confirmed range.

## The fourth round

### A slow member stopped collection

At [full size](where-the-time-goes.md), two slower machines fell up to 1.2 million deletes behind. A batch waited only 250 ms for them, so they announced a catch-up, which stopped collection on all members. Meanwhile they
pulled their tombstones, at a higher cost than that of the applies which they had missed.

No rule of the protocol needs that stop. Its first step sends a member the tombstones that it lacks, and the epochs fence a pull that is in flight. So only the schedule changed, and the models did not.

- **Collection waits only for a catch-up of objects.** A member that trails deletes has more objects than the current ones, and one that returns from an outage has fewer. Never waiting would let 40 million tombstones compete with the restoring of a copy.
  The counts alone were not enough, since an outage of the lab misses about as many deletes as writes. So a catch-up after 30 s of absence also goes first.
- **A batch waits up to 3 s** for the voters that are not hung. The last purge needs the slowest member anyway, so running ahead of it gains nothing.
- **Sweeps of a stalled backlog are rare.** Each member listed all tombstones every 2 s while the first one stayed, which is when a member is already short of CPU time. That now takes at most 1/40 of the time.
  Otherwise a member lists only the versions of its own new tombstones.

Three nodes expired 2 million of 9 million objects without load. One shared its only vCPU with two busy loops, which allows about 14,000 objects a second. One run each, with the first two changes, a wait of 2 s and six batches in flight:

| After 94 s | Deleted | Purged | Most tombstones |
|---|--:|--:|--:|
| cd7384f | 2,000,000 | 510,000 | 1,845,000 |
| New | 1,380,000 | 1,163,000 | 333,000 |

The price is that deleted objects vanish later while a member is slow, at about 10,000 a second or more.

### What an object must cost

A delete must remove two index keys and log one record. That is about 6 µs: a commit of 2.4, and two deletion markers through a flush and the compactions. The protocol has three commits and six index writes, about 15 µs.
These profiles have three nodes with three vCPUs each, in µs for each object on each node. The second includes [the larger memtable and the table bounds](catch-up.md), and ends before the rewrite of the log.

| Step | cd7384f | 28e644a |
|---|--:|--:|
| Compactions | 7.8 | 5.4 |
| Flushes | 1.9 | 1.9 |
| The committer, and the encoding beside it | 7.0 | 7.3 |
| Lookups for the prepare, the votes and the three commits | 3.7 | 3.5 |
| Listings, and the search and verification of gaps | 2.3 | 2.0 |
| Sweeps | 1.1 | 0.5 |
| The process, until the last purge; neighboring runs | 28.4 | 27.2, 28.8 |

**So the cost of an object has not measurably fallen,** and is twice the protocol's. No other item of the profile exceeds 0.6 µs. Three designs were worked out and not built:

- **Confirmed ranges.** A batch has consecutive versions of one writer, so one range could stand for its flags, with no rule for late tombstones. That saves about 4 µs and a third of the log. It needs a new log record,
  and every reader of an entry would have to merge the flag. One that compares an entry with its logged bytes would then drop a current decision.
- **Confirmations only in memory** are safe, except for tombstones with pending history. But a member that restarts would offer its peers up to a million tombstones that they have purged.
- **Gaps only from confirmed tombstones** need no verification, which is 1.5 µs with seven members. A listing would then cross 6 s of deletes instead of 1 s.

### Harm

The scheduler lets a coordinator work until it uses about 78% of its CPUs, and sees neither the other members nor garbage. A sweep also sent 2 s of tombstones in one burst. Beside reads, expiry now keeps to 70,000 a second and a collector to 100,000.
A garbage collection also [marks less](point-lookups.md#what-a-garbage-collection-marks). These were measured only together.

Three nodes with eight quiet vCPUs each had their share of the lab's GETs and all of its PUTs, while 2 million of 9 million objects expired. The window lasts until the last purge, which follows the last delete by 14 s. The runs alternated.

| | cd7384f | 6e2abe2 |
|---|---|---|
| Deleted/s, from the change of the rules | 71,000, 72,000, 72,000 | 56,000 in each run |
| GET p99 without expiry, ms | 4.74, 2.88, 3.13 | 3.13, 2.88, 3.13 |
| With it | Lost, 5.50, 4.99 | 4.09, 4.35, 4.03 |
| A collection's marking during the deletes, ms | 28 to 86 | 15 to 46 |

Two of the three runs are within 1 ms of their control. Each node coordinates a third of the time here, and then allocates 4.5 KB for an object instead of 1.9.

**DeleteObjects shares that limit,** with the deletes of peers counted on arrival. One node with six vCPUs had a node's share of the lab's GETs, while nine clients deleted 1.3 million of its 6 million objects.
The second pair of runs was disturbed. Neither build is unharmed, but that node coordinates everything.

| | cd7384f | New |
|---|---|---|
| Deleted/s | 113,000; 44,000 | 64,000; 51,000 |
| GET p99 without and with the deletes, ms | 1.8, 6.4; 5.9, 21.5 | 1.5, 3.5; 3.9, 6.0 |

### At full size

Seven separate machines deleted 41,000 a second at 28cb6f7, with a level count of 620,000 tombstones and 26 to 43% of their CPU time idle. A batch has three syncs, usually the retry of a denied key, and waits for the slowest member.
Six batches of about 0.3 s would give that rate, so 16 are now in flight. That time was inferred from the rate and not measured. One machine had hidden the limit, since its syncs and round trips take almost no time.
