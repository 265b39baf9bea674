# What the bug fixes after 4560ac0 cost on the GET and PUT paths

The fixes were measured together, at 3272979 against 4560ac0, and nothing was tuned afterwards. The figures do not separate one fix from another.

**Method.** `scripts/bench/small_objects.sh OUT --duration 5s`, with `TMPDIR=/dev/shm`: seven nodes and a closed loop, without TLS or a proxy, on a virtual
machine with 32 AMD EPYC cores. For the larger sizes, the script's `flags` were replaced by `--sizes lab --keys 2000 --connections 32` and by
`--sizes 16MiB --keys 40 --connections 4`. After one warm-up, each commit ran three times, alternately. No request failed.

| Requests a second | 4560ac0 | 3272979 | Ratio of medians | p99 in ms, medians |
|---|---|---|--:|---|
| GET, 4 KiB | 168,796; 160,197; 151,939 | 144,957; 141,972; 176,418 | 0.90 | 8.2 to 9.0 |
| PUT, 4 KiB | 54,009; 52,755; 54,970 | 47,193; 51,602; 57,087 | 0.96 | 23.0 to 23.6 |
| GET, the lab's tiles | 14,912; 16,766; 16,786 | 14,786; 15,398; 18,015 | 0.92 | 5.5 to 5.9 |
| PUT, the lab's tiles | 2,094; 2,322; 2,327 | 1,860; 2,117; 2,347 | 0.91 | 45 to 49 |
| GET, 16 MiB | 468; 473; 466 | 381; 468; 490 | 1.00 | 20 to 20 |
| PUT, 16 MiB | 50; 53; 54 | 52; 53; 59 | 1.00 | 238 to 303 |

The host was noisy. The CPUs waited for it 29, 13 and 16 s in the runs of 4560ac0, and 60, 25 and 0.4 s in the others, whose rates follow that order.
So a cost of up to 10% is possible, but not shown.

An earlier series of 4 KiB requests, at 7d25d50 and without a warm-up, had ratios of 1.01, 0.99 and 1.08 for GETs, and 0.98, 0.84 and 0.78 for PUTs.
The likely cause for PUTs is the [probe of the client's connection](bug-lost-close-revives-deleted-object.md), whose round trip costs more on a real network.
