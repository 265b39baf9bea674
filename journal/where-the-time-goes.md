# Where the time goes at full size

## The question for separate machines

One machine with 32 cores holds a tenth of the lab's objects: seven copies of 180 million take 217 GB. At that size the index fits in its cache,
and all nodes share one disk, one page cache and a loopback without delay. So these runs cannot say what limits the main job with 180 million
objects, the lab's request rate and a real round trip: the returning node's CPU, its disk, its donors, or waiting for one another.
The smallest cluster that can has seven servers and two generators, with eight cores each.

## Method

The machines were virtual: AMD EPYC without AVX-512, 8 vCPUs and 32 GiB each, with the data on Btrfs with zstd in a loop device, so that it fits ([scale.md](scale.md)).
Their network is a user-space tunnel, which takes one of each server's cores at the lab's load and carries 320 to 520 MB/s into one machine.
Each generator sent its half of the load through a gateway of its own. Every figure is from one run.

```sh
scripts/bench/sample_machine.py http://127.0.0.1:9200/metrics > machine.jsonl &      # on each machine
scale --plenum plenum --cluster cluster --output run --generators 2 --index $INDEX --runs 1 --phase 40s --gateway-port 8080 catch-up
scripts/bench/time_table.py $START $END */machine.jsonl.gz
```

The object count and the request rate were the lab's, with bodies of 8 bytes. **The lab's bytes were not:** 40,000 real tiles a second are 13 GB/s, 15 times what these
generators can receive. The last row has real tiles at the rate that fit. The later phases ran `plenum bench --lab` on the same data, after a restart of all nodes.

## The table at aa2ada8

No request failed and no answer was wrong in any phase. The shares of time are those of all eight vCPUs, and *computing* includes the kernel and the tunnel.

| Phase | Took | Limit | Half / 90% / last | Computing, on disk, idle | Why the last were last |
|---|---|---|---|---|---|
| Seeding 183 million writes on each of six machines | 1,059 s | 73 s (a) | 772 / 1,059 / 1,059 s; five had finished at 809 | In spot checks 24 to 60%, 2 to 5%, 35 to 73% | A slower machine: its host stole 13% of its time |
| One node copies 80 million missed writes, under the lab's load | 599 s | 32 s (a) | Of the records: 313 / 542 / 599 s | The returning node: 59%, 7%, 31%. Donors: 48 to 53%, 5 to 6%, 39 to 44% | No tail: the rate was level |
| GET in the healthy cluster, 44,000 requests/s | p50 9.0 ms, p99 18.9 | 6.8 ms, 16 (b) | Worst second's p99 28 ms | 45 to 49%, 5 to 7%, 42 to 49% | Waiting for the network |
| GET during that catch-up | p50 9.0 ms, p99 23.6 | The same | Worst second 1,442 ms at the start of the load, then 78 | As above | The start: see below. In 11 of the 14 next worst seconds a host stole 15 to 33% of one machine. |
| GET while one node is killed for 15 s, and another paused for 10 s | p50 10.5 ms, p99 32 | The same | Worst second 30 ms at the kill, 31 in the pause, 135 after it; 59 before any fault | | Not attributed |
| PUT in the healthy cluster | p50 24 ms, p99 40 | 13 ms (c) | | The committer is in `fsync` for 88% of the time | Waiting for the sync in flight, and then for its own |
| Highest rate, directly to the nodes | 133,000 requests/s | 210,000 (d) | Nodes served 11,400 to 20,900 GET/s | 69 to 83%, 2 to 9%, 12 to 21% | Three of the four nodes whose index had left the page cache. They read 77 to 131 MB/s, probably because Btrfs reads a whole compressed extent for one block. |
| Real tiles from memory, 10 GETs for each PUT, one generator | 597 MB/s | 520 MB/s by `iperf3` | p50 39 ms, p99 475 in a closed loop; 10 and 82 at 60% of that rate | 18 to 24%, 0%, 67 to 81% | The generator's tunnel |

