# The figures of 0.1.0

These runs of commit cca5136 were judged against the targets of that time, T1 to T6 and S1 to S7, and chose the work that followed. The
scripts are those of that commit. The machine has 32 vCPUs unless stated, with the nodes on 16 of them.

## Throughput beside other stores

```sh
scripts/bench/suite.sh results --duration 6s --prefill-limit 8s     # Plenum
plenum bench suite --endpoints URL,... --duration 6s --prefill-limit 8s    # any other S3 cluster
```

One run each, one after another on the same machine, closed loop with 512 connections (64 for 256 KiB PUT, 16 for
listings, 8 for multipart). Each store has seven nodes: Garage 2.2.0 with seven replicas, MinIO 2025-01-20 with 4 data
and 3 parity shards, and SeaweedFS 4.18 with seven replicas and one filer. Only Garage with `fsync` promises what
Plenum does. SeaweedFS does not sync, and MinIO writes a quarter of the bytes.

| Work | Plenum | Garage | Garage, no `fsync` | MinIO | SeaweedFS | Against the best |
|---|--:|--:|--:|--:|--:|--:|
| 4 KiB GET/s | 157,057 | 8,604 | 9,512 | 4,481 | 19,912 | 7.9 x |
| Its p99, ms | 7.0 | 86 | 70 | 250 | 78 | 10 x |
| Its CPU on all nodes, µs | 95 | 1,635 | 1,483 | 3,506 | 784 | 8.3 x |
| 404/s | 178,797 | 46,699 | 46,666 | 4,241 | 38,655 | 3.8 x |
| 4 KiB PUT/s | 37,795 | 96 | 956 | 510 | 3,588 | 10.5 x |
| 4 KiB, 10 GETs per PUT, requests/s | 88,304 | 698 | 5,302 | 1,915 | 13,631 | 6.5 x |
| 256 KiB GET/s | 46,647 | 5,432 | 5,928 | 3,008 | 10,410 | 4.5 x |
| 256 KiB PUT, MB/s | 80 | 19 | 154 | 86 | 267 | 0.3 x |
| Multipart, MB/s | 73 | 62 | 274 | 615 | 224 | 0.1 x |
| Listings of 1,000 keys/s | 2,023 | 389 | 241 | 41 | 386 | 5.2 x |
| GET p99 with one node paused for 5 s, ms | 1.5 | 4,981 | 4,850 | 4,981 | 4,456 | 3,000 x |

Large writes are bound by the one disk that all seven copies share. Seven `dd oflag=dsync` writers get 2.1 to 3.2 GB/s
from it at first, and 0.45 GB/s once a burst allowance is spent. The figures above, times seven, are 0.56 and 0.51 GB/s.
As the first work on a fresh cluster, 256 KiB PUTs reach 382 MB/s (2.7 GB/s on disk) and multipart 268 MB/s (1.9 GB/s).

| # | Target | Result |
|---|---|---|
| T1 | 4 KiB GET: 10 x the best store, at most 3 x a bare handler's CPU | **Missed** at 512 connections: 7.9 x and 4.0 x. At 2,000 connections Plenum serves 204,000/s for 73 µs (3.1 x); the other stores were not run there. |
| T2 | 4 KiB PUT: 5 x the best | Met |
| T3 | Mixed: 10 x the best | **Missed**: 6.5 x, bound by CPU |
| T4 | 256 KiB GET: 5 x the best, at most 2 x a bare handler's CPU | Rate **missed** (4.5 x); CPU met (324 against 181 µs) |
| T5 | Large writes: 80% of the disk, at most 1.2 bytes written per byte | Met here; see also [real disks](real-disks.md) |
| T6 | One node paused: GET p99 at most 10 ms | Met |

Other operations, from single runs of 2 to 3 s:

| Operation | Per second | p99, ms |
|---|--:|--:|
| HEAD | 160,000 | 7.4 |
| Anonymous 4 KiB GET | 157,000 | 7.8 |
| Range of a 4 KiB object | 137,000 | 8.7 |
| Range of a 256 KiB object | 100,000 | 11 |
| Listing with `max-keys=1` | 10,300 | 2.8 |
| Listing with a delimiter | 5,600 | 5.8 |
| DELETE, beside as many PUTs | 19,300 | 26 |
| DeleteObjects of 100 keys, beside their PUTs | 282 | 32 |
| Copy of 4 KiB | 21,900 | 156 |
| HTTPS, 4 KiB GET | 163,000 | 6.8 |
| HTTPS, 256 KiB GET | 34,800 | 28 |
| HTTPS, 4 KiB PUT | 43,900 | 19 |

