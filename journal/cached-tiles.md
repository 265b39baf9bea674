# Cached tiles and small objects beside 0.2.0

The work on cold reads and load control must not slow what is in memory. These runs alternated with 342780c on an otherwise idle
32-vCPU EPYC machine, with the newer scripts and generator for both. No request failed.

```sh
export TMPDIR=/dev/shm; C="scripts/bench/compare.sh OLD_BINARY NEW_BINARY"
$C scripts/bench/small_objects.sh results --duration 4s
export SERVER_CPUS=0-23 GENERATOR_CPUS=24-31
TOUCH_GIB=24 $C scripts/bench/tiles.sh rate
TOUCH_GIB=48 $C scripts/bench/tiles.sh cpu        # and with CLUSTER_SIZE=1 TOUCH_GIB=32
PHASE_SECONDS=4 $C scripts/bench/faults.sh results
```

In the first pair, the vCPUs waited for the host for 192 and 58 s, and in the others for 2 to 24 s.

| | 342780c | de4b701 |
|---|---|---|
| Tiles, thousand GET/s | 13.4; 15.8; 13.3; 17.0; 13.4 | 11.7; 16.1; 18.0; 16.1; 16.1 |
| PUTs into seven nodes, MB/s | 682; 1,098; 861; 1,080; 912 | 822; 890; 1,027; 1,051; 976 |
| Their core-seconds per GB | 3.73; 2.81; 3.51; 2.93; 3.43 | 3.69; 3.49; 3.05; 3.02; 3.20 |
| GETs, core-seconds per GB | 1.33; 1.09; 1.15; 1.15; 1.36 | 1.30; 1.28; 1.17; 1.17; 1.18 |
| PUTs into one node, GB/s | 4.5; 5.6; 6.3; 6.0; 5.3 | 5.6; 5.2; 5.7; 5.2; 5.4 |
| 4 KiB GETs, thousands per second | 103; 139; 156; 160; 127 | 151; 130; 171; 140; 134 |
| 4 KiB PUTs | 37.6; 47.6; 51.8; 49.4; 42.0 | 45.5; 41.7; 51.6; 42.9; 44.9 |

4bc7995 no longer has minimum periods between query rounds and between combined writes.

| | 342780c | 4bc7995 |
|---|---|---|
| 4 KiB GETs, thousands per second | 145; 154; 161 | 160; 158; 163 |
| 4 KiB PUTs | 44.3; 47.8; 49.4 | 53.7; 50.9; 52.9 |
| Their p99, ms | 22; 19; 18 | 22; 22; 22 |
| Lab load, healthy PUT p99, ms | 12.8; 9.5; 7.4 | 4.9; 4.5; 5.6 |
| Its GET p99 | 7.6; 5.0; 3.9 | 3.7; 3.4; 4.4 |
| One node killed | 5.1; 3.5; 3.1 | 3.1; 3.2; 2.4 |
| Restarted | 4.7; 3.7; 4.0 | **6.3; 7.7; 7.0** |
| One node paused | 5.5; 5.1; 4.0 | 3.4; 4.7; 3.8 |
| Resumed | 5.3; 3.5; 4.9 | **9.7; 6.8; 7.9** |

The 4 s after a node returns are worse. That was not profiled. A catch-up now starts at full speed, and here it shares the CPUs of
the nodes that are measured.

07f5f2e has [the periods again](batching.md#removing-the-periods-and-restoring-them), and no single deletes in the index.

| | 342780c | 07f5f2e |
|---|---|---|
| 4 KiB GETs, thousands per second | 148; 163; 158 | 156; 154; 151 |
| 4 KiB PUTs | 48.0; 50.9; 51.1 | 48.7; **46.0; 46.7** |
| Lab load, healthy GET p99, ms | 4.2; 3.7; 3.8 | 4.2; 3.8; 3.6 |
| One node killed | 3.5; 3.8; 3.5 | 2.6; 3.1; 2.6 |
| Restarted | 5.0; 5.5; 3.7 | 3.4; 6.1; 6.0 |
| One node paused | 4.7; 5.1; 3.5 | 5.8; 5.1; 4.6 |
| Resumed | 6.4; 6.8; 4.2 | 3.8; 3.8; 4.0 |
| `DISK_COUNT=0 DATA_GB=6 copy_rate.sh`: after an outage, GB/s | 3.40; 3.48; 3.75 | 3.40; 3.65; 3.57 |
| Onto an empty disk | 3.29; 3.02; 3.24 | 3.17; 3.31; 3.38 |

So the loss after a pause came with the removal of the periods. With them, saturated small PUTs are 8% slower than in 0.2.0 by the
medians. The write period limits a closed loop, so it now
[ends early for a large batch](batching.md#large-batches). f7c9019 has that, and other changes to the committer. Here `faults.sh` ran only
its first five phases, without the bare handler. Both binaries were built with `CGO_ENABLED=0`.

| | 342780c | f7c9019 |
|---|---|---|
| 4 KiB GETs, thousands per second | 158; 167; 165; 153; 162 | 174; 193; 189; 178; 181 |
| Their CPU time, µs | 87; 81; 82; 88; 83 | 80; 74; 76; 79; 79 |
| 4 KiB PUTs, thousands per second | 49.1; 51.7; 52.1; 48.6; 50.8 | 57.3; 61.1; 61.2; 56.0; 59.7 |
| Their CPU time, µs | 287; 268; 269; 286; 272 | 255; 243; 244; 262; 248 |
| Their p99, ms | 19; 17; 18; 20; 18 | 21; 19; 19; 22; 20 |
| Tiles, thousand GET/s | 14.7; 16.1; 17.2; 16.3; 15.5 | 16.6; 17.4; 17.4; 16.6; 17.3 |
| Lab load, healthy GET p99, ms | 3.6; 5.1; 5.0 | **5.8; 7.8**; 3.2 |
| Its worst second | 7.0; 5.5; 5.4 | **14.6; 24.6**; 6.3 |
| One node killed | 3.1; 2.6; 3.0 | 3.3; 2.8; 2.8 |
| Restarted | 4.4; 3.3; 4.9 | 5.1; 3.5; 4.2 |
| One node paused | 5.3; 5.8; 4.2 | 5.6; 4.6; 4.7 |
| Resumed | 4.4; 3.6; 2.9 | 3.1; 4.1; 4.0 |

Two healthy phases of 4 s had a slow second, which was not profiled. When the rules for large batches were switched in one cluster, one second
in twelve reached 12 ms with them and one without. Longer runs must show whether the healthy p99 has risen.

## Both at once

Consecutive runs differ by more than the versions do. So two clusters also ran `small_objects.sh --duration 8s --start-at TIME` at the
same time on the same six vCPUs. 75cc1c6 served 1.02 (0.99 to 1.03) times the GETs of 342780c in five pairs, and **0.98** (0.93 to
1.05) times its PUTs in eight. In a profile of 14 s of those PUTs, index flushes took 3.3% of its CPU time, and less than 0.5% of 342780c's.
