# Failed writes and conditional writes without a leader

## Problem

With plain ABD, a write asked a majority for the key's version and stamped a higher one afterwards. No member learned
that version before the record arrived. A PUT that reached one node and failed could therefore outrank a DELETE that
was acknowledged minutes later, and the object returned with that node. A clock 3 s fast was enough. So was one past
clock error, because the clock floor then turned every node's clock into a private counter.

Separately, TensorStore and Icechunk need `If-Match` and `If-None-Match`, a copy onto its own key is a
read-modify-write, and so is deleting a bucket. Registers cannot do that.

## Options

| Option | Verdict |
|---|---|
| A leader or a consensus log for all writes | Every failover stalls writes, and reads need leases or the same round trip as now. Not built. |
| Paxos for conditional writes beside unchanged plain writes | Wrong: a plain write below a promise is acknowledged, and then replaced by a conditional write that never saw it. `TestPlainWriteIsNotLostUnderAConditionalOne` is that case. |
| Every write prepares | Correct, but plain writes to a hot key would deny each other. Not built. |
| Put the version into the query; only conditional writes make promises | Chosen. It adds no round trip and no sync to any uncontended request. |

The rules were checked on a one-key model before they were built. `docs/architecture.md` lists them, and
`scripts/check-safeguards.sh` removes each and requires a test to fail.

## Decisions that the model does not cover

- **A proposal that must wait leaves the shared round.** Tile reads share query rounds with writes. A replica that
  would have to wait for the mark's sync, or for a vote that is being synced, answers "deferred". The write then runs
  its own round on another connection, in which the local store is asked like any peer.
- **A conditional PUT prepares before it reads its body,** in the round that authorizes it, or it would take three round
  trips. It cannot hold the per-key lock meanwhile, because a slow client would block the others. It takes the lock at
  the commit, and a table of each key hash's last sent time shows whether another conditional write of this node has
  overtaken it. Without that table the first write mistook the second one's lineage entry for its own.
- **The bucket guard no longer refuses.** A retry can find its write committed by someone's reproposal, which has no
  guard. So members always store, and only report a newer bucket record; the catalog then reads the bucket again.
- **A write-back returns what it committed.** Under ABD a reader could commit a newer record and return its older one.
  With conditions that is wrong, since the newer write may have skipped the older. Returning the newer record, with
  the body that the write-back has in hand, also saves a second fetch on a busy key.
- **Body checksums are seeded by the write's version, not the record's.** A reproposal then shares the stored body.
  For format 1 the two are equal, so nothing is rewritten.
- **Marks are merged once, at the end of a recovery.** The first idea was to merge them with each status, like the
  fences. A merged mark raises the clock by 10 s, the donors follow that clock and raise their marks, and so on: 100 s
  of clock per second, with a sync before each write.
- **One mark, not a second one for promises.** A second would spare a cluster without conditional writes all proofs
  after a reboot, but would leave that path untested in production until the day it matters.

## What was wrong in the first implementation

An independent review found these, each with a test that now passes. The simulation had found none of them.

| Fault | Fix |
|---|---|
| A denied write-back may end with an older committed record. A reader that began later shared that result, and missed an acknowledged write. | Only the reader that started the write-back may take an older record. |
| A write that was fenced before it sent anything took a new epoch but kept its version, and landed below a partly purged tombstone. | It starts again with nothing kept. |
| A cover served as proof of commitment for every puller, which I had reasoned to be as good as a majority. With an even member count, the puller can complete the cover that lets the provers revert the write. | A majority, and a cover only while recovering, as in the model. |
| A reply with too few outcomes crashed the asking node. | The client checks each reply against its request. |

The simulation found a tentative flag that was never cleared: the write-back succeeded on the other members' votes,
while the local promise kept denying the local one.

## Progress under contention

The simulation requires each probe request to finish within 2 s while a majority is healthy. It has 16 promise slots,
and attempts that take up to 200 ms. Failures in 10,000 seeds, none of them a wrong answer:

| Retry policy | Seeds without progress |
|---|--:|
| The model's: wait 2 to 64 ms, read and write back twice, prepare the third time | Not counted; 1 of 150 in a small run. Rivals whose attempts took 100 ms denied each other for seconds. |
| The limit scales with the attempt's duration | 35. Most waits were for nothing: a promise never expires, so writing a denied version back again cannot work. All seven nodes also resolved the same idle record at once. |
| A denied version is reproposed at the next retry; nodes resolve in turn | 7. Those examined were a key that shared its slot with a contended one, and a write that waited for two stalled nodes after two full ones had refused it. |
| The last key that prepared has its own promise in the slot; a refused write waits 1 s for the rest | 0 |

## Cost to plain requests

Against 84a9951, the last commit without promises, with seven nodes on 16 CPUs and tmpfs, 4 KiB objects and 512 connections:

| Method | GET/s | PUT/s |
|---|--:|--:|
| A new cluster for each of four alternating 5 s runs, medians (600783c) | -6% | -9% |
| Both clusters running, 6 to 12 interleaved runs of 1 s each, means (bb78d44) | -3.2% | -2.1% |