A 5 GiB scan, with its parts sent through different nodes while one is killed, uploads at 491 MiB/s and reads back in one
stream at 1,953 MiB/s. No node's resident memory grows by more than 166 MiB. This is one run with the data in memory-backed
storage and no CPU pinning: `go test ./test/clients -run 'TestScan/http$' -v -scan-mib 5120`.

## The hardware limit

| Work | Least that it needs | Floor | Plenum |
|---|---|---|---|
| 4 KiB GET | One socket read, one `pread`, one vectored write, one HMAC check, one CRC. Each batch of queries adds 12 socket calls and 6 wake-ups over four nodes. | Bare handler: 542,000/s at 23.5 µs | 95 µs at 512 connections, 66 µs with the largest batches |
| 256 KiB GET | The same, with two copies instead of one | Bare handler: 82,400/s | 57% of it |
| GET at lab load | Two round trips: client to node, node to peers | Bare handler, one round trip: p50 0.4 ms, p99 2.5 to 3.7 ms | p99 11 to 20 ms |
| 4 KiB PUT | One query, MD5, six encrypted copies, and on each of seven nodes a lookup, a log write and two index inserts. One `fdatasync` per group. | Seven bare handlers: 165 µs | 354 µs |

## Scale: 180 million objects on seven machines

**Set-up.** Seven servers and two or three load generators, each a Firecracker VM with 8 AMD EPYC vCPUs, 31 GiB of memory and a virtual
disk that writes about 245 MB/s. Default configuration, `fsync` on, static build. Each node held 177 million objects of 16 bytes (in the
index) and 3 million tiles of about 1 KiB (in segments); the load added 7.6 million more. The lab load is 44,000 requests/s on 9,000
connections, with 16-byte bodies unless stated. Every answer was verified, and none was wrong.

**These machines cannot show the latency targets.** Their network is a user-space tunnel that uses about a core of each server. A bare HTTP
handler (`plenum bench floor`) answers the same rate at p50 3.1 ms and p99 15 ms, and a quorum read takes two such round trips. The VMs
differ up to twofold in speed, and the slowest sets the p99. Each figure is one run.

```sh
test/scale/run.sh /tmp/results /srv/plenum-scale a,b,c,d,e,f,g x,y,z
```

The figures come from that script's per-host parts, `scenario.sh` and `host.sh`, started on each machine separately with phases of 15 to
30 s. `run.sh` itself has been run on one machine only, not over ssh.

| # | Target | Measured | Verdict |
|---|---|---|---|
| S1 | GET p99 of 5 ms, and 10 ms during failures; 220,000 requests/s at GET p99 <= 10 ms | GET p99 40 ms (skewed) and 42 ms (uniform). No failed request on the other nodes with one or three down. At most 161,000 requests/s; the bare handler reaches 243,000. | **Missed**; the floor misses it too |
| S2 | 4 GiB of memory; 110 bytes of disk per object | Peak 2.8 GiB. 66 bytes per object beyond the body, over all objects. A tile in a segment costs about 180 (estimated). | Met; **missed for tiles** |
| S3 | Voting within 10 s of `kill -9` | 0.7, 0.9, 1.3 and 1.7 s under load; 6.2 and 7.5 s in the middle of a catch-up | Met |
| S4 | 30 keys within 30 s for 5 MB per peer; idle pass 50 KB | 5.5, 6.2 and 3.5 s for 0.70, 0.63 and 0.43 MB from one peer, and under 1 KB from the others. Idle pass: 895 bytes. | Met |
| S5 | 80 million missed writes in 20 minutes, GET p99 <= 1.25 x healthy, traffic <= 1.3 x | 22.1 minutes (60,000 records/s); 9.3 GB, 1.0 x the computed size of the records | Time and p99 **missed**, traffic met |
| S6 | Empty disk at S5's rate | 184 million records in 31.9 minutes (96,000 records/s) | Met |
| S7 | 1,000 keys at p99 <= 20 ms; short pages at 10 ms, also after a mass delete | Under load, p99 72 ms (1,000 keys), 48 ms (`max-keys=1`), 68 ms (delimiter). After 4 million deletes: 8.3 ms idle once collected, but **11 to 13 s** before. | **Missed** |

S5 and S6 were tuning runs: the node was restarted twice in each with changed index settings, and the times include that. The last S5 leg,
with the shipped settings, copied 68 million records at 64,000 a second. In S5 the node returned from a partition, and for the first 7 minutes
another node was down. In S6 its `repair.min_records_per_second` was raised to 75,000 or more after the first 5 minutes.

### Latency in ms

