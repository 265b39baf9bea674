# What the bug fixes after 4560ac0 cost on the GET and PUT paths

The fixes were measured together against 4560ac0, at 3272979, 8945d23, d24fe9d, 4c4e2e7 and c68d0f8, and nothing was tuned afterwards. The figures do not separate one fix from another.

**Method.** `scripts/bench/small_objects.sh OUT --duration 5s`, with `TMPDIR=/dev/shm`: seven nodes and a closed loop, without TLS or a proxy, on a virtual
machine with 32 AMD EPYC cores. For the larger sizes, the script's `flags` were replaced by `--sizes lab --keys 2000 --connections 32` and by
`--sizes 16MiB --keys 40 --connections 4`. After one warm-up, each commit ran three times, alternately. No request failed.
The rows on ext4 used `TMPDIR=/var/tmp` and `--sizes 16KiB --keys 5000 --connections 64`, with all seven nodes on one virtual disk.
The rows with the proxy sent all requests through one HAProxy 2.6 with each commit's own `deploy/haproxy.cfg`, on the same CPUs.

| Requests a second | 4560ac0 | c68d0f8 | Ratio of medians | p99 in ms, medians |
|---|---|---|--:|---|
| GET, 4 KiB | 177,329; 170,943; 160,898 | 164,341; 164,938; 171,987 | 0.96 | 7.2 to 7.8 |
| PUT, 4 KiB | 55,376; 53,030; 51,269 | 44,180; 43,847; 45,702 | 0.83 | 21.5 to 25.6 |
| GET, the lab's tiles | 17,681; 17,296; 16,292 | 16,324; 17,147; 18,136 | 0.99 | 5.4 to 5.3 |
| PUT, the lab's tiles | 2,114; 1,970; 1,990 | 1,901; 1,911; 2,261 | 0.96 | 53 to 53 |
| GET, the lab's tiles, through the proxy | 7,677; 9,174; 9,177 | 8,970; 8,795; 9,819 | 0.98 | 13.3 to 12.3 |
| PUT, the lab's tiles, through the proxy | 1,903; 1,952; 1,876 | 1,752; 1,726; 1,951 | 0.92 | 55 to 57 |
| GET, 16 MiB | 490; 495; 493 | 476; 457; 498 | 0.97 | 19 to 20 |
| PUT, 16 MiB | 50; 53; 57 | 51; 52; 58 | 0.98 | 360 to 270 |
| PUT, 16 KiB, on ext4 | 7,901; 8,067; 8,253 | 5,674; 5,436; 6,582 | 0.70 | 11.0 to 15.9 |

The CPUs waited for the host 17, 4 and 9 s in the runs of 4560ac0, and 6, 7 and 2 s in the others. Only the ranges of the 4 KiB and 16 KiB PUTs do not overlap.
No run copies a blob for a majority, so the changes to that path are not measured here.

| Requests a second | 4560ac0 | 4c4e2e7 | Ratio of medians | p99 in ms, medians |
|---|---|---|--:|---|
| GET, 4 KiB | 164,396; 179,609; 181,685 | 154,796; 158,004; 180,181 | 0.88 | 6.8 to 7.9 |
| PUT, 4 KiB | 53,616; 56,853; 58,739 | 42,772; 45,441; 48,843 | 0.80 | 21.0 to 24.6 |
| GET, the lab's tiles | 15,929; 17,116; 17,318 | 16,390; 16,483; 16,423 | 0.96 | 5.5 to 5.5 |
| PUT, the lab's tiles | 1,898; 2,224; 2,301 | 2,033; 2,092; 1,796 | 0.91 | 48 to 50 |
| GET, 16 MiB | 478; 511; 465 | 459; 482; 427 | 0.96 | 20 to 20 |
| PUT, 16 MiB | 45; 51; 57 | 49; 54; 49 | 0.96 | 360 to 344 |
| PUT, 16 KiB, on ext4 | 7,780; 8,415; 7,931 | 5,784; 5,801; 4,521 | 0.73 | 11.5 to 15.4 |

The CPUs waited for the host 8, 1 and 1 s in the runs of 4560ac0, and 10, 10 and 31 s in the others. A quieter series at d24fe9d, with waits of 0.5 to 9 s, had the ratios 1.00, 0.86, 0.99,
0.94, 0.99, 1.04 and 0.69, in the order of that table. The likely cause on ext4 is the second sync, that of the [mirror files](bug-last-frame-rots-across-power-loss.md#mirror-files).

| Requests a second | 4560ac0 | 8945d23 | Ratio of medians | p99 in ms, medians |
|---|---|---|--:|---|
| GET, 4 KiB | 196,541; 139,509; 186,732 | 145,247; 166,376; 164,198 | 0.88 | 6.5 to 7.8 |
| PUT, 4 KiB | 62,123; 47,363; 61,858 | 40,618; 48,001; 45,022 | 0.73 | 19.5 to 26.1 |
| GET, the lab's tiles | 18,031; 15,634; 17,579 | 14,613; 16,801; 15,433 | 0.88 | 5.1 to 5.8 |
| PUT, the lab's tiles | 2,301; 1,986; 2,188 | 1,723; 1,958; 1,971 | 0.89 | 48 to 54 |
| GET, 16 MiB | 497; 489; 504 | 403; 481; 464 | 0.93 | 19 to 20 |
| PUT, 16 MiB | 52; 52; 55 | 46; 54; 54 | 1.04 | 287 to 184 |

The CPUs waited for the host 0.4, 16 and 0.5 s in the runs of 4560ac0, and 31, 1 and 13 s in the others. In the runs with a wait of at most 1 s, a
4 KiB PUT took 307 µs of server CPU time instead of 240, and a GET 84 instead of 73 to 76. Since 3272979, each commit and each body sync has one more `stat`, and each
direct HTTP/1.1 write two more system calls.

| Requests a second | 4560ac0 | 3272979 | Ratio of medians | p99 in ms, medians |
|---|---|---|--:|---|
| GET, 4 KiB | 168,796; 160,197; 151,939 | 144,957; 141,972; 176,418 | 0.90 | 8.2 to 9.0 |
| PUT, 4 KiB | 54,009; 52,755; 54,970 | 47,193; 51,602; 57,087 | 0.96 | 23.0 to 23.6 |
| GET, the lab's tiles | 14,912; 16,766; 16,786 | 14,786; 15,398; 18,015 | 0.92 | 5.5 to 5.9 |
| PUT, the lab's tiles | 2,094; 2,322; 2,327 | 1,860; 2,117; 2,347 | 0.91 | 45 to 49 |
| GET, 16 MiB | 468; 473; 466 | 381; 468; 490 | 1.00 | 20 to 20 |
| PUT, 16 MiB | 50; 53; 54 | 52; 53; 59 | 1.00 | 238 to 303 |

The host was noisy in that earlier series too. The CPUs waited for it 29, 13 and 16 s in the runs of 4560ac0, and 60, 25 and 0.4 s in the others, whose rates follow that order.
So a cost of up to 10% is possible, but not shown.

A first series of 4 KiB requests, at 7d25d50 and without a warm-up, had ratios of 1.01, 0.99 and 1.08 for GETs, and 0.98, 0.84 and 0.78 for PUTs.
The likely cause for PUTs is the [probe of the client's connection](bug-lost-close-revives-deleted-object.md), whose round trip costs more on a real network.