In the first, one commit's own runs differed by 12 to 22%, and the new one allocated its spare space on tmpfs as they began. A
third series was void, because the host withheld a third of the CPU time. The second cancels such drift, and its CPU per
request rose by 2.4 and 3.0%. Catching up on 900,000 writes took 16 s against 16.5 after a kill, and 13 against 14 after a
reboot (medians of four).

### Catch-up at a163baf

`WRITE_COUNT=1000000 scripts/bench/catch_up.sh results 3`, with `LOAD_SCALE=0` (idle) and 0.1 (loaded): three nodes with default
settings on 16 of 32 vCPUs and ext4, three alternating runs. The scripts and generator of a163baf drove both binaries. The digests
were equal after every run. The vCPUs waited for the host for 49, 33 and 3 s in the runs of 84a9951, and 4, 90 and 5 s in the others.

| | 84a9951 | a163baf | Ratio of medians |
|---|---|---|--:|
| Idle, after a kill, s | 10.80, 10.83, 11.04 | 6.79, 6.80, 6.98 | 0.63 |
| Idle, after a reboot, s | 6.86, 4.86, 4.86 | 6.85, 6.82, 6.96 | **1.41** |
| The same until the node votes, s | 4.52, 3.64, 3.85 | 4.34, 4.98, 4.19 | **1.13** |
| Loaded, after a kill, s | 17.50, 19.05, 31.29 | 7.19, 7.58, 7.30 | 0.38 |
| GET p99 meanwhile, other nodes, ms | 4.48, 3.01, 3.39 | 3.26, 3.97, 2.88 | 0.96 |
| GET p99 meanwhile, returning node, ms | 4.35, 3.20, 3.13 | 2.69, 3.13, 2.69 | 0.84 |
| Loaded, after a reboot, s | 17.63, 17.63, 17.30 | 7.27, 7.28, 7.28 | 0.41 |
| The same until the node votes, s | 15.00, 16.21, 15.25 | 5.06, 6.22, 5.09 | 0.33 |
| GET p99 meanwhile, other nodes, ms | 4.22, 3.58, 3.71 | 3.97, 4.61, 3.58 | **1.07** |
| GET p99 meanwhile, returning node, ms | 4.99, 4.74, 5.12 | 4.99, 6.14, 4.03 | 1.00 |

