# Deletes and tombstone collection

## The problem

A delete is a record, a tombstone, so that it wins against the copies that missed it. The lab deletes whole
experiments, so tombstones must go away. A deleted object must never return, whatever was paused or restored.

## Options

- **Expire by age.** A member that is down for longer, or a write that is paused for longer, restores the object.
  Safety would depend on a timeout. Rejected.
- **Keep them forever.** Safe, but the index and listings grow with everything that was ever deleted. Rejected.
- **Purge once every member holds the tombstone.** This misses a record that was read before the delete and arrives
  after the purge, and a disk that is rolled back. Rejected.
- **Apply, confirm, purge, with epochs** (kept). Confirming raises each member's epoch, and the purge makes those
  epochs the minimum. Each record travels with the epoch from before it was read, so a late one is refused. A disk
  below its minimum is stale (see [recovery.md](recovery.md)).

Each step needs all members, voting and under unsuperseded incarnations. While one is down, tombstones accumulate
and the status says why. The 10 s grace period only keeps slow operations from being refused. A pull that is refused
fetches again; the blobs that it has copied stay.

Removing the minimum epochs from the purge fails `TestDelayedPullCannotRestorePurgedKey`. Ignoring a member's refusal
fails `TestUncountableKeyKeepsOnlyItsOwnTombstone`.

## Who collects, and when

Any member may collect any tombstone, so the schedule affects only cost. It cannot use the time in a version,
because clocks may be hours apart. A member sweeps its tombstones every 2 s, and collects its own up to the highest
one that the previous sweep saw. It takes over from another writer when that writer's lowest tombstone has stayed the
same for too long: a long collection that advances is left alone.

The first takeover delays were 10 s apart, which is the grace period. The second member then started just as the
first one purged, and did the work again. They are now 20 s apart: the writer retries after 20 s, and the next member
after 40 s.

A member that missed a purge holds confirmed tombstones that its peers lack. To them that looks like missing data,
and a bulk copy would block the collection that ends it. The sample before each chunk recognizes confirmed tombstones.

## Mass deletes

Batches have 2,048 tombstones. Eight are in their first two steps at a time and eight in the third, and up to a
million tombstones wait for their purge.

`go test ./internal/repair -run '^$' -bench MassDelete -benchtime 1x -records COUNT` runs seven members in one
process. The VM had 32 vCPUs and a load average of 60 to 180 from other jobs, so the figures are poor and noisy.
They include 14 s of sweep delay and grace.

| Version | 500,000 tombstones | 2 million |
|---|---|---|
| A sweep reads each tombstone's index entry; four batches at a time | 29 s, 47 s, 47 s | 134 s |
| A sweep reads keys and versions only; eight batches at a time (kept) | 28 s, 32 s, 25 s | 176 s |

In the first version's profile the sweeps took 21% of all CPU, mostly on members that collected nothing. The two
changes were not timed apart, and the runs with 2 million were at different loads.

### What made it slow

The first guess was the three index lookups for each tombstone on each member, which were 35% of the profile. They
were only part of it. Printing each member's tombstone count and queue length every 2 s showed the rest.

1. **Unbounded purges.** They started at the rate of the confirmations but take longer, so up to 256 of them filled a
   member's commit queue. A refused batch then waited for a takeover delay, 20 to 140 s. That is why one million took
   26 s in one run and 78 s in another. At most eight purges are now in flight. Side by side with 8 cores each, one
   million took 44 s; without the bound 131,000 were left after 60 s.
2. **Random lookups.** A batch is scattered in key order but contiguous in the index of tombstones by version, and a
   tombstone has no other fields. All three steps now read it there. By itself that cut the CPU time for each copy
   from 84 to 40 µs, in one pair of runs with one million whose retries differed too. The shortcut is off while any key is damaged, because
   that index does not show suspect marks.
3. **Listings waited for an unrelated pause.** One goroutine compacted all ranges with many deletion markers, and then
   paused three times as long. In one run a one-key listing stayed slow for 64 s after the last
   purge. Listings now have their own goroutine, which pauses for at most 5 s.

Two million tombstones, old and new version at the same time, at a load average of 40 to 60:

| | Before | After |
|---|---|---|
| Collection | 103 s, 103 s | 62 s, 51 s |
| CPU time for each copy | 61 µs, 58 µs | 35 µs, 34 µs |
| Then, until a one-key listing takes under 10 ms | 35 s, 0 s | 0.6 s, 0.9 s |

A third run of the old version took 108 s, and its listing was fast at once. What remains is Pebble's own work: four
index writes for each copy, and their compactions. Until the purge, a listing has to page through the tombstones.

### Keeping up with deletes

After each sweep the collector paused for as long as the sweep had taken, batches included. It therefore used half of its
capacity, and under the [scheduler](scheduler.md) half of its rate. Only the time spent listing counts now. In virtual time, with
1,000 deletes/s and a capacity of 1,250, the backlog reached 38,232 tombstones in 90 s before, and stays within 17,000, of which the
grace period holds 10,000.

A guess that the sweeps, which every member makes over all tombstones, had become the main cost was wrong. Three nodes on a busy
machine took 22 µs of CPU each for a delete with its collection: 34% in the index's flushes and compactions, 23% in the committer,
and 5% in the sweeps. At 50,000 deletes/s that is about one core.

After each purge, the next sweep skipped its deletion markers and asked for a compaction, which begins with a flush of the whole
memtable: on all nodes at once, up to every second, and outside the scheduler. Background scans now ask only after skipping 4 million
keys. For a million deletes at 40,000/s that did not change the CPU time (53, 53 and 50 s on three nodes, against 51, 52 and 54).

### Sweeps of a backlog

Every member listed every tombstone in each sweep, outside the scheduler. After an outage with 40 million that is half of a core on
all of them until the last purge. A sweep now starts at the first tombstone of the previous one, or at a lower one that the index
has received since. While that first tombstone advances, a sweep lists only the new ones (66bb55e). A stalled writer's tombstones
soon become the first, and full sweeps then time the takeover as before.

A pause of 20 times the listing time was tried first (2a13459), and lost. Longer pauses left more tombstones, which made the
pauses longer, until other members took over: 2 million expired objects took 113 and 115 s until their last purge, against 78 to 97 s.
