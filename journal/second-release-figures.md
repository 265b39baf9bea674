# The measurements of release 0.2.0

Unless stated, figures come from `plenum bench`, which verifies each answer; none was wrong. `fsync` is always on.
[Benchmarking](../docs/benchmarking.md) describes the generator and the scripts. *Lab load* is 40,000 reads and 4,000 writes a
second, open loop, on 9,000 connections, with Zipf-distributed keys and bodies of 1 to 16 KiB.

The figures are of commit cbda66c, beside 0.1.0, which is commit cca5136. Those separated by semicolons are alternating runs,
in order. A miss of our aim is bold. *Memory-backed* runs show the software's limit.

## Seven nodes on one machine

The machines are 32-vCPU AMD EPYC virtual machines with 128 GiB and one disk, on hosts with other tenants. The nodes share 24 vCPUs
and a memory-backed file system, and the generator has the rest, unless stated. Rates vary by about 20% between runs, and p99 by
a factor of two or more. `plenum dev` gives each node a seventh of the CPUs as `GOMAXPROCS`, which it does not in 0.1.0.

Each of the other stores has seven nodes too: Garage 2.2.0 with seven replicas and `fsync`, MinIO 2025-01-20 with 4 data and 3 parity shards, and
SeaweedFS 4.18 with seven replicas and one filer. Only Garage promises what Plenum does. SeaweedFS does not sync, and MinIO writes a quarter of the bytes.

### Real tiles

Tiles of 16 KB to 8 MB average 333 KB, and 2,000 are read with Zipf popularity. Every store gets the same closed loop:
`plenum bench --sizes lab --keys 2000 --mix get=10,put=1 --connections 256 --duration 3s`.

| 10 GETs per PUT | GET/s | GET p99, ms |
|---|---|---|
| Plenum | 11,308; 10,417; 12,575 | 52; 48; 43 |
| 0.1.0 | 10,901; 9,286; 12,105 | 42; 52; 37 |
| SeaweedFS | 3,418; 4,598; 3,951 | 160; 121; 147 |
| MinIO | 2,220; 2,619; 2,323 | 209; 172; 213 |
| Garage | 1,761; 1,696; 2,102 | 410; 573; 393 |