Beside readers a catch-up takes 0.4 of its former time. The idle one after a reboot misses the aim of 1.05 in this series. Its total
comes from metrics that change every 2 s, so 1.41 is one such step. The time until the vote is exact, and its ranges overlap;
[six earlier pairs](catch-up.md#results) gave 0.92. The idle receiver used 11 to 12 CPU seconds, against 8 to 11 before.

### Small requests at a163baf

`scripts/bench/small_objects.sh` on tmpfs, six alternating runs on two such machines, in thousands per second. Each binary had the
`GOMAXPROCS` that its `plenum dev` sets, which favors the newer; [batching.md](batching.md) compares them at equal values.

| | 84a9951 | a163baf | Ratio of medians |
|---|---|---|--:|
| GET | 118, 113, 151, 144, 152, 147 | 160, 125, 155, 141, 158, 159 | 1.07 |
| PUT | 23.0, 38.0, 44.3, 25.1, 47.3, 43.6 | 32.3, 38.9, 42.7, 30.6, 45.0, 44.1 | 1.00 |

In the first three runs, plain PUTs had **1.21, 1.25 and 1.24** times the rate of the PUTs with `If-None-Match: *` that followed them.
The other three balanced the order (conditional, plain, plain, conditional) and gave 1.02, 1.07 and **1.18**, with a conditional p99 of
0.96, 1.09 and **1.25** times the plain one. The aim is 1.1. Consecutive 3 s windows of plain PUTs differed by up to 30%.

### Both comparisons with more pairs, at a195e92

The misses above came from the method. These series ran on 8-vCPU machines, with a new cluster for each measurement, and with the
order reversed in every other pair. Each cell is a median with its range.

`LOAD_SCALE=0 WRITE_COUNT=1000000 scripts/bench/catch_up.sh results 3`, ten pairs. The script now polls the status, not the metrics.

| Seconds | 84a9951 | a195e92 | Ratio |
|---|---|---|--:|
| Idle, after a kill | 9.3 (8.8 to 11.1) | 4.3 (3.5 to 5.1) | 0.46 |
| Idle, after a reboot | 4.29 (4.04 to 5.82) | 3.93 (3.54 to 5.07) | 0.91 |
| The same until the node votes | 4.14 (3.94 to 5.67) | 3.85 (3.53 to 4.84) | 0.93 |
| Writing the million objects | 20.5 (16 to 28) | 25 (19 to 29) | **1.22** |

`MIXES=put scripts/bench/small_objects.sh results --duration 5s`, and the same with `put-if-absent`, eight pairs:

| | Plain | Conditional | Ratio |
|---|---|---|--:|
| Thousands per second | 12.5 (10.2 to 13.7) | 12.4 (10.3 to 14.4) | 1.00 |
| CPU µs of all nodes for each | 467 (420 to 569) | 468 (398 to 558) | 1.00 |
| p99, ms | 91 (68 to 109) | 76 (66 to 100) | 0.83 |
| p50 with `--rate 300 --duration 8s`, ms | 2.69 (2.30 to 3.07) | 2.60 (2.37 to 3.01) | 0.96 |
| Its p99, ms | 10.0 (4.9 to 15.9) | 12.0 (5.5 to 18.4) | **1.21** |

Six pairs at 4,000 a second saturated the CPUs, and gave 1.09 for the p50 and 0.85 for the p99.

### A small PUT queries once

The time to write the million objects was a real loss: at equal `GOMAXPROCS` it took 1.10 to 1.13 times as long, and as much more CPU.
The profile showed two queries for each PUT, one before its body and [one after it](late-writes.md). The first only spares the
transfer of a body that will be refused, and the node receives a small body even then, to keep the connection. So a PUT of up
to 64 KiB without `Expect` now reads its body once the signature and the local records permit it, and has only the second query.

| Option | Verdict |
|---|---|
| Propose in the first query if the whole body has arrived | Changes no behavior, but fasthttp, TLS and HTTP/2 each hide how much they have buffered. Not built. |
| Let fasthttp read small bodies before the handler | A slow or short body would lose its S3 error, and a drain would not see the request. Not built. |
| Read the body first (**kept**) | A bad digest is now reported before a missing bucket. A PUT whose bucket is re-created during such a body goes to the new bucket, authorized there, as if its headers had been that slow. |

| Before (ff4142f) and after | Pairs | Before | After |
|---|--:|---|---|
| p50 at 300 PUTs of 4 KiB a second, ms | 4 | 2.47 (2.37 to 2.62) | 1.73 (1.66 to 1.89) |
| Their p99, ms | 4 | 5.2 (4.6 to 7.9) | 2.9 (2.6 to 3.7) |
| Closed loop, thousands per second | 6 | 11.9 (11.5 to 14.3) | 12.6 (12.0 to 14.3) |
| A million objects of 16 bytes, s | 4 | 25.4 (22.4 to 26.7) | 23.9 (22.5 to 24.5) |

Against 84a9951, both with the same `GOMAXPROCS`:

| | Pairs | 84a9951 | After | Ratio |
|---|--:|---|---|--:|
| 4 KiB GETs, thousands per second | 10 | 52.7 (42.6 to 58.6) | 54.2 (48.7 to 61.5) | 1.03 |
| 4 KiB PUTs | 10 | 11.3 (9.8 to 15.8) | 13.0 (10.5 to 16.8) | 1.15 |
| 16-byte PUTs; 0.89 before | 8 | 23.7 (18.9 to 29.4) | 24.5 (20.3 to 31.8) | 1.04 |
| A million objects of 16 bytes, s | 5 | 21.8 (17.6 to 23.1) | 22.5 (18.0 to 23.2) | 1.03 |

With the single query, eight pairs on new clusters put the conditional PUT at 1.07 in rate, **1.14** in the closed loop's p50 and 1.07
in CPU time, and seven of them were slower. Ten pairs at 300 a second gave 1.02 for the p50 and 1.04 for the p99. A profile showed no
retries, and one point more in the coordinator. These machines drift by 20% within a minute, so at 75cc1c6 two clusters ran at once on
the same CPUs, one with each kind of PUT (`BASE_PORT`, `--start-at`). In seven pairs, the conditional one cost 0.99 (0.86 to 1.13)
in rate, 1.00 (0.90 to 1.09) in the p50, and 1.03 (0.93 to 1.14) in CPU time.

Against 0.1.0: `PHASE_SECONDS=8 scripts/bench/faults.sh results --scale 0.434`, which is half the maximum of these 8 vCPUs, in three
pairs. No request to the four healthy nodes failed, and no answer was wrong. Each cell has the median p50 and p99 in ms, and the range
of the p99. Before the change, the healthy PUT p50 was 24 ms (23 to 28), against 14 (13 to 17).

| Phase | GET, 0.1.0 | GET, after | PUT, 0.1.0 | PUT, after |
|---|---|---|---|---|
| Healthy | 10.2, 62 (40 to 76) | 8.1, 29 (18 to 41) | 15.1, 84 (56 to 107) | 13.3, 39 (25 to 54) |
| One killed | 5.5, 26 (24 to 39) | 5.0, 17 (16 to 18) | 8.1, 34 (26 to 58) | 8.7, 24 (23 to 25) |
| Restarted | 10.2, 43 (37 to 46) | 10.0, 37 (32 to 41) | 14.9, 62 (51 to 63) | 16.9, 50 (45 to 52) |
| One paused | 6.0, 30 (21 to 34) | 4.7, 16 (15 to 17) | 9.2, 42 (26 to 46) | 9.0, 23 (22 to 26) |

## Safeguards

Two safeguards stopped failing any test when they were removed, because the new rules cover their old tests: the clock
floor, and the check that a value was not purged during a read. Both are still needed, for tombstones of format 1 and
for shared write-backs, and each got a test for that case.
