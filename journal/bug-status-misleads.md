# Five misleading reports

**Found by** an independent model tester.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `Fewer copies` became `Safe` when an emptied node died during its rebuild. | Only reachable nodes could report a loss. | `Safe` requires that every node votes and is intact. | `TestVerdictAllowsNoFailureThatCouldTakeTheLastCopy` |
| A catch-up of deletes and large PUTs showed "99%, about 1 s" throughout. | The expected bytes were the difference of both nodes' totals at the start, in which the deletes cancel the PUTs. | That difference is sampled every second, and its peak counts. | `TestTimeLeftIncludesLargeObjectsThatDeletesOffset` |
| A replaced host without TLS was `Healthy`. | Nodes did not compare their schemes. | Having a certificate is a cluster-wide setting. Older nodes ignore it. | `TestStatusNamesAReplacedHostWithoutTLS` |
| Multipart bytes were charged to the data directory. | Blob files had one total for all disks. | Each disk has its own. | `TestBlobsCountTowardTheUsageOfTheirDisk` |
| A 503 said "no majority of nodes is available" while all nodes voted. | One text served every failure of a quorum request. | It says "no majority completed the request", and then the cause. | `TestFailureBesideVotingNodesDoesNotCallThemUnavailable` |

With the old text restored, the last test fails on "no majority of nodes is available" while its node is ready.

Remembering each node's last report would have kept `Safe` during a plain restart. It was rejected without a trial: the memory ends with the
reporting process, and a disk can also die with its node before any report.

**Cost.** Status says `Fewer copies` during every restart of a node. A cluster that mixes HTTP and HTTPS nodes on purpose is `Degraded`.
