# Checking the promises from outside

## Problem

The simulation runs the real store, quorum and repair code, but not processes, sockets, HTTP or a real file system.
`test/fault` covers those, and judges the cluster only by what its clients saw.

## Keeping the search tractable

This is the first checker. [The one that replaced it](simulation.md#one-checker-and-one-workload) needs another reduction.

A write that fails may take effect at any later time, so a plain linearizability search tries every subset of the
failed writes, and one run has hundreds. Two reductions remove that; no run with the plain search was timed.

- Bodies are unique. A failed PUT that no quorum read saw is left out, and one that was seen ends with the first such read.
- DELETEs are not unique. A failed one becomes a counter in the model's state, spent only by a read that needs it.

`TestCheckAgreesWithUnreducedSearch` compares both searches on 20,000 random histories. An unspent DELETE excuses one
wrong 404, so some hot keys are never deleted. A listing page counts as a read of every key in its range.

## Does the test find bugs?

Each row is a one-line change to the server, run once on seed 1.

| Change | Result |
|---|---|
| A write ignores the version query | 2,884 violations: stale reads, resurrections, lost writes |
| A write is acknowledged after one reply | 30 violations |
| A read does not write back | 1 linearizability violation. That is thin: the deterministic tests are the real guard. |
| A stale disk drops nothing | 5 resurrections; the restore test fails too |
| A node ignores a witness that disagrees with its disk | **Passed at first.** Every restored copy also predated a purge, so the epoch check caught it instead. A new fault takes the copy during a partition, which stops collection. The test then fails, because the node serves when it must refuse. |

## What it found

1. **Compaction could make a full disk permanently read-only.** On a 192 MiB tmpfs it started to copy a half-dead
   segment, ran out of space, freed nothing, and left no room even for tombstones. The store's own tests missed this,
   because their file system reports a fixed amount of free space. A large disk had the same flaw once another program
   used up the reserve: the spare file was 32 MiB, and a segment holds up to 256 MiB. Now a copy starts only if it
   fits, the spare file exists from the start and covers the fullest segment, and a segment is at most 1/64 of the file
   system. The first fix sized the spare file by all segment bytes, dead ones included, which raised peak disk use
   under steady overwrites from about 82 to 96 MiB.
2. **500 for an object that was not lost.** With a bare majority whose only copy of a recent write was damaged, a read
   reported that no intact copy existed, although three were on unreachable nodes. It now gets 503 unless every member voted.

Neither returned wrong data.

## Figures

One shared 32-core machine with a load average of 40 to 200, `go test -v ./test/fault`.

- A restored copy that still held 24.6 MB and lacked 0.66 MB received 0.84 MB, counted in the proxies. A wiped disk received 25.5 MB.
- The slowest 503 without a majority took 1.20 s.
- Three nodes, 3 MiB live, about 48 deletes per second. Disk use includes the 32 MiB spare file and follows the 10 s compaction cycle.

| Time (s) | 9 | 21 | 29 | 41 | 50 | 62 |
|---|--:|--:|--:|--:|--:|--:|
| Written (MiB) | 32 | 85 | 121 | 174 | 212 | 265 |
| On disk (MiB) | 66 | 45 | 81 | 44 | 82 | 44 |
| Deletes | 350 | 916 | 1,296 | 1,865 | 2,264 | 2,830 |
| Tombstones | 132 | 175 | 180 | 193 | 211 | 210 |

## Independent check at commit a3bb10c

By a reviewer who wrote none of the code, on a 32-core machine that also ran 22 simulation processes.

`go test ./test/fault -seeds 3 -timeout 20m -v` passed at the first attempt: 78 faults, 108,682 recorded operations, no violation.

No test asserts the 2 s limit on a 503 with real processes, so a one-off program measured it. Four of seven nodes were paused or
killed, and 18 clients used the other three without retries. Each row has three new clusters, and gives the slowest response in ms.
In the loaded rows, requests were in flight when the signal was sent. Every request that started after it got `ServiceUnavailable`.

| Fault | GET | List | DELETE | PUT 20 KiB | PUT 1 MiB | PUT 12 MiB |
|---|--:|--:|--:|--:|--:|--:|
| Paused, idle before | 1,036 | 1,037 | 1,037 | 1,036 | 1,036 | 1,035 |
| Paused, loaded | 1,048 | 1,084 | 1,043 | 1,081 | 1,072 | 1,230 |
| Killed, idle before | 46 | 24 | 26 | 40 | 31 | 60 |
| Killed, loaded | 56 | 81 | 58 | 70 | 61 | 108 |

From 2 s after the signal, when the peers are known to be down, no small request took over 68 ms. The limit rests on the transport's
heartbeats: a majority that answers them while its disks stall would hold a write or a listing for the 10 s transfer timeout. That
follows from the code and was not measured.

**One change to the test had been too lenient.** `holdFault` stopped waiting for acknowledged writes as soon as any previously damaged
node did not vote, even with six voters left. It now does so only if the remaining nodes are not a majority, and the partition into two
majorities checks each of them. Seeds 1 to 3 pass with that too.

The manual promised too much in three places, now corrected: damage can cause a 503 for a listing or a write although a majority answers,
a Complete that overlaps an Abort can succeed, and a revocation does not stop a request that has already been authorized.

## Do the regression tests fail on the released code?

A second reviewer ran the tests of the known faults against the first release: process tests unchanged, and Go tests copied into
that tree with the helpers that it lacks. Each fault had a test that failed there for the fault's own reason. Three traps on the way:

- A test can pass on old code for a reason that has nothing to do with the fault. One dropped `MergeGossip` messages, which that
  release does not have. With the old message named instead, it failed.
- A test with several assertions shows only the first. The export and the status page each needed a run for each fault.
- The unit tests of stalls, of shared status polls and of other programs' files all used new fields. Each now has a twin that reads only the status.

| Gap in the test infrastructure | Change |
|---|---|
| The harness checked only its lock port. A test whose nodes could not bind went on with another program's cluster. | It checks every port, and fails when a node exits. |
| The fault test damaged segments and blobs, but not the body files that hold the tiles. | It damages all three. |
| No checked history used TLS or HTTP/2. | Every other node of the fault test serves both. |
| The batched conditional delete of expiry had no linearizability check. | It serves a third of the simulation's conditional deletes in the main bucket. Without its condition, at least 9 of 60 seeds fail. |

None of these found a fault in the product. With `-failfast`, the tests that use `forEachStep` fail after any other failure, so such
a run overstates what a planted bug breaks.

## Flaky tests

With all packages at once, several hundred threads were runnable on 24 shared CPUs. A step of
`TestDiskUseAndTombstonesLevelOff` then took up to 4 s instead of 20 ms, and the test timed out. CI now runs the process
tests after the others, one package at a time, with no change to their limits.

Whole runs found little. Repeating each unit test alone for some seconds, with 1 to 8 threads, and pinning six copies of
one process test to two CPUs, found more. Apart from the faults in [full-disks.md](full-disks.md) and
[late-writes.md](late-writes.md), the failures were races in tests:

- The jobs that a store runs at Open could start after the test's first writes, and compact or cache them.
- A write returns after a majority, so its message to one particular member may not have been sent yet.
- Concurrent queries share a round, so the size of a message is not that of a batch.