(a) A record takes 167 bytes of log and index, or 80 compressed, and these disks wrote 200 MB/s. The other resources need less for the catch-up: 18 s for its 9 GB on the network, 18 s for
4.5 µs a record on the donors' idle cores, and 21 s for the 1.8 µs a record of a sorted index build on seven cores.
(b) A bare HTTP handler answered the same load at p50 3.4 ms and p99 7.8 ms, the means of the two generators. A quorum read needs two such round trips.
(c) Three such round trips and one sync of 2.7 ms.
(d) An estimate: all 56 cores busy, and no index lookups. A request took 337 µs of the servers' CPU time, and 266 without those.

## What it says

- **The typical request is within 1.4 times the limit, and mostly waits.** Of a GET's 9 ms, 4.5 are inside the node: 1.6 quorum rounds of 2.8 ms, since a query waits for the round
  in flight.
- **The catch-up meets its target with no margin, and is 19 times its limit.** The throttle delayed the returning node for only 2% of the time. That node spends 28 µs of CPU on a
  record, 55% of it in index compaction, and writes 80 MB/s for 11 MB/s of compressed records. Its committer is in `fsync` for 68% of the time, with 1,100 records in each commit.
  So it needs less to do, and larger commits.
- **Donors are hardly affected:** they use 0.3 cores more than in the healthy cluster. The ratio of the p99s, 1.18 against a control of 20.0 ms in the test's own window, says little, since
  this network hides 5 ms.
- **The worst second is the start of the load.** 9,000 clients connected through two gateways to nodes that had run for 20 s, and GETs took up to 1.7 s. It was over within 2 s. A later start, after all nodes had restarted, had 121 ms.
  The samples [point to the nodes' cold indexes](gateway.md#the-start-of-a-load), and not to the gateways.
- **At the highest rate the index lookups are the largest cost,** with 27% of a node's CPU time. Two thirds of that are [the coordinator's own](point-lookups.md).
- **Real tiles cannot be judged on these machines.** Their cost is measured as CPU time per GB on one machine ([byte-path.md](byte-path.md)).

## The second question

The scheduler now paces by idle CPU time, and the block cache follows the size of the index. Both were tuned with an index that fits in memory. Do they hold with
180 million objects, when the missed writes have the lab's spacing and the load runs before the node returns? And what limits an expiry of 40 million objects there?

## The table after the new scheduler

The build was b7491cb without its change to `/-/current`, with unmerged work on expiry and on slow links. It still had the turns of the garbage collector, which d64f51b removed. The flags were `--lab-spacing --warm --phase 60s`. These machines had newer
processors and much busier hosts, which stole 30 to 70% of the time of two servers and about 35% of one generator's. **So its latencies cannot be compared with those above.** It is instead a test
with slow machines, and the system failed it. No answer was wrong.

| Phase | Took | Limit | Half / 90% / last | Computing, on disk, idle, stolen | Why the last were last |
|---|---|---|---|---|---|
| Seeding on six machines | 1,423 s | 73 s | 741 / 1,423 / 1,423 s | Not recorded | Slower machines: 42 and 51% stolen in a spot check |
| The load starts on six nodes with cold caches | p50 3 to 5 s for 45 s. **About 18,000 of 20 million requests got 503** in the run, nearly all in its first 15 s. | | | Four nodes: 31 to 52%, 4 to 13%, 7 to 13%, 22 to 57% | Too little CPU for the load. Three nodes read 280 MB/s of index. |
| One node copies 80 million missed writes | 431 s | 32 s | Of the records: 226 / 394 / 431 s | The returning node: 58%, 6%, 33%, 3% | No tail |
| GET during that catch-up, once the backlog had gone | p50 15 to 56 ms and p99 150 to 570 ms in most periods of 15 s, and seconds in three | 6.8 ms, 16 | | Donors: 30 to 53%, 3 to 6%, 24 to 37%, 10 to 43% | Waiting for the slow nodes and the slow generator |
| GET in the settled cluster | p50 11.5 ms, p99 156 | The same | Worst second 500 ms | One node: 19%, 3%, 12%, 66%. The others: 42 to 47%, 6 to 8%, 32 to 42%, 6 to 19% | **The gateways still sent 5% of the reads to that node,** where they took 46 ms against 5 to 9 |
| Expiry of 40 million objects under the lab's load, **stopped after 5.1 million** | 23,000 a second; collection purged only 0.4 million | Not counted; the target is 50,000 | The slowest node was up to 1.2 million tombstones behind | Five nodes: 53 to 57%, 5 to 7%, 22 to 35%, 5 to 18% | Two slower machines. Collection needs every member, and ran only while they had caught up. The GET p99 was 238 and 786 ms on the two generators, against 164 and 188 before. |

