# Anti-entropy, catch-up and the throttle

## The problem

One mechanism must find 30 divergent keys among 180 million for a few megabytes, copy 80 million missed writes
in 20 minutes, and cost almost nothing when 4,000 writes a second are the only difference. It must not raise
the GET p99 by more than a quarter.

All figures are from one shared 32-vCPU EPYC VM with one disk, at a load average of 40 to 120 from other jobs,
with seven members in one process. They are good for ratios only. The command is
`go test ./internal/repair -run '^$' -bench NAME -benchtime 1x -records COUNT`.

## A tree ordered by version

In a tree ordered by key hash, 80 million missed writes dirty every leaf, so that option was rejected on paper.
Ordered by version, an outage is one range. There is no stored tree to agree on: the donor splits a range into
16 parts of equal count, and the puller summarizes the same parts. A differing part is split again, listed, or
copied whole.

| Case | Result |
|---|---|
| Idle pass (`IdlePasses`, 200,000 records) | One request, 855 bytes |
| Pass under 4,000 writes/s, a tenth of them overwrites (`ScatteredKeys`, 2 million) | 19 KB, no body fetched |
| CPU of those passes, both sides, six peers every 10 s (profile of the same run) | At most 0.41 s in 20.5 s: 2% of a core |
| 30 planted keys, same run | 174 KB, 0.53 s from the start of a pass; a pass starts every 1.7 s |
| 30 planted keys among 200,000 | 123 KB |

Ten times the records cost 1.4 times the bytes, as one more level of the descent should. 180 million records were
not measured here.

A member takes one peer at a time. With six concurrent passes, each would fetch the same missing records.

## Bulk copy

The first plan had a separate planner that ran before each pass when the top-level counts showed a deficit.
Overwrites break that test: within one top-level range, the outdated records cancel the missing ones. Now the
ordinary descent starts a copy whenever it reaches a range in which the donor has 1,000 records or more and the
member at most an eighth as many. The copy has no saved state. After a restart the digests show what is left.

`CatchUp`, 500,000 missed 16-byte writes, a tenth of them overwrites, three alternating runs:

| Variant | Records/s | Traffic / missed data |
|---|---|--:|
| List keys, then fetch by key, from one donor | 22,800; 15,900; 24,000 | 2.05 |
| Fetch by range from one donor, two workers | 53,700; 75,700; 67,900 | 1.005 |
| Fetch by range from six donors, two workers each (kept) | 114,900; 82,300; 120,900 | 1.005 |

With a million missed writes the kept variant made 125,000 records/s. A fetch is at most 1,024 records or 1 MiB,
because it becomes one commit that client writes may queue behind. [Catch-up](catch-up.md) has the later work on its CPU cost.

## Peers that are behind

A peer that missed a million scattered deletes differs in nearly every old range, and has nothing to give.
Skipping peers that report a bulk copy is not enough: a peer may not have noticed yet, or may be unable to pull.
So a pass has a budget of 24,000 listed keys that lead to nothing. It then stops, and the next pass resumes below
that version, so that a record that only this peer holds is still found.

Two cases look like missing data and are not: a range that this member has overwritten or deleted, and confirmed
tombstones that it has purged and the peer has not. A four-key sample of each chunk rejects both. The first
version copied a chunk if any sampled key was missing, and a test fetched 2,080 outdated records to get one. Most
of the sample must now be missing.

## Writes in flight

A listed key is looked up again 500 ms later, and fetched only if it is still missing. With replicas 200 ms apart,
a 50 ms delay fetched 360 bodies in 12 s, and 500 ms none. With replicas 10 ms apart the delay gained nothing,
because the descent itself takes longer.

## The throttle

The [scheduler](scheduler.md) has since replaced it.

Each node has one limit on bytes and one on records, for what it pulls and donates together. Both move between a
floor (32 MiB/s, 25,000 records/s) and a ceiling (1 GiB/s, 500,000 records/s): additive increase, and
multiplicative decrease while the node's read p99 is above 1.2 times its baseline.

The hard part is the baseline, because a p99 over 200 ms is very noisy. The table is a model, not a measurement:
150,000 records/s raise the latency by a quarter, with log-normal noise, for 20 minutes. Each cell is records/s
and the true latency ratio.

| Controller | No noise | Noise 0.3 | Noise 0.5 | Noise 0.3, first baseline twice too high |
|---|---|---|---|---|
| Raw samples; under work the baseline only falls | 115,000, 1.19 | 62,000, 1.10 | 60,000, 1.10 | 87,000, 1.15 |
| The same on a geometric moving average (kept) | 119,000, 1.20 | 123,000, 1.21 | 108,000, 1.18 | 269,000, 1.45 |
| Moving average, baseline frozen under work | 119,000, 1.20 | 154,000, 1.26 | 175,000, 1.29 | 498,000, 1.83 |
| Moving average, drop to the floor every 16 s to measure the baseline | 141,000, 1.24 | 131,000, 1.22 | 129,000, 1.22 | 153,000, 1.26 |

The first row was the first commit. Its baseline sank to a low quantile of the noise, and it would have missed the
20 minutes. The last row looks best, but the model flatters it: compaction outlasts a one-second probe, and a donor
is already near its floor, so both would absorb repair's own latency into the baseline. The kept controller's
weakness is the last column, such as a baseline taken from cold caches. In every variant, latency that stays high at
the floor becomes the new baseline, since repair is not its cause.

The p99 ratio on real processes was not measured for this entry. On the shared machine, the healthy one-second p99
alone varied from 11 to 106 ms.

## The scrub

A byte rate was the wrong limit. 50 MB/s reads 60 TB in two weeks, but where bodies live in the index a byte costs
random lookups: a profile of `CatchUp` had 41.6 s of scrub CPU in an 8 s run of seven members, against 9 s for all
the donors' fetches. The scrub now also works at most a tenth of the time, and pauses during a catch-up.
