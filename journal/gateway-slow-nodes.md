# Slow nodes and overload at the gateway

## Problem

At full size, two servers lost 30 to 70% of their CPU time to other tenants and still answered their probes. The gateways kept sending them requests, and the [GET p99 was 156 ms](where-the-time-goes.md).
The only signal was the number of unanswered requests, which lets a node that is ten times slower keep a part of its share. The silence limit made it worse: it grows with a node's pauses, so the node that
pauses most is left last.

With everything on three contended cores, the cold run also collapsed. Clients waited 20 s, and the disks read 1.4 to 2.1 bytes per byte served.

`scripts/bench/slow_node.sh` reproduces the first with real processes. It either stops two of seven nodes for random periods, or gives them a CPU quota. The stops are the better model of stolen time:
a quota ends its effect once the requests have moved away.

## Routing by latency

**What to time.** The time to a response says more about the tile than about the node: a cold tile of 8 MB takes a hundred times as long as a cached one, and under Zipf traffic the nodes have different hit rates.
Size classes would not have covered the cache. So the node reports how long it has loaded content, and the gateway subtracts that. What remains is the network, the node's queues and one quorum round. The first
response to a tile write, `100 Continue` or the offer, takes one round too, so a gateway that only writes has the same signal. Probes would not do: they skip the node's queues and its index.

**What to compare.** A node that loses 30% of its time in pauses of up to 30 ms has only 1.5 times the mean latency at the lab's 9 ms, but it sets the p99. So the gateway counts late responses, weighted by how late
they are, against the median node. A delay of all nodes therefore moves nothing, and when the remaining nodes become as slow under their larger load, the requests return.

**How much to move.** A share that halves and doubles, instead of an exclusion: a starved node is fast while it is idle, so an excluded node would pass any test and get its whole load back. The last 1/256 of the share
is the measurement. A request draws at random, since a draw by key could leave the hottest key on the slow node. The moved keys all have the same second node, so caches still add up.

**Repeating late reads** is the other design: a read leaves a node that is silent for 10 ms after a response is late, within the retry budget. Commit a751f73 has a switch for each design alone. Seven nodes and the gateway
shared eight cores of a busy machine, with objects of up to 16 KiB. The figures are GET latencies in ms, for each run of 4 or 5 s.

| Design | Stops of up to 300 ms, half of the time: p99 | Slowest | Stops of up to 60 ms, 30% of the time: p99 | Slowest |
|---|---|---|---|---|
| 5,000 requests/s, before | 90 | 343 | 39 | 127 |
| Repeating alone | 54 | 553 | 54 | 104 |
| Routing alone | 8 | 240 | 9 | 46 |
| Both | 13 | 51 | 35 | 75 |
| 8,000 requests/s, before | 42, 49, 217 | 314, 631, 383 | 61, 50, 57 | 98, 103, 91 |
| Routing alone | 7, 12, 172 | 154, 288, 345 | 28, 45, 17 | 71, 91, 53 |
| **Both** (84e4964) | 13, 15, 197 | 46, 56, 413 | 30, 20, 16 | 69, 59, 46 |

Other jobs disturbed the third runs of the first column, whose p50 was 26 to 57 ms instead of 2. Without a fault the p99 was 23 to 62 ms at 8,000 requests/s, with either build, so the shorter stops are now within this machine's noise.
The same holds for the quota: 63 to 94 ms before, and 43 to 86 after.

Repeating alone fails: a budget of 2% cannot cover the 14% of the reads that meet a stop, and a larger one would duplicate cold reads. Routing sets the p99. Repeating then covers the few requests that still measure the slow node,
and cuts the slowest from about 250 to 50 ms. So it applies only to a node whose share is reduced. The cold run at 90% load had one failover with both, no reduced share at its end, and 0.62 bytes read per byte served.

## Slow members

A slow node is also a member of the others' quorum rounds. That needed no change. In virtual time, with a round trip of 3 ms and members that pause for a third of the time, the p99 of a healthy node's reads was, in ms:

| Pausing members, longest pause | 3,000 reads/s | With one more peer for 1 s after a late round | With all peers | 7,000 reads/s | With all peers |
|---|--:|--:|--:|--:|--:|
| None | 7.1 | | | 6.6 | |
| 2, 10 ms | 9.0 | 8.6 | 8.9 | 6.6 | 6.6 |
| 3, 60 ms | 7.2 | | | 6.9 | |
| 4, 20 ms | 18.7 | 13.9 | 8.4 | 14.6 | 10.3 |
| 6, 20 ms | 25.3 | 19.8 | 12.1 | 19.9 | 14.6 |

Asking all peers helps only while a majority pauses. At full size one or two rounds a second were late, so it would have been on nearly always, with seven lookups for each read instead of four or five, and lookups are the
largest cost there. Commit 9adca8a has it. Writes go to all members and wait for the first four.

**A write-back did wait for a slow disk.** At full size, the readers of the hottest key waited 1.2 s on a node with 58% stolen time, and ended in the same millisecond. They shared one write-back, which fetches the record from
the fastest holder, and the node counts itself as fastest. A late fetch is repeated within a budget, but a slow node finds so many reads late that it has none left, and the next step is the timeout of 1 s for a hung read.
A test of that sequence took 1.13 s. The first repetition of such a fetch is now free, since the write-back sends the body to several members anyway.

## Overload

The case is `cold.sh` with 9,000 connections and a round trip of 20 ms, all on three cores of a machine with a load average of 50 to 130. Each row is one run, so only large differences count.

| Build | GET/s served of 543 | MB/s | p50, s | Timeouts | `SlowDown` | Failovers | Bytes read per byte served |
|---|--:|--:|--:|--:|--:|--:|--:|
| Before | 278 | 61 | 16.0 | 2,023 | 0 | 3,959 | 1.67 |
| Refusing requests that keep waiting for a connection (228fcaf) | 390 | 103 | 5.6 | 300 | 2,475 | 3,001 | 1.47 |
| **A window of reads** (a751f73) | 356 | 142 | 1.7 | 1 | 3,515 | 0 | 0.73 |

**The first guess was wrong.** The nodes answered in 0.1 s, and most pools had few connections, so the wait for a connection looked like the queue. But the bottleneck was the process that delays the packets: a saturated link with a deep
buffer, as a workstation's would be. Requests waited there with their connections, and probes waited with them, which caused the failovers. Only fewer reads in progress shorten that queue.

The window is off until the delay has been above 2 s for 4 s. A permanent one would refuse a burst of new TLS clients, which takes seconds and then ends, and the downloads that nodes pace. Writes have none, because a client's speed decides how long they take.

Two rules bound false failovers. Neither was measured alone.

- **A silent node is left only if another has answered meanwhile.** Before, a delay of all nodes moved requests from the node with the lowest limit to one whose probe had not aged yet.
- **False verdicts are paid for afterwards.** A budget at the moment of the failover would hold back the requests of a node that really is frozen. So they are charged once the node has answered within 1 s, and a debt raises the limit to 1 s.

A read that gets `SlowDown` goes to a node that has refused nothing for a second, at a fifth of the price of other retries, since it has read no byte. If there is none, the client gets the error at once. Before, it waited for a second refusal and a probe.

**What remains.** A request that waits in the kernel or in the Go scheduler before the gateway has read it has no age yet. With the gateway's own CPU far overloaded, that wait is bounded only by the number of connections.
