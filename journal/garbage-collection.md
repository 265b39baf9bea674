# Go garbage collection settings

## Problem

Go collects when the heap has doubled. In a cgo build a node's live heap is small, because the index cache is outside
it, so collections come often, and each can delay reads.

## Options

| Option | Assessment |
|---|---|
| A high `GOGC` | Not tried. It scales with the live heap, which in a static build includes the 1 GiB index cache. |
| `GOGC=off` with a memory limit | Not tried. Memory would always grow to the limit, also during one large upload. |
| A 96 MiB allocation that is never written, and a memory limit | Chosen first, and removed later. It adds a constant to the garbage allowed between collections. |

96 MiB was expected to keep a node's growth during a large upload well under 256 MiB.

## Measurement

`plenum dev`, then `plenum bench --lab --scale 0.1 --keys 2000 --duration 8s --warmup 1s`, alternately, on an
oversubscribed 32-vCPU machine. Collections and memory are node 0's.

| | Collections | Resident MB | Server CPU per request (µs) | GET p99 (ms) |
|---|--:|--:|--:|--:|
| With the ballast | 3, 3, 3 | 205, 191, 199 | 1,099, 970, 986 | 34, 46, 51 |
| Without | 12, 12, 12 | 118, 118, 119 | 1,030, 933, 903 | 38, 48, 51 |

The ballast cuts collections to a quarter for 80 MB. It showed no gain in latency, and CPU was 4 to 9% higher in all three
pairs, possibly from first touching the larger heap in so short a run. It stayed because the collection rate grows with
the request rate.

## The ballast was removed

The store then gained a 64 MiB slot table, which is a second ballast, and `GOGC=100` allows as much garbage as both.
`TestScan` in `test/clients` found it: a node may grow by 256 MiB during a scan upload.

| Setting | Scan | Growth of a node's peak RSS (MiB) |
|---|---|--:|
| Ballast, `GOGC=100` | 5 GiB | 350 to 380 |
| Ballast, `GOGC=100` | 2 GiB | 316 to 347 |
| No ballast, `GOGC=100` | 2 GiB | 200 to 257 |
| Ballast, `GOGC=50` | 2 GiB | 187 to 227 |
| Ballast, `GOGC=40` | 5 GiB | 167 to 185 |

The code now has no ballast and `GOGC=75` (9db5e98): the slot table alone keeps collections rare. The effect of these
settings on the GET p99 was not measured in this series.
