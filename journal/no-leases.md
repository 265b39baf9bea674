# Why reads use no leases

## The problem

A quorum read costs two round trips: the client's, and the node's to a majority. On seven virtual machines a bare handler had a
median of 3.1 ms, and a quorum GET of the same load 9.0 ms. Every node has every object, so the second round trip only
confirms that the local copy is current. A lease would let a node skip it.

## Options

| Option | What it needs | Verdict |
|---|---|---|
| Each node holds a read lease, and a write reaches all holders or waits until their leases end | Bounded clock drift, and a process that notices its own pauses | Not built |
| A leader holds the lease | The same, and every tile's query goes to one node | Not built: six nodes in seven still make the round trip |
| Peers push invalidations, and a node answers until it hears one | A bound on message delay | Not built: a cut-off node answers stale |
| **Ask a majority on every read, and make that cheap** | Nothing about time | Chosen |

Two things decide against all three, so none was measured.

**A lease makes an answer depend on a clock.** A virtual machine that is frozen, migrated or restored from a snapshot can resume with its
monotonic clock where it stopped. It then holds a lease that its peers have seen expire, and serves a tile that has been overwritten or
deleted since. No check in the process helps, because the pause can fall between the check and the reply. The promise is that each key is
linearizable whatever the clocks say, and the fault tests pause nodes and skew clocks to hold us to it.

**A lease moves the wait to the moment of a failure.** When a holder dies, every write stops until its lease has run out. A lease short
enough to go unnoticed, some tens of milliseconds, is lost in every garbage collection and scheduling delay, and its renewals are the round trips that it was
meant to save. With majorities, a dead node delays one round by the hedge delay.

## What was done instead

- Concurrent reads share one round, which carries versions and no bodies ([batching.md](batching.md)).
- A peer answers from a table of digests in memory, without an index lookup.
- The round asks the fastest majority and hedges, so its tail is not that of the slowest peer.
- A client that prefers an old tile to none asks for available mode, and gets an answer that is labeled as possibly stale.
