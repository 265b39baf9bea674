# Point lookups beside Pebble's iterators

## The problem

With 180 million objects, index lookups took 16% of a node's CPU time at the lab's load, and 27% at the highest rate. The [first table](where-the-time-goes.md) blamed lookups on four nodes for each GET.
That was wrong: in its profiles, two thirds of that time are the coordinator's own lookup, and a sixth each are writes and the queries of peers, which the slot digests mostly answer.

One node with 36 million objects served 9,100 uniform GET/s on six busy vCPUs. With cold CPU caches, a lookup took 52 µs and left 10 KB of garbage, half of all that the node allocated.

| Part of `DB.Get` | Share | Needed |
|---|--:|---|
| Searching the memtables | 16% | Only for a key that has just changed |
| An iterator for each level, through the file cache | 27% | No. A filter of a level is one cache line. |
| The block cache: filters, two index blocks, and an eviction for the data block | About 25% | No |
| Reading, verifying and decompressing the data block, into new memory | 24% | Yes, but not the allocation |

Without cgo, Pebble allocates each block that it reads with `make`. Only compactions and external iterators have a buffer pool.

## Options

- **A larger cache** [lengthens each garbage collection](garbage-collection.md#the-heap-that-is-marked), and no cache holds a billion keys.
- **Smaller or uncompressed blocks** double either the index blocks or the tables, and leave the iterators. Not built.
- **A patched Pebble** would be a fork. Rejected.
- **`sstable.Reader` with a buffer pool** never caches the index blocks that it reads, and still builds an iterator for each table. Not built.
- **Our own search with Pebble's block decoders** (kept, `store/tablelookup`). Pebble still writes, compacts and scans, and answers every lookup that this search declines.

A compaction changes no key, so any list of the tables is right for each key without a change since the last flush in that list. A Bloom filter for each memtable has those keys. An error needs no handling
either: the lookup is repeated with `DB.Get`, which reports it. So the package has no state that a crash, a full disk or a deleted table could make wrong. Its one rule is that each write marks its keys first.

The separators of the data blocks are kept with shared prefixes, at about 24 bytes a block and without pointers. Pebble's own cache shrank from 1/64 of the tables to 1/256, and a start loads all separators in the background.
Since the search takes no lock and needs one read, a request's goroutine does it with `RWF_NOWAIT`, which saves a handoff and a timer.

## Measurements

The same node and load, one run each:

| | cd7384f | Direct lookups |
|---|--:|--:|
| µs for a lookup | 52 | 25 |
| The node's cores | 2.15 | 1.78 |
| GET p99 in the first 8 s, and later, ms | 2.75, 1.63 | 1.53, 1.44 |

Of the 25 µs, `pread` takes 8 and Snappy 3, so this is about twice the cost of the block itself. The rest is spread over cache misses in the filters, the separators and the entry cache. In a loop, where those are cached, a lookup takes 11 µs.

The scattered keys of a batch use the same search, which keeps its last block. Applying 5 million random keys took 11.5 µs each instead of 13.4, in one pair of runs. Snapshots still use iterators, and
a scattered key in one now reads an index block more often. That was not measured.

The first build passed Pebble's block reader no logger, which it calls only after a read of 5 ms. A loaded machine found that panic within a minute.

## What a garbage collection marks

Three other structures had an object or more for each element. Figures are CPU time for one collection.

| Structure | Change | Gain |
|---|---|---|
| 131,072 cached entries | Stored encoded, so the collector does not read them. A hit decodes. | With the runs and the tombstones that wait for their purge, 130 ms became about 60 during an expiry. They were not timed apart. |
| A tree node for each 1,000 records | Up to 32 runs in a node | A billion records have about 100,000 objects instead of a million. |
| The state of each body file | Allocated 64 at a time | 100 ms became 53 with 470,000 files, in three alternating runs. |
