# The index: bulk applies, size and restart

A node that missed six hours must apply 80 million records, and the aim was 200,000 a second on an index larger than its
cache. Each apply needs a lookup, which takes about 25 µs cold, and all decisions pass through one committer.

Figures are from `CGO_ENABLED=0 go test -bench LargeIndex ./internal/store -store.records N`: batches of 1,000 from eight
goroutines, OME-Zarr keys of about 55 bytes, 30 bytes of metadata and 16-byte bodies. The machine, a 32-vCPU EPYC VM, had a
load average of 45 to 180 from other work, so the rates are lower bounds. Variants in one round ran at the same time.

## Lookups outside the committer

Callers look their keys up in parallel and note the last published commit. The committer keeps a table, by key hash, of
the last commit that changed such a key, and repeats a lookup only if that is later. A profile of that first version
(7f5a5a3) showed 4.2 µs per record in the committer: 2.0 inserting into Pebble's memtable, 0.5 in repeated lookups, 0.3 in
cache misses on the table, and 0.3 splitting runs. Two changes followed (9cc0d7c), measured with 3 million records:

| Variant | Thousand records/s, three rounds | Gain |
|---|---|---|
| First version | 175, 157, 145 | |
| Record keys sorted, and written apart from version keys | 206, 195, 175 | 18 to 24% |
| Two table slots for each key, in one cache line | 172, 157, 142 | None |
| Both (**kept**) | 216, 205, 173 | 20 to 31% |

The batch had alternated between record keys and version keys, which defeats the skiplist's memory of its last position.
The second slot was expected to remove most repeated lookups and gain a tenth. By itself it gained nothing here, probably
because a repeated lookup is cheap in so small an index. It stays for large ones, where that is unmeasured.

## Compression

One round with 5 million records. Bytes are for the whole index, version keys and filters included, less the body.

| Codec | Bytes per record | Thousand records/s | Uniform lookup, µs | CPU seconds of the run |
|---|--:|--:|--:|--:|
| None | 135 | 203 | 33 | 63 |
| Snappy (**kept**) | 63 | 177 | 27 | 70 |
| MinLZ | 61 | 186 | 31 | 66 |
| Zstandard, pure Go | 51 | 46 | 51 | 228 |

Snappy and MinLZ are equal within the noise, and Snappy is Pebble's default. Zstandard saves 12 bytes for three times the CPU.

## Larger runs

| Records | Load average | Records/s | CPU µs per record | Bytes per record | Peak RSS while seeding | Restart without a flush |
|--:|--:|--:|--:|--:|--:|--:|
| 8 million | about 105 | 194,000 | 15 | 64 | 498 MiB | 3.8 s |
| 40 million | 115 to 180 | 112,000 | 21 | 62 | 604 MiB | 2.3 s |

The larger run misses the aim. It averaged 2.4 cores on an oversubscribed machine, and it has not been repeated on an idle one.
CPU per record grows with the number of levels that compaction rewrites. With 8 million records a lookup took 2.8 µs
cached and 25 µs with uniform keys. The restart replays at most two memtables, whatever the key count.

Those bytes are for bodies that live in the index. A body in a segment also keeps its frame, with the key and the metadata,
because a rebuild needs them: about 130 to 145 bytes more, or about 200 in all. That is above the aim of 110, and is 1.2% of
the smallest tile. Compressing frames was not tried, since at the lab's write rate a frame has only a few records.

## Run digests

The runs are an immutable treap with subtree sums. An update copies one path, so a root pointer and a Pebble snapshot, taken
under one short lock, are a consistent view, and all scanning happens outside the lock. Splitting a range in 16 took 0.3 ms
at 40 million records, because large parts end where runs start and need no scan.

## The slot table and the entry cache, each alone

Both stay. They are meant for 180 million keys, but **this measurement has 4 million**, of 300 bytes, in an index of
278 MB. b688a06 turns off slot matches or the entry cache in a running node, and always the shortcut for empty slots, which
a large store lacks. The figures are thousands of GETs a second with 512 connections, and include the upkeep of both.

Three nodes on six vCPUs of one VM, with `index_cache_size` at 256 MiB, in [windows of 2 s](batching.md#the-periods-are-removed):

| Keys | Both | No slot matches | No entry cache |
|---|---|---|---|
| Uniform | 52.3, 51.5, 51.7 | 40.5, 39.7, 40.5 | 48.7, 47.7, 50.7 |
| Zipf | 59.6, 61.3, 66.6 | 54.6, 56.7, 60.6 | 50.8, 51.9, 52.5 |
| 2,000 of them | 70.4, 67.7, 68.9 | 64.9, 73.3, 69.3 | 61.8, 60.2, 60.8 |

Seven VMs of two vCPUs, with 160 MiB, in alternating runs of 3 to 4 s. One run's output was not saved.

| Keys | Both | No slot matches | No entry cache | Neither |
|---|---|---|---|---|
| Uniform | 19.2, 25.2, 21.6 | 4.5, 5.2 | 21.4, 21.2, 18.8 | 6.0, 6.1, 6.0 |
| Zipf | 26.2, 28.7, 29.6 | 8.0, 9.5 | 24.3, 25.5, 24.1 | 6.8, 7.3, 6.5 |
| 2,000 of them | 39.1, 33.6, 35.5 | 35.5, 34.5 | 28.5, 33.7, 28.2 | 13.4, 16.3, 14.9 |

So the slots gain 29% on uniform keys with three nodes, and the cache 17 to 27% on Zipf keys. Neither loses in the
other's case. The factor of four on seven machines probably overstates the lab's gain: two memtables of 80 MiB count against the
cache, which left almost nothing for filters and index blocks.