- **The catch-up is faster, and still 13 times its limit.** A record takes 20 µs of the returning node's CPU time instead of 28, partly because of the processor. Compaction is 37% of that, and lookups 21%.
  The throttle again delayed it for 2% of the time, and a third of its CPU time was idle. It writes 108 MB/s, and its committer is in `fsync` for 59% of the time.
  What stands in the way is that each record is looked up, logged, and merged into the index one by one. Sorted tables that are ingested whole would avoid that.
- **The scheduler did not slow the catch-up for donors whose time was stolen.** It delayed their steps for under 1% of the time.
- **One slow node sets the p99.** A gateway moves reads away only from a node with 1.5 times the mean number of unanswered requests, so a node that is ten times slower keeps a part of them.
  That is a known issue now. The next step is to route by measured latency, or to repeat late reads within a budget.
- **An overload refused writes too:** 6,600 of the 12,700 `SlowDown` responses.

## The third question

The second run could not separate slow hosts from a regression by the smaller block cache, and no run has lasted an hour. With 180 million objects on each of seven machines,
does the load start without a refusal? Do memory, disk use and index depth level off during `day`, does expiry keep up there, and does a request fail in one of its six faults?
One machine cannot hold those objects, so the cluster is again seven servers and two generators.

## The table of the third run

The build was ed26f7f for the first four rows, 28cb6f7 for the fifth and 7642bcb for the rest, on the same data. The flags were `--lab-spacing --warm --phase 60s --gateway-port 8080`. The hosts stole
under 1% when the machines started, and later up to 67% of single machines for tens of seconds. **No request failed and no answer was wrong,** in 180 million requests of the first build.

| Phase | Took | Limit | Half / 90% / last | Computing, on disk, idle, stolen | Why the last were last |
|---|---|---|---|---|---|
| Seeding on six machines | 726 s | 73 s | 626 / 726 / 726 s | In a spot check 32 to 43%, 4 to 7%, 49 to 63%, 1% | Not attributed |
| One node copies 80 million missed writes | 394 s | 32 s | Not recorded | The returning node: 59%, 8%, 32%, 1%. Donors: 45 to 49%, 7%, 36 to 45%, 2 to 12% | |
| GET during that catch-up | p50 10 ms, p99 80. The control had 113, and the next two minutes 18. | 6.8 ms, 16 | Worst second 819 ms | One generator lost 16% during the catch-up, and 38% during the control | Stolen time. The verdict `met` therefore says nothing about harm. |
| `day`: 3,605 s, 159 million requests, six faults, 120 scan transfers, 708,000 recorded operations | GET p50 8 to 9 ms, p99 100, slowest 7.8 s | The same | The generators' p99s: 55 and 451 ms | Servers: 45 to 52%, 7%, 30 to 44%, 3 to 18% | See below |
| Expiry of 40 million objects, collection included | 935 s, or 43,000 a second. GET p99 27.6 ms against 20.0. | 800 s is the target | Level, with 0.6 to 0.8 million tombstones | 56 to 67%, 5%, 26 to 33%, 0 to 12% | Probably waiting: six batches were in flight, and each took about 0.3 s |
| Expiry with 16 batches in flight, for three minutes, driven by hand | 48,000 a second. GET p99 35 ms against 19 on the undisturbed generator. | | Level | 61 to 68%, 5%, 22 to 27%, 2 to 10% | Not attributed. The rate rose by a ninth, and the harm by more. |
| An empty disk copies 148 million objects, driven by hand. **Half** the lab's load began after 108 s. | 666 s, or 222,000 a second. The target is 150,000. | 59 s (a) | 345,000 a second in a spot check without load | That node: 50%, 7%, 27%, 16%. Donors: 37 to 42%, 8%, 43 to 47%, 3 to 11% | The GET p99s were 18 and 38 ms, and 15 and 113 in the minute after it |
| `scan` of all seven stores after all of that | 313 s; 148,372,468 records with one hash | | | | |

