# Versions under clock skew

## Problem

Two writes to one key, the second started after the first was acknowledged, must end with the second one winning,
through any two nodes and whatever their clocks say. Stores that order writes by wall clock fail this in
production: an overwrite or a delete through a node with a slow clock is acknowledged and then loses.

## Options

| Option | Round trips for a PUT | Verdict |
|---|--:|---|
| Wall clock, last writer wins | 1 | Wrong. A PUT stamped by a clock an hour fast beats every DELETE of the next hour. |
| Hybrid logical clock that follows the stamps it receives | 1 | Wrong. It orders writes only if the second node has already heard of the first write, and a minority never has to. |
| Stamp locally, and stamp again if a replica holds something newer | 1, sometimes 2 | Wrong. The first stamp can be stored, read and deleted before the second is issued. The PUT then takes effect twice and undoes the delete. |
| Version vectors | 1 or 2 | S3 has no way to return siblings, so a total order is needed anyway. They also cost bytes in each of 180 million records. |
| Ask a majority for the key's version, then stamp above it | 2 | Chosen. Any majority intersects the one that acknowledged the earlier write. |

The first three were rejected by counterexample, not by measurement. The extra round trip is cheap here because it
shares a batch with the reads in flight, and because a PUT has to read the bucket's state at quorum in any case.

The last option was not enough: it says nothing about a write that fails. [write-protocol.md](write-protocol.md) has what
replaced it. Of the details below, bucket outcomes and "a write keeps its version" no longer apply.

## Details that matter

- **The wall clock is still used**, as a lower bound. It keeps versions roughly in time order, which makes the
  version index append-mostly and turns an outage into one contiguous range. Nothing depends on it for an answer.
- **A purged key has no version to ask for.** A replica that still holds the tombstone would beat a new write from a
  slow clock. Every reply therefore carries the replica's clock floor, which is above each tombstone that it has
  confirmed, and a write is stamped above the floors too.
- **The writer ID is random at each process start.** A counter on disk would be reused after a restore from backup.
  Within a process the clock never repeats, so versions are unique across keys, which the version index relies on.
- **Four low bits of the writer ID are an outcome.** DeleteBucket needs two versions directly above its mark that
  any node can compute, with no stamped version between them.
- **A write keeps its version.** `Write.Commit` stamps in place and a retry resends the same items. If its epoch has
  been fenced in the meantime, the request fails with 503 and the client's retry is a new write.

## Reads

A read may return any version that a majority holds, even when another replica shows a newer one: the newer write
cannot have been acknowledged before the read began. The textbook rule, always taking the maximum, would write back
whenever a read overlaps a write. With all seven nodes answering and two versions in play, one of them is on four
nodes, so the read costs a second query and no `fsync`.

The write-back captures its epoch just before it fetches the record from a voting holder, not at the start of the
read. The record that it sends is read after the capture, which is all that fencing needs, and the common read then
touches no epoch at all.