That is 2.3 to 3.3 times the best other store, and **misses** the aim of twice 0.1.0. The CPUs are the limit: a bare program that only
hashes, encrypts, sends, checks and writes the same bytes misses that aim too ([journal](byte-path.md#a-bare-program)).

```sh
export TMPDIR=/dev/shm SERVER_CPUS=0-23 GENERATOR_CPUS=24-31 TOUCH_GIB=48; C="scripts/bench/compare.sh OLD_BINARY NEW_BINARY"
$C scripts/bench/tiles.sh cpu                              # and with CLUSTER_SIZE=1
DISK_COUNT=0 DATA_GB=6 $C scripts/bench/copy_rate.sh results
```

| | Plenum | 0.1.0 | Aim |
|---|---|---|---|
| PUTs into one node, MB/s | 6,047; 5,924; **3,404** | 1,430; 1,492; 1,472 | 2.7 x |
| PUTs into seven nodes, MB/s | 1,075; 1,130; 650 | 780; 808; 500 | |
| Their core-seconds per GB, on each node | **3.0; 2.8; 4.1** | 4.2; 4.0; 5.6 | 2.0, which the bare program misses too |
| GETs, core-seconds per GB | **1.15; 1.12; 1.36** | 1.47; 1.45; 1.80 | 0.8, likewise |
| Catch-up after an outage, GB/s | 3.6; 3.6; 3.3 | 0.98; 1.00; 0.98 | 2.5 |
| Rebuild of an empty node, GB/s | 3.6; 3.5; 3.4 | 0.98; 0.97; 0.93 | |

In the third run of the first four rows, the vCPUs waited for an overcommitted host for 18% of their time.

### Small objects

`scripts/bench/small_objects.sh results`: 4 KiB in a closed loop of 512 connections, with the nodes on 16 vCPUs. The last column has the median and range
of the ratio to 0.1.0 in six further rounds, in which both had `GOMAXPROCS=3`.

| | Thousands per second | p99, ms | 0.1.0 | Its p99 | With equal `GOMAXPROCS` |
|---|---|---|---|---|---|
| GET | 147; 172; 168 | 7.8; 6.7; 6.5 | 152; 169; 158 | 7.3; 6.5; 7.4 | **0.95** (0.87 to 0.97) |
| PUT | 46.9; 56.2; 53.8 | 19; 15; 17 | 45.2; 56.3; 50.1 | 25; 19; 20 | 0.98 (0.88 to 1.04) |
| PUT with `If-None-Match: *` | 46.0; 54.4; 52.8 | 21; 16; 17 | | | |

Three of the GET's five points pay for index lookups that a hung disk cannot block ([journal](batching.md#a-one-time-cost-in-the-step-and-what-remains)).

Beside the fastest other store, on another and busier machine, in thousands per second:
`plenum bench --sizes 4KiB --keys 10000 --connections 512 --duration 3s`, with `--mix get` and `get=20,put=1,overwrite=1`.

| | Plenum | 0.1.0 | SeaweedFS | Bare handler | Plenum to SeaweedFS | Aim |
|---|---|---|---|---|---|--:|
| GET | 111; 101; 109 | 89; 93; 103 | 13.8; 13.6; 17.2 | 367; 363; 392 | **8.0; 7.4; 6.3** | 12 |
| 10 GETs per PUT | 62; 64; 68 | 55; 50; 53 | 9.8; 9.3; 10.5 | 248; 246; 250 | **6.3; 6.8; 6.5** | 10 |

### Latency at lab load

`PHASE_SECONDS=4 scripts/bench/faults.sh results`. The table has GETs on the four nodes that never fail, in ms. None of their requests failed, and the slowest
took 103 ms. The healthy PUT p99 was 14; 13; 10 ms (0.1.0: 15; 22; 18). The plot shows the second run.

| Phase | p99 | p99 of the worst second | That, to the healthy one | 0.1.0: p99 | 0.1.0: worst second |
|---|---|---|---|---|---|
| Bare handler | 4.5; 4.0; 3.4 | 5.0; 4.2; 3.8 | | 6.4; 3.1; 3.1 | 19; 3.3; 3.4 |
| Healthy | 8.7; 8.4; 5.6 | 20; 32; 9.0 | | 11; 16; 14 | 20; 28; 24 |
| One killed | 6.8; 7.9; 5.6 | 14; 13; 9.2 | 0.7; 0.4; 1.0 | 8.1; 12; 8.4 | 14; 23; 26 |
| Restarted, catching up | 18; 8.2; 7.7 | 26; 9.0; 29 | 1.2; 0.3; **3.2** | 16; 14; 13 | 21; 23; 20 |
| One paused | 6.4; 14; 11 | 13; 28; 16 | 0.6; 0.9; **1.7** | 13; 15; 13 | 16; 20; 22 |
| Resumed, catching up | 19; 9.0; 8.2 | 39; 20; 12 | **1.9**; 0.6; 1.3 | 17; 16; 14 | 22; 28; 22 |
| One cut off | 7.0; 9.7; 9.7 | 7.5; 17; 19 | 0.4; 0.5; **2.1** | 11; 9.7; 11 | 22; 24; 25 |
| Reconnected, catching up | 11; 7.3; 11 | 22; 10; 20 | 1.1; 0.3; **2.3** | 13; 12; 11 | 28; 26; 21 |
| One loses 5% of its peer packets | 15; 12; 9.7 | 24; 20; 16 | 1.2; 0.6; **1.8** | 14; 9.2; 9.2 | 21; 13; 15 |
| No loss again | 9.2; 38; 20 | 23; 53; 25 | 1.1; **1.6**; **2.8** | 11; 8.7; 9.5 | 13; 14; 25 |
| Three killed | 8.7; 5.1; 12 | 13; 9.7; 14 | 0.6; 0.3; **1.6** | 6.5; 5.8; 5.5 | 10; 11; 12 |
| Three restarted | 21; 27; 34 | 35; 38; 51 | **1.7**; 1.2; **5.7** | 25; 19; 13 | 35; 28; 21 |

![GET and PUT p99 per second while nodes fail and catch up](faults.svg)

The aims are a healthy p99 within twice the bare handler's (1.9; **2.1**; 1.7), a worst second within twice that p99 (**2.4**; **3.8**; 1.6), and
a worst second during faults within 1.5 times the healthy one. Catching up costs more than a failure does.
[Deployment](../docs/deployment.md) has the figures behind the proxy.

### Beside other work

`SERVER_CPUS=0-21 GENERATOR_CPUS=22-28 WORK_CPUS=29-31 scripts/bench/interference.sh results`, at lab load. The ratio is the median, over ten pairs of
alternating windows, of the GET p99 with and without the work; 0.1.0 has four pairs after the second row. The aim is 1.25. The healthy p99 was 3.3 to 4.4 ms
(0.1.0: 4.4 to 19).

| Work | Ratio | Its rate | 0.1.0: ratio | 0.1.0: rate |
|---|--:|--:|--:|--:|
| None (control) | 1.08 | | 0.78 | |
| Listings, keys/s | **1.31** | 158,000 | 1.87 | 280,000 |
| Abandoned listings, requests/s | 0.99 | 273 | 1.37 | 243 |
| Scan uploads, MB/s | 1.14 | 56 | 5.48 | 534 |
| Scan downloads, MB/s | 0.87 | 332 | 1.30 | 2,823 |
| Mass delete, keys/s | 1.23 | 13,200 | 4.71 | 123,000 |
| Tombstone collection, keys/s | **1.30** | 6,400 | 13.6 | 34,000 |
| Catch-up, records/s | 1.25 | 30,600 | 2.04 | 67,000 |
| Log compaction, MB/s | 1.13 | 48 | 2.15 | 56 |
| Scrub, MB/s | **1.35** | 38 | 0.81 | 44 |

Readers are protected at the other work's expense. Windows of 2 s keep that work near its floor, so the table does not show higher rates.

### Slow clients

`SERVER_CPUS=0-17 GENERATOR_CPUS=18-23 SLOW_CPUS=24-31 scripts/bench/slow_clients.sh results` adds 1,900 slow clients to one node. **There is no valid run at
full load.** In the one attempt the vCPUs waited for the host twice as long as they ran, and a quarter of the requests were refused or timed out, also without the slow clients. At real sizes and
a twentieth of the load, on the same host, none was refused, the node peaked at 2.0 GiB, and the others' p99 rose **2.2** times.

### Overload

`SERVER_CPUS=0-7 GENERATOR_CPUS=8-31 scripts/bench/overload.sh results` offers twice the highest rate on 9,000 connections. One run. The aims are to serve 80% of
that rate, and to answer a further client within 2 s, with the result or `SlowDown`. No node used more than 1.3 GiB.

| Work | Highest rate | Share served | p99 of the further client, s |
|---|--:|--:|--:|
| 4 KiB GET | 71,300 | 0.97 | 0.2 |
| 4 KiB PUT | 18,500 | 0.92 | 0.7 |
| 4 KiB, 10 GETs per PUT | 37,800 | 1.52 | 0.3 |
| Real tiles, GET | 15,600 | 1.04 | 0.2 |
| Real tiles, PUT | 1,030 | **0** | **Timeouts** |
| Real tiles, 10 GETs per PUT | 6,650 | 0.92 | **4.0** |

A refusal costs half as much as a 4 KiB GET, so most of their excess waits in the client. In the last two rows the closed loop reached only 9% and 43% of
its rate afterwards too. They write more than the 48 GiB of memory that had been touched, which may be the cause.

## Real disks

Each node has limited memory, page cache included, and stores three times that much on ext4 on a virtual disk: `scripts/bench/real_disks.sh`
and `scan.sh`. Figures are MB/s. A write counts when every node has it. The bare program is `scripts/bench/bare`, which moves and syncs the same copies
without hashing or encrypting them. The aim is 85% of its rate, and 80% for a scan.

| Machine | Work | Plenum | 0.1.0 | Bare program |
|---|---|---|---|---|
| 32 vCPUs, one node of 6 GiB | PUT | **807; 809; 886** | | 1,055; 1,362; 1,204 |
| | Cold GET | 1,342; 1,298; 1,293 | | 1,085; 1,019; 1,030 |
| The same, two nodes (two runs) | PUT | **613; 391** | 304; 295 | 757; 669 |
| | Rebuild | 1,047; 755 | 200; 170 | 783; 807 |
| 8 vCPUs with the generator, one node of 6 GiB | PUT | **984; 885; 1,401** | 374; 389; 464 | 2,147; 1,965; 1,846 |
| | Cold GET | 1,941; 1,649; 2,647 | 1,821; 1,659; 2,443 | 1,294; 1,441; 1,434 |
| The same, three nodes of 2 GiB | PUT | **461; 455; 545** | 316; 313; 356 | 711; 681; 799 |
| | Rebuild | 1,083; 1,275; 1,388 | 267; 193; 301 | 1,018; 1,297; 1,438 |
| The same, seven nodes without a memory limit | 2.5 GiB scan up | **266; 230; 179** | 160; 169; 144 | 444; 382; 284 |
| | The scan down | 4,140; 3,325; 3,000 | 3,608; 3,317; 3,016 | 2,884; 3,699; 2,411 |

On 32 vCPUs two thirds of the CPUs are idle during the PUTs, and the limit is not isolated ([journal](real-disks.md#puts-with-cpus-to-spare)).
On eight vCPUs the CPUs limit the writes. With the MD5, encryption and checksums that a store needs, the bare program uploads the scan at 380; 281; 277
([journal](byte-path.md#scans-when-the-cpus-are-the-limit)).

These ran on 8-vCPU virtual machines too, three times each:

| Script | Case | Plenum | 0.1.0 |
|---|---|---|---|
| `index_cache.sh` | Share of the index in the page cache after 18 GiB of ingest | 100% | 57 to 70% |
| `DISK_MB_PER_SECOND=50 body_disks.sh` | PUT MB/s on six emulated disks, and on one | 296 to 297, and 50 to 51 | 49 to 50 on one |
| | One of the six replaced under load (one run) | No failed request; 14% of the data copied | |
| `retention.sh` | Failed PUTs of eight rigs on disks that are 85% full | 0; 0; 0 | 0; 22; 0 |
| | Bytes written per byte stored | 1.10 to 1.11 | 1.54 to 1.74 |
| | Deleted space that is free again | All, within 4 s | 23 to 58% after 60 s |

## Latency on separate machines

Each case ran on seven 4-vCPU servers and an 8-vCPU generator: AMD EPYC virtual machines with ext4 on a virtual disk, on hosts with other
tenants. Their network is a user-space tunnel on the same CPUs, through which one node served 138 MB/s. They cannot carry the lab load, so they
get **half of their measured maximum**, which was 31,000 to 38,000 requests/s, or about 800 at real sizes, for both versions.
At 15,500 requests/s a bare handler on each server has a GET p50 of 3.7 ms and a p99 of 11 ms; Plenum has 11; 11; 16 and 24; 24; 30 ms,
and 0.1.0 has 14; 24; 14 and 33; 68; 34 ms.

Figures are of GETs, from three runs that alternate with 0.1.0. No answer was wrong, and no GET failed in a measured window.
Misses of the aim are bold. Every machine runs the [same commands](../docs/benchmarking.md#separate-machines):

```sh
export HOSTS="a b c d e f g x" HOST_INDEX=$INDEX TMPDIR=/var/tmp; S=scripts/bench; C="$S/compare.sh OLD_BINARY NEW_BINARY"
$C $S/maximum.sh results          # real sizes, here and below: --sizes lab --keys 2000; here also --connections 128
PHASE_SECONDS=5 START_TIME=$START START_PERIOD=95 $C $S/faults.sh results --scale 0.353
PHASE_SECONDS=7 TMPDIR=/dev/shm $C $S/slow_disk.sh results --scale 0.353
WORK=control+listing+abandoned_listing+scan_upload+scan_download+mass_delete+compaction+scrub+catch_up \
  ROUND_COUNT=3 WRITE_SECONDS=9 $C $S/interference.sh results --scale 0.429      # real sizes: 0.009, WRITE_SECONDS=3
VIEWER_COUNT=300 VIEWER_LINK_RATE=0.1MB SCAN_COUNT=5 UPLOAD_COUNT=14 \
  ROUND_COUNT=3 $C $S/slow_clients.sh results --scale 0.2115                     # real sizes: 0.0045
BURST_RATE=50 $C $S/bursts.sh results --scale 0.353                              # 0.1.0: PROTOCOLS=http1
```

**Failing peers.** The p99 of the worst second on the four nodes that never fail; the aim is 1.5 times that of the healthy phase, which is
the run's only control. None of their requests failed. The slowest GET took 149 ms, and 465 ms with 0.1.0.

| Phase of 5 s | ms | Ratio | 0.1.0, ms | Ratio |
|---|---|---|---|---|
| Healthy | 39; 26; 33 | | 43; 86; 41 | |
| One killed | 29; 29; 36 | 0.74; 1.12; 1.09 | 32; 47; 41 | 0.74; 0.55; 1.00 |
| Restarted | 28; 28; 68 | 0.72; 1.08; **2.06** | 63; 65; 45 | 1.48; 0.75; 1.10 |
| One paused | 26; 25; 66 | 0.67; 0.96; **2.00** | 45; 56; 31 | 1.05; 0.65; 0.75 |
| Resumed | 41; 40; 46 | 1.05; **1.56**; 1.41 | 37; 49; 100 | 0.86; 0.57; 2.45 |
| One cut off from its peers | 32; 44; 36 | 0.83; **1.72**; 1.09 | 59; 44; 295 | 1.38; 0.51; 7.20 |
| Reconnected | 30; 41; 74 | 0.76; **1.60**; **2.25** | 33; 70; 258 | 0.76; 0.81; 6.30 |
| One loses 5% of what it sends | 27; 51; 42 | 0.68; **2.00**; 1.28 | 33; 47; 129 | 0.76; 0.55; 3.15 |
| No loss again | 28; 31; 44 | 0.72; 1.22; 1.34 | 34; 42; 94 | 0.79; 0.49; 2.30 |
| Three killed | 96; 39; 48 | **2.47**; **1.52**; 1.47 | 46; 59; 54 | 1.07; 0.69; 1.32 |
| Three restarted | 45; 46; 46 | 1.16; **1.80**; 1.41 | 32; 46; 123 | 0.74; 0.54; 3.00 |

**A slow disk.** The p99 in ms through the node whose disk, a loop device, is throttled, with cold caches. The aim of 3 times healthy is met.

| | Healthy | 20 operations/s | 1 operation/s | Healthy again |
|---|---|---|---|---|
| Plenum | 68; 61; 37 | 49; 61; 45 | 47; 82; 30 | 125; 57; 68 |
| 0.1.0 | 139; 53; 59 | 13,894; 13,894; 14,100 | 9,890; 9,385; 10,694 | 6,083; 4,251; 7,209 |

**Other work.** The p99 beside the work, divided by that of the healthy window before it; the aim is 1.25. Plenum's figure is the median of ten pairs
of windows, followed by the medians of its runs of four, three and three pairs. 0.1.0 has one pair in each run. The healthy p99 is 35 ms (0.1.0: 32).
At real sizes it is 223 ms (319) and ranges from 100 ms to 4 s, so those ratios cannot resolve a quarter.

| Work | 1 to 16 KiB | 0.1.0 | Rate (0.1.0) | Real sizes | 0.1.0 |
|---|---|---|---|---|---|
| None (control) | 0.94 (1.08; 0.93; 0.94) | 1.62; 1.00; 1.20 | | 0.98 (1.25; 0.66; 1.17) | 1.28; 1.04; 0.69 |
| Listings | 1.06 (1.01; 1.07; 1.06) | 1.61; 1.52; 1.70 | 60,000 keys/s (83,000) | **1.29** (1.82; 1.00; 0.59) | 1.08; 0.93; 1.22 |
| Abandoned listings | 1.12 (1.05; 1.15; 1.11) | 1.53; 1.30; 1.09 | 156/s (200) | 1.21 (1.61; 0.85; 1.13) | 2.05; 0.86; 0.86 |
| Scan uploads | **2.37** (2.29; 2.46; 2.24) | 5.94; 5.97; 4.24 | 34 MB/s (90) | 1.15 (0.91; 1.17; 1.25) | 1.95; 1.87; 1.66 |
| Scan downloads | **2.36** (2.36; 3.46; 2.04) | 7.22; 5.88; 6.10 | 100 MB/s (153) | **1.44** (1.24; 1.95; 2.74) | 1.21; 1.27; 1.39 |
| Mass delete | 1.02 (1.03; 0.89; 1.13) | 2.25; 1.87; 1.66 | 6,200 keys/s (49,000) | 0.92 (0.85; 1.06; 0.80) | 0.88; 2.26; 1.02 |
| Collection | 1.11 (1.16; 1.00; 1.12) | 7.43; 2.71; 3.62 | 3,300 keys/s (12,000) | 0.87 (0.66; 1.31; 0.53) | 0.57; 1.51; 0.61 |
| Compaction | 1.03 (1.11; 0.97; 0.84) | 1.18; 1.03; 0.87 | 5 MB/s (13) | 1.04 (1.00; 1.04; 1.14) | None ran; none ran; 1.34 |
| Scrub | 0.95 (0.88; 0.86; 1.20) | 0.92; 0.91; 1.08 | 4 MB/s (11) | 1.10 (1.01; 0.89; 1.27) | 0.50; 1.33; 0.47 |
| Catch-up, that node included | **2.52** (2.42; 2.33; 3.18) | 3.10; 1.62; 2.13 | 6,100 records/s (15,000) | 1.16 (1.39; 0.79; 0.92) | 2.56; 0.80; 1.35 |

**Slow clients.** One node serves 300 viewers at 0.1 MB/s, 5 scan downloads and 14 uploads, about 62 MB/s with replication, beside a quarter
of the maximum. That is far fewer than the intended 1,900 clients, and neither version refused a request. Peak memory was 686 to 1,034 MiB (0.1.0: 383 to 621)
with a limit of 3,072. The table has medians of ten windows, and each run's median ratio; the aim is 1.25. The bare handler (`SERVER=floor`, one run of four
windows on the same node with its share of the load) misses it too.

| Sizes | Server | Healthy p99, ms | Beside slow clients | Ratio | Control ratio |
|---|---|--:|--:|---|---|
| 1 to 16 KiB | Plenum | 24 | 250 | **7.4; 9.3; 10.2** | 0.97; 1.07; 1.38 |
| | 0.1.0 | 27 | 75 | 9.8; 2.1; 2.6 | 1.14; 0.94; 1.04 |
| | Bare handler | 5.7 | 215 | 38 | 0.99 |
| Real | Plenum | 76 | 201 | **2.4; 2.8; 1.7** | 0.87; 0.88; 1.10 |
| | 0.1.0 | 82 | 184 | 1.4; 2.4; 1.6 | 0.93; 0.79; 1.28 |
| | Bare handler | 61 | 220 | 3.3 | 1.29 |

**A screen of tiles.** For 50 screens a second of 20 to 60 tiles, over TLS and 2 ms away, the p99 is 65; 63; 78 ms with HTTP/2 and 221; 205; 197 ms with
HTTP/1.1 (0.1.0: 201; 217; 221). That is 0.29 to 0.40 times, and meets the aim of a half.

## Catch-up of small objects

`SERVER_CPUS=0-7 GENERATOR_CPUS=0-7 scripts/bench/catch_up.sh results WRITERS`: three nodes with default settings and the
generator share one 8-vCPU VM. One node misses 12 million writes of 16 bytes from sequential writers, and catches up beside 4,400 requests/s. Each
row is one run on its own VM. No request failed, the index's read amplification stayed at most 7, and the digests were equal afterwards.

| Writers | After a kill | GET p99 of the other nodes during and after, ms | After a reboot | GET p99 |
|--:|--:|---|--:|---|
| 1 | 274 s | **13** and 4.7 | 355 s | **12** and 7.2 |
| 3 | 182 s | **6.8** and 4.7 | 274 s | **17** and 5.4 |
| 8 | 191 s | **11** and 4.0 | 295 s | 18 and 15 |

The catch-up yields to the readers, with whom it shares all CPUs here. Without them (`LOAD_SCALE=0 WRITE_COUNT=1000000`), a million writes take 7 s after a kill.
After a reboot the node votes in 3.6 to 5.5 s.

## Power loss on separate machines

Seven VMs had three body directories each, on one virtual disk. `test/fault/cmd/record` recorded a history for 200 s, beside 100
requests/s on real tiles, through power losses of one node, of three, and four times of all seven. Each dropped the unsynced writes and the witness.

The 139,843 quorum observations had no violation, and no tile was wrong. Afterwards `plenum verify` found no damage, and all digests were equal.

## 180 million objects

**Only 0.1.0 has run at this size on seven machines**, once, with the scale test of that commit. Each server had 8 vCPUs, 31 GiB and
177 million objects of 16 bytes beside 3 million of 1 KiB. Their network was the tunnel described above, over which a bare handler had a p99 of 15 ms.
The [journal](first-release-figures.md) has the details, and [test/scale](../test/scale/README.md) today's procedure.

| Case | Result |
|---|---|
| GET at lab load | p50 9 ms and p99 40 ms. No request failed on the other nodes with one or three down. |
| Highest rate | 161,000 requests/s; the bare handler reached 243,000 |
| Memory, and disk beyond the body | 2.8 GiB; 66 bytes for each object |
| Voting after `kill -9` | 0.7 to 1.7 s; 6 to 8 s in the middle of a catch-up |
| Repairing 30 divergent keys | 4 to 6 s, and 0.7 MB from one peer |
| 80 million missed writes | 22 minutes, with settings that were changed on the way |
| Empty disk | 32 minutes, with a raised floor |
| Afterwards | Seven full scans of 187 million records had the same hash |
