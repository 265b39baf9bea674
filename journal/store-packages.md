# Splitting the store

`Store` had about 200 methods, and was the log, the index, the space manager and the blob store. Pebble's callbacks, the file
system wrappers and the index reader each held a `*Store`, so no part had an interface or a lock order of its own.

## What blocked the split

The log and the index need little from each other. What they needed from `Store` was to stop it, to wait for descriptors, and to
release spare space. A callback for each would have kept the cycle under another name. Those moved down instead, into `lifecycle`
and `datadir`. The one catch was that a failure must clear the witness before anything else happens. The lifecycle now owns the
writes to the witness, and a header asks it whether the store has failed.

`schema` has the values that both store. The index imports the log, for frames and the segment table, and never the reverse.
Compaction stayed in `store`, because it reads the log, looks up the index and commits.

## Body disks

| Fault | Change | Rejected |
|---|---|---|
| The records of a lost disk's blobs counted as votes until the next check, and then each took a damage mark. | An entry names the disks of its blobs, in the field where format 1 has an empty body. A disk's blobs count as one body file without bytes, so loss, counts and listing are shared with body files. | Running the blob check at once: it still leaves a window, and writes a mark for each record. |
| One lost record turned off slot digests and the entry cache for all keys. | The cache recomputes the loss on each hit. A Bloom filter of the lost keys, built from their extents when a query first needs it, excludes them from slot matches. | A term in the slot of each lost key: with 21 keys a slot and one of six disks lost, 98% of the slots would match no peer. |
| A hung disk stopped reclaim and checks on all disks. Through blob collection, which held the maintenance slot, it also stopped log compaction. `Close` never returned. | Each directory has its own goroutines, and blob work has its own. `Close` gives up after 10 s and leaves the lock in place. | Declaring a slow disk lost after a timeout: a pause of a minute would start a copy of terabytes. |

Blob writes, checks and deletions look in every directory, so they still wait for a hung disk. The status reports that as a stall.

The timeout of `Close` exposed that a relocation read a whole batch without looking at its context.
