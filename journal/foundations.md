# The index engine, the codec and fixed membership

These three were chosen by reasoning before there was a cluster to measure. No alternative was built, so the figures are those of the choice only.

## Pebble for the index

The index has 180 million keys in a few GiB of memory. It takes 4,000 scattered writes a second all day, and bursts of more than 100,000 in a catch-up.
Listings need key order, anti-entropy needs version order, and the binary must build without cgo.

| Option | Verdict |
|---|---|
| A hash table in memory, rebuilt from the log | At 55 bytes a key it needs over 10 GB, a start takes minutes, and nothing is ordered. |
| A copy-on-write B-tree, such as bbolt | Each scattered write rewrites a path of pages, and a read of the mapped file blocks a thread where no timeout can reach it. |
| RocksDB or LMDB | They need cgo, and their files cannot be put on the crashable file system of the tests. |
| Badger | It has its own log of values, which ours already is, and no file system interface. |
| **Pebble** | Chosen: ordered, pure Go, atomic batches, a log that can be switched off, and all I/O behind an interface. |

It cost more than expected in three places: level 0 under sequential writers ([index-read-amplification.md](index-read-amplification.md)),
deletion markers under scans ([deletes.md](deletes.md)), and a library that ends the process on an I/O error unless its file system
and logger are wrapped. [storage-index.md](storage-index.md) has its rates.

## A codec of our own

A message has one `Code` method that both encodes and decodes it, so the two cannot disagree. Decoded bodies alias the received buffer and
encoded ones are referenced, which the byte path depends on: copying them was a third of all allocation. Protocol Buffers' Go runtime
copies in both directions, and `encoding/gob` has no stable bytes for a digest.

The price is that no field can be skipped, so compatibility is explicit: the codec knows the negotiated version, and
stored encodings never depend on it ([protocol-versions.md](protocol-versions.md)).

## Fixed membership

Two majorities intersect only if they are majorities of the same set. Changing the set needs a period in which reads, writes, recovery and tombstone
collection all satisfy both sets, and an agreement on when that period ends. Each of those protocols would double its cases.

What operators need far more often is to replace a disk or a host, and that is a recovery under the same name. Every node holds everything, so
more members add no capacity either. All counting goes through `cluster.Configuration`, so joint majorities would have one place to start from.