- **The load started without a refusal,** so the 503s of the second run needed its slow hosts. A restart took 0.96 s, and the repair of 30 keys 3.9 s and 0.44 MB.
- **`day` missed three limits.** Requests took over 1 s on four occasions.
  - For a minute one generator, which ran a gateway too, lost 51% of its time and had 6% idle. Its requests queued for up to 7.8 s, whichever node served them. The other generator had no slow request then.
  - A node lost 67%, and its requests stayed there for over 1 s. The gateway now routes by latency ([gateway.md](gateway.md)).
  - On a node that lost 58%, only the GETs of the most overwritten key took 1.2 s. Their shared write-back fetched the record from the slow local disk, and the budget for repeats was spent. eb18f70 fixed that.
  - Two requests were slow at once on two nodes, which was not analyzed.
- **Memory does not grow, although the verdict says so.** The peaks by thirds were 1.74, 1.82 and 2.04 GiB. All nodes peaked in the five minutes of that generator's backlog, and had 1.3 to 1.5 GiB in the first and the last ten minutes.
- **Disk use did not level off:** 33.1, 35.6 and 38.0 GB. The index stayed at 11.5 GB. The log grew by 6 GB an hour, since dead decisions are dropped only when they are half of all. At this rate that takes about three more hours.
- **The empty disk needed three attempts.** The first copied 46,000 records a second, because the new pacing of links took the tunnels' large segments for congestion (9075aca). The second was a restart
  in the middle of that copy, and fetched the partly copied range by key, at 28,000 a second (1595240). In the third, `plenum_repair_pulled_records_total` stood still for 25 s while records were stored, which is unexplained.

## The fourth question

On one machine, a power loss is a file system that is shut down, and all nodes share one kernel and one clock. Does a recorded history stay correct when separate machines lose
their unsynced writes and their connections end without a reset: one, three, four and all seven at once? And does a request through a gateway fail when a machine is silently cut off or frozen?
The load is small, so seven servers with two cores and one client with four are enough.

The build was 0f783de, and this is one run of six minutes. `test/fault/cmd/record` sent tiles, versions and locks through two gateways.

- **The history has no violation** in 80,111 operations, which include reading everything through every node, and again from each node alone. The checker found all 12 planted errors.
- For the first two minutes `plenum bench` added 150 requests a second. One node after another was cut off from everyone, paused, lost its power, and was cut off from its peers; then three lost their power.
  **None of its 18,731 requests failed.** The worst second's GET p99 was 258 ms. One GET took 1.08 s, about 5 s after the single power loss, and was not attributed.
- Then the disks were limited to 600 operations a second, and these followed:

| Power loss | Without an acknowledged PUT | Of that, after the start or the end of the partition |
|---|--:|--:|
| All seven, twice | 4.7 and 4.6 s | About 1.5 s |
| Four, while they were cut off | 17.6 s | 0.5 s |
| All seven during a partition, and one stayed off | 36.5 s | 31 s |
