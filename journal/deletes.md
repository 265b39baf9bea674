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

Batches have 2,048 tombstones. Eight are in their first two steps at a time, and up to a million tombstones wait
for their purge.

`go test ./internal/repair -run '^$' -bench MassDelete -benchtime 1x -records COUNT` runs seven members in one
process. The VM had 32 vCPUs and a load average of 60 to 180 from other jobs, so the figures are poor and noisy.
They include 14 s of sweep delay and grace.

| Version | 500,000 tombstones | 2 million |
|---|---|---|
| A sweep reads each tombstone's index entry; four batches at a time | 29 s, 47 s, 47 s | 134 s |
| A sweep reads keys and versions only; eight batches at a time (kept) | 28 s, 32 s, 25 s | 176 s |

In the first version's profile the sweeps took 21% of all CPU, mostly on members that collected nothing. The two
changes were not timed apart, and the runs with 2 million were at different loads. The goal of millions of tombstones
in a minute is not shown. What remains is in the store: three index lookups for each tombstone on each member.