| Case | Operation | p50 | p99 | p99.9 | Max | Worst 1 s p99 |
|---|---|--:|--:|--:|--:|--:|
| Bare handler | GET | 3.1 | 15 | 30 | 61 | 35 |
| Skewed keys | GET | 9.0 | 40 | 113 | 327 | 143 |
| | PUT | 18 | 59 | 160 | 257 | 193 |
| Uniform keys | GET | 9.5 | 42 | 143 | 274 | 172 |
| | PUT | 19 | 60 | 184 | 259 | 197 |
| The 3 million tiles, uniform | GET | 10 | 54 | 129 | 236 | 147 |
| 20,000 tiles of 1 to 16 KiB | GET | 12 | 217 | 467 | 1,820 | 459 |
| Closed loop, 161,000 requests/s | GET | 16 | 40 | 80 | 274 | 62 |
| Bare handler, closed loop, 243,000 requests/s | GET | 10 | 53 | 68 | 105 | 61 |
| 450 listings/s beside the load | 1,000 keys | 25 | 72 | 176 | 190 | 190 |
| | `max-keys=1` | 11 | 48 | 129 | 178 | 135 |
| | Delimiter | 18 | 68 | 143 | 208 | 156 |
| Rebuild (S6), last 22 minutes, all nodes | GET | 10 | 96 | 188 | 534 | 246 |
| The same, the other six nodes | GET | 9.7 | 42 | 113 | 352 | 233 |
| Collecting 4 million tombstones (186 s) | GET | 14 | 96 | 164 | 400 | 180 |
| Catch-up (S5, other VMs), first 17 minutes, five donors | GET | 12 | 129 | 279 | 1,544 | 508 |
| The same, all six nodes that served clients | GET | 13 | 184 | 868 | 4,216 | 1,376 |
| The same, the node that catches up | GET | 39 | 557 | 1,212 | 4,216 | 1,835 |
| Those VMs afterwards, healthy | GET | 11 | 86 | 201 | 397 | 201 |

HEAD and 404 were within 3 ms of GET at p99. With skewed keys, the p99 was 18 to 26 ms through five nodes, and 55 and 88 ms through the other two.
With 1 to 16 KiB bodies, two generators saw a p99 of 24 ms and the third 410 ms. A server used 2.0 to 2.5 cores at lab load.

During the rebuild, the other six nodes kept their healthy p99 (42 against 40 ms), but not the cluster as a whole (2.4 x). In S5 the ratios were 1.5 and 2.1. A node that is behind reads
bodies from its peers and is short of CPU. In S5 it refused one of 5.5 million GETs with `SlowDown`.

GET on the four nodes that never fail, 15 s per phase, with no failed request:

| Phase | Healthy | One killed | Restarted | One paused | Resumed | Three killed | Restarted |
|---|--:|--:|--:|--:|--:|--:|--:|
| p50 | 12 | 13 | 12 | 9.5 | 11 | 12 | 15 |
| p99 | 96 | 66 | 72 | 46 | 72 | 46 | 92 |
| Worst 1 s p99 | 117 | 98 | 201 | 113 | 107 | 88 | 168 |
| Max | 237 | 210 | 246 | 178 | 184 | 200 | 229 |

### Agreement

All seven digests were equal after the catch-up, the rebuild, the planted keys and the failures.
At the end each node was scanned without its digests (`host.sh DIRECTORY scan`, 7 to 9 minutes). All seven, the rebuilt one included, had the same
SHA-256 over 187,576,250 records, every seeded body was correct, and no deleted key was live.

### Growth

From 1 to 187 million objects, latency and restart time show no trend. Repairing 30 keys grows from 1.4 to 6.2 s and from 0.5 to 0.7 MB. Memory
levels off once the index cache is full.
[scale.md](scale.md) has the table.

![Latency, memory, restart time and repair cost against the object count](scale-growth.svg)

### Seven nodes on one machine

One 8-vCPU VM, 5 million objects per node, a tenth of the lab load:
`SCALE_OBJECTS=5040000 SCALE_LOAD=0.1 SCALE_PHASE_SECONDS=15 SCALE_CATCH_UP_PHASES=8 test/scale/run.sh ...`

| Case | Time | Traffic | Live GET p99 |
|---|---|---|---|
| Healthy | | | 14 to 17 ms |
| 30 planted keys, three rounds | 1.4, 1.2, 1.3 s | 0.54, 0.53, 0.38 MB | 15 ms |
| 2.24 million missed writes | 38 s | 266 MB, 1.02 x | 84 ms (all nodes share the cores) |
| Empty disk | 53 s | | |

Afterwards all digests were equal, and so were the seven full scans, which list each node's own keys, versions and bodies.
