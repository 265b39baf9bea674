# Who causes the load

The metrics counted requests by operation, so an administrator could not tell which rig or script made the viewers slow.

| Question | Choice | Rejected |
|---|---|---|
| Which names get a series | Only verified keys and buckets that have a record | Labels from the request, which anyone could invent |
| The bound | 256 clients on a node, and one for the rest. A full table drops those that were idle for a minute. | The first 256 for good: every share is a key, so old ones would hide a new, busy one. A sketch of heavy hitters, whose counts can fall, which a Prometheus counter must not. |
| When bytes count | Chunk by chunk | `Content-Length` at the start, which shows a scan's download as one spike, and an aborted one in full |
| The cluster's view | Each node reports the rates of its busiest clients in its status | Sending all counters, about 30 KB to each peer every 2 s |

A client that is not among the 20 busiest of a node is missing from that node's part of the sum, so the status can understate a small one. The metrics are exact.

A request looks up an immutable map and adds to two counters. That took 36 ns with four cores contending for one client (`BenchmarkCountRequest`, one run on an AMD EPYC).
