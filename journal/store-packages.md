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
| A hung disk stopped reclaim and checks on all disks. Through blob collection, which held the maintenance slot, it also stopped log compaction. `Close` never returned. | Each directory has its own goroutines for checks, reclaim and blob collection. `Close` gives up after 10 s and leaves the lock in place. | Declaring a slow disk lost after a timeout: a pause of a minute would start a copy of terabytes. |

Blob writes, checks and deletions look a name up in every directory, so they still wait for a disk on which even that hangs. The
status reports it as a stall.

The timeout of `Close` exposed that a relocation read a whole batch without looking at its context.

## Cost

8fce532 against the commit that adds `BenchmarkSlotTable`, which also has the changes of `start-and-checks.md` and the read path's of
that day. Three alternating runs on an otherwise idle 32-vCPU EPYC VM with tmpfs, `go test ./internal/store -bench 'Apply|LargeIndex'`:

| Benchmark | Before | After | Allocations |
|---|--:|--:|--:|
| Apply, 4 KiB, 1 writer, µs | 88, 77, 64 | 66, 53, 52 | 59 to 61 |
| Apply, 4 KiB, 64 writers, µs | 19.5, 17.0, 14.9 | 17.8, 10.9, 14.4 | 23 to 21 |
| Apply, 256 KiB, 1 writer, µs | 813, 284, 228 | 283, 239, 235 | 71 to 72 |
| Apply, 256 KiB, 64 writers, µs | 41, 41, 34 | 55, 35, 51 | 37 to 35 |
| Seeding, CPU µs for a record | 12.8, 11.0, 10.1 | 12.0, 10.2, 9.2 | |
| Uniform lookup, µs | 16.7, 13.5, 17.5 | 20.6, 18.8, 17.3 | 5 to 5 |

All ranges overlap, so these runs show no difference either way. The bucket sums add two allocations to each commit.

## Blobs

`blobs` needs four things from the store, which are `blobs.Records`: a blob's references, all referenced blobs, a damage
mark, and whether the member votes. Clearing marks stayed in the store, because it is a scan and a commit. The
checksummed layout, which bodies share, became `extent`. `Store` went from 217 methods to 178, and no stored byte changed.
