# Simulation and interleaving tests

The first part describes the first version. [The second version](#the-second-version) replaces its checker, its workload
and its decision about replay.

## The problem

The promises P1 to P7 fail only under rare orderings: a disk that rolls back between two steps of a tombstone collection, or a
message that arrives after a purge. Tests on real processes reach few of these, and take seconds for each timeout. We needed
thousands of fault schedules against the real code, and evidence that the checks would notice a wrong answer.

There are three parts:

| Part | What it does |
|---|---|
| `internal/testcluster` | Real store, quorum, repair and catalog on N in-process nodes, with control of messages, disks and clocks |
| `test/interleaving` | One scripted ordering per test; some repeat a fault before every message of a recovery or repair |
| `test/simulation` | Five clients and six episodes of random faults per seed, at N = 3, 5 or 7, then the checks |

## Decisions

**Virtual time comes from `testing/synctest`.** The alternative, a scheduler of our own, would replay exactly, but the product and
Pebble would have to be written against it. We did not build it. The cost of `synctest` is that the order of goroutines, timers and
`select` cases at one instant is not seeded. Two runs each of seeds 1 to 20, with `GOMAXPROCS=1`:

| Source of a message's delay and loss | Same sequence of faults | Identical history |
|---|---|---|
| One random source per link | 20 | 5 |
| A hash of seed, link, method and virtual time (kept) | 20 | 11 |

With a source per link, two messages sent at the same instant could swap their draws. Reproducibility with more threads was not
measured and is probably lower. A failing seed therefore prints its whole history, and may need `-count` to fail again.

**A killed process keeps its page cache.** Pebble's `CrashClone` can drop unsynced writes or make them durable, but cannot leave them
readable and unsynced. That state is the one in which a replay that forgets to sync loses data at the next power loss, so the test
cluster builds it from three clones. Goroutines cannot be killed: the node takes the copy, and the old process shuts down on the
original with no network and no witness.

**The fault model is enforced by the injector.** Any number of nodes may be down or partitioned, but at most a minority has lost or
corrupted data. A wiped or rolled-back node counts until it votes. A node with corrupted bodies counts until its disk is replaced,
because the corruption may be undetected.

**Everything is checked as a per-key register.** A listing page becomes one read of each key that it covers, so a skipped key is a
read of "absent". "No such bucket" is a read that may hide only an unacknowledged PUT. A multipart completion is a write, and a retry
after its acknowledgment is no event, so a retry that writes shows as a resurrection. A failed write may take effect at any later time.
At the end all nodes must vote, purge every tombstone and return equal full scans whose recount matches their digests. Held messages
are delivered only after that purge.

## What went wrong in the tests

**The search did not end.** Porcupine timed out after two minutes on 2 of the first 300 seeds, and took 46% of the CPU time. Each
failed write stays open forever, so k of them give 2^k subsets. Failed deletes are interchangeable, so they are now taken in call
order, and a failed PUT that was read must precede the end of that read. No search has timed out since. A timeout fails the seed.

**2,000 passing seeds said nothing about recovery.** With the recovery gate removed, none of 60 seeds failed. We had guessed that
random partitions and rollbacks would coincide often enough. They do not, and the next write to a busy key concealed any loss. We added
keys that are written once and deleted once, and one compound fault: a minority misses writes, a holder rolls back, and these nodes are
partitioned from the rest. The two were added together and not measured apart.

| Removed | Failing seeds of 60, before | After |
|---|---|---|
| Recovery gate | 0 | 36 |
| Stale drop | 1 | 12 |
| Witness | 1 | 33 |

**Two scripted tests were nearly vacuous.** The test of an overwrite during recovery passed with the ascending order removed: a recovery
makes two passes, and one overwrite cannot escape both. It now moves the key ahead of every range request. The test that peers do not
rescan a lagging node read 40,004 keys with deferral removed, against a limit of 40,000, because tombstone collection pushed the missed
deletes at once. With those pushes dropped it reads 4.8 million. The intact code then exceeded the limit in 8 of 15 runs, with 50,304 keys:
each of two peers made one bounded pass of 25,152 before it learned that the node was behind. The limit of one index now applies to each
peer instead of their sum.

**Three of about 800 seeds never converged, through the injector's fault.** It held a node's writes to its own store until convergence. That is a
disk stalled forever, not a delayed message: repair has no timeout on a local apply. Local calls are now released first.

## Bugs found in the product

**A quorum read could return a deleted value.** C misses an acknowledged delete, and reads the key. Its own vote is the old value. Its
query reaches the peers after the tombstone has been collected, so they vote "absent", and the old value wins. The write-back fetches the
key from C, which by then has a newer object, accepts that, and the read returns the old version. It takes a query that outlasts the
grace period, which the default timeouts exclude unless a process is paused; I3 forbids relying on that. The epoch check does not help,
even with an epoch from before the query, because members that have not purged yet acknowledge the write-back. Now, if there is an "absent"
vote and the winner is not above the clock floor, the read asks a holder whether it still has exactly that version, and restarts otherwise.
This was found by reading the code and confirmed by `TestReadThatSpansPurgeDoesNotReturnDeletedValue`. The simulation does not reach it.

**A listing showed a write that later vanished.** Seed 6042 was the one failure in the first run of 10,008 seeds, and failed 20 times in 20. A
failed PUT was only on A, where its body was corrupted. With C down, a listing of A and B could not decide the key, and showed the newest record,
on the rule that damage never blocks a listing. When C returned, A's repair rightly reverted the write, and the key was gone with no delete.
Hiding the record is no better, since C might hold it and it might be acknowledged. We could have exempted this case in the checker, as P6
only promises that listings show acknowledged writes. We changed the rule instead: an undecided record is listed if a majority holds its version,
intact or not, or if all members voted and none has a suspect mark. Otherwise a quorum listing is refused, as a GET of that key is, and an
available one is labeled. The cost is that damage to every reachable copy, together with an outage, blocks the pages that contain the key.
`TestListingDoesNotShowWriteThatIsLaterReverted` has the ordering.

**Closing a store could spin.** A stopped store refuses new index files, and Pebble retries at once. `Close` ended the pause between retries
before it waited for a log sync in progress. In real time that costs a core until the sync returns; in virtual time the sync never returned,
and two of about 800 seeds hung.

## Removing each safeguard

`scripts/check-safeguards.sh` at commit 07db5c3. The seed counts vary by a few between runs.

| Safeguard removed | Failing seeds of 60 | Failing interleaving tests | One of them |
|---|---|---|---|
| Version query | 25 | 2 | `TestLaterWriteWinsWhateverTheClocks` |
| Write-back | 12 | 3 | `TestFailedWriteStaysVisibleOnceRead` |
| `fsync` of the log | 27 | 4 | `TestAcknowledgedWriteSurvivesClusterPowerLoss` |
| Epoch check | 10 | 3 | `TestWriteDelayedPastPurgeIsRefused` |
| Recovery gate | 36 | 6 | `TestRecoveringNodesDoNotCertifyEachOther` |
| Stale drop | 12 | 4 | `TestStaleDiskDropsOnlyDeletedRecords` |
| Witness | 33 | 7 | `TestDiskFromAbandonedHistoryRecoversBeforeVoting` |
| Incarnation check on acknowledgments | 0 | 2 | `TestAcknowledgmentFromBeforeWipeIsNotCounted` |
| Clock floor in "absent" replies | 0 | 2 | `TestWriteAfterPartialPurgeExceedsTombstone` |
| Purge check in reads | 0 | 1 | `TestReadThatSpansPurgeDoesNotReturnDeletedValue` |
| Ascending certification pass | 0 | 1 | `TestOverwriteDuringRecoveryDoesNotHideKey` |
| Suspect marks | 0 | 1 | `TestNodeRecoveredFromDamagedDonorDoesNotVoteOldValue` |
| Bucket guard | 20 | 0 | |

Five safeguards are covered by scripted tests and by none of these 60 seeds. Passing seeds are weak evidence about orderings that rare.

## The long run

| Commit | Seeds | Result | Wall time |
|---|---|---|---|
| 22c624a | 1 to 10,008 | One failure: seed 6042, above | 643 s in 9 processes |
| e15694e | 1 to 10,010 | All pass | 510 s in 11 processes |
| a3bb10c | 1 to 10,010 | All pass | 262 s in 22 processes |
| 75cc1c6 | 1 to 10,000 | All pass, and all 400 that ran twice replay exactly | 7.5 core-hours, as processes of `test/simulation/replay` |

A third of the seeds each have N = 3, 5 and 7. Each process ran a range of seeds with `GOMAXPROCS=1`, on a shared 32-core AMD EPYC machine,
so a seed takes about 0.56 s of one core. It covers 12 to 35 s of virtual time and records 600 to 1,900 events (measured on 20 seeds, before the
write-once keys were added). In one process:

    go test ./test/simulation -run Seeds -seeds 10010 -timeout 0

## Independent check at commit a3bb10c

A reviewer who wrote none of the code made the last run above, and ran `scripts/check-safeguards.sh`. All 13 patches still apply, and each
is caught. Failing seeds of 60: version query 27, write-back 17, `fsync` 28, epoch check 11, recovery gate 36, stale drop 12, witness 33,
bucket guard 25. The other five are again caught only by scripted tests.

The review also covered three changes that had relaxed a test:

| Change | Finding |
|---|---|
| The limit on reads of a lagging index applies to each peer | Twice the old total, but it admits one bounded pass and not two. Ignoring `CatchingUp` reads 1.4 million keys, and removing the waste limit reads exactly the limit of 40,000. Each fails 3 runs of 3. |
| The stale disk test counts only the stale node's downloads | It still fails, 3 runs of 3 each, if the node drops every record or none. |
| Local calls are released before convergence | Justified, but a write to the node's own store no longer arrived after the final purge. `TestWriteDelayedPastPurgeIsRefused` now has that case, which fails without the epoch check. |

## The second version

### The problem

A review found four gaps. With writes changed to need all N members, all 60 seeds still passed, because any error counted
as a failed write and nothing required progress. The checker let a failed write surface after any later one, so a deleted
object that returned was no violation. The simulation and `test/fault` each had a checker and a workload, so conditional
writes would have been modeled twice. And only about half of the seeds replayed.

### One checker and one workload

`test/history` now has both, behind a `Backend` interface: HTTP for real processes, and catalog calls for the simulation. The
simulation's backend behaves like a socket. A paused node gets a request when it resumes, a crash resets the connection, and
half of the abandoned requests keep their context, so that only `Caller.IsDisconnected` can stop them.

**Everything is a register.** Each key is one, and so are a bucket's existence and its policy. An operation is an *access*:
a predicate on the value, and possibly a new value. A 412 is a read whose predicate is the negated condition. A self-copy
requires the ETag that it returned, and changes only the write ID. A copy reads a key that only its client writes, so its
value is known even if it fails. DeleteBucket writes "absent" to every register of the bucket, on the condition that the key
has no acknowledged content. A NoSuchBucket answer also ends the failed writes before it.

**Failed writes are applied lazily.** The old reductions dropped a failed PUT that nobody read. That is unsound once a 412
or a later conditional write can depend on it. Leaving every failed write to Porcupine means 2^k subsets again. Instead,
the state holds the failed writes that have started. An access that the current value does not satisfy may first apply a
chain of them, in which only the first is unconditional and only the last is a self-copy. Every write that takes effect drops
the pending ones that ended before it started, which is the new rule, and keeps the set small. The search agrees with an
exhaustive one on 20,000 random histories of nine operations, and has not timed out in any run.

**The clock never repeats a reading.** In virtual time a request often starts at the instant at which the previous one
ended, and Porcupine treats such operations as concurrent. The first version did not order them.

**Progress is probed on private keys.** A bound on the success rate of the whole workload would have to excuse contention,
damage and short client timeouts. A probe on a new key has none of these. One wrong guess: the first probes failed on
correct code, because most seeds have a tombstone grace of milliseconds, and purges then fence a slow write again and again.
Purges now wait during a probe. With writes that need all N members, 22 of 24 seeds fail.

**Local calls are held until convergence again.** The first version released them early, because repair had no timeout on a call to
its own store. It has one now.

### Exact replay

The first version weighed `synctest` against a scheduler of our own, and missed a third option: `go test -overlay` can replace
files of the runtime. `test/simulation/replay` patches copies of the installed ones. Each seed gets a process with one
processor, no garbage collection and no cgo.

| Patches | Seeds whose second run differed |
|---|---|
| `select` order, timer order, `runtime.rand` (maps and `math/rand`), hash keys, time slices, mutex fairness | 0 of 12 |
| And a random choice of whether a woken goroutine runs next | 2 of 100 |
| And the runtime's own goroutines never run next | 1 of 100 |
| And a context cancels its children in the order of their creation | 0 of 300 |

The second row is needed because without time slices two goroutines that wake each other starve the rest. The last
cause was found by logging the stack of every random draw in two runs, and comparing the logs: `context` keeps children in a
map keyed by address, and addresses vary. Since `runtime.rand` is seeded, the product needed no change for map order or unseeded
randomness. Logging changed the run at first, because each log line advanced the recorder's clock by 1 ns, which moved the
clients' timers.

### Does it find bugs?

On the product code of the first release, without conditional writes and corrupt indexes, at least 55 of 60 seeds fail. By symptom,
with several in some seeds: a failed write overrides a later one (24), a store stops on EMFILE (16), a lost write (15), a
bucket rule (13), full nodes never vote (4), a self-copy breaks its rule (4), a node does not start on a full disk (3).

Failing seeds of 24 with one rule removed, as in `scripts/check-safeguards.sh`. The second column follows three additions
that were not measured apart: seeds in which up to 70% of the actions go to one key, a fault that drops each write by chance
while nodes restart, and a failed PUT from a fast clock that a DELETE follows.

| Removed | At first | Then |
|---|--:|--:|
| `write-back` | 4 | 11 |
| `tentative-flag` | 1 | 6 |
| `commit-before-refusal` | 2 | 4 |
| `plain-once` | 0 | 3 |
| `proposed-floor` | 1 | 2 |
| `lineage` | 0 | 1 |
| `mark-at-start` | 1 | 1 |
| `second-proposal`, `promise-after-restart`, `proof`, `unknown-outcome`, `above-own-write` | 0 | 0 |

Measured only at first: `applied` 21, `fsync` 17, `promise` 12, `epoch-check` 12, `witness` 10, `stale-drop` 9, `prepare-waits` 8,
`client-check` 6, `superseded-vote` 6, `key-lock` 4, `skipped-write` 3, `bucket-guard` 2. The rules of the last row rest on
their scripted tests.

### Bugs found in the product

| Symptom | Seeds | Cause |
|---|---|---|
| A write got 500 | 36 of 60 | A fenced proposal returned its internal error. |
| Records stayed tentative forever | 1 of 200 | A write-back committed the record on the peers, but nothing cleared the local flag, so it repeated. |
| A GET returned the body of a PUT that got NoSuchBucket | 2 of 750 | The PUT found its bucket deleted only after its commit. It now gets 503. |
| A node never finished starting on a full disk | 2 of 1,500 | `pebble.Open` waits for a compaction that it has started, and the compaction waited for space. |
| Virtual time stopped | 2 of 1,500 | Pebble restarted a compaction over a corrupt table in a busy loop. |

### Failures that were the simulation's own

- In 12 of 10,000 seeds a descriptor limit never ended: a crashed process kept it, or the injector waited for repair to stop.
- In 1 of 10,000, two of three disks lost data. A restored node with a full disk voted with marks in place of records, so
  the injector took it as recovered and restored the only holder too. The marks rightly stayed. A node now counts as having
  lost data until it has no mark.

## Recovery seeds

The restore seeds read only after a recovery had ended, with correct clocks and all members present, and accepted whatever the status asked for.
They could not have found a cluster that serves old data for a while, a wrong advice or a deleted last copy.

**The oracle is a timeline, not the history checker.** A restore of the cluster is not linearizable. One client writes in sequence, so each key
has a list of writes and the lowest index that a read may return. A backup stores that model, and the restore of a cluster returns to it. The injector
also knows which disks are from another history, and whether a majority has lost data. That says which commands the operator may need, and when
no node may answer. Nothing in it reads the nodes' conflicts or checkpoints.

**A last copy is defined by what the disks can prove.** The exact case, an acknowledged write that only a stale disk holds, needs a purge while a minority misses
one write, which chance would rarely produce. But after a lost majority, a deleted object on a stale disk looks the same. So every object that no
disk has a newer record for must be served or quarantined, and the check compares bytes in the quarantine's files.

On the old recovery, with its commands and without the new requirements, 3 of 60 seeds returned a discarded write. On the new one, each rule was removed in turn:

| Removed | Failing seeds of 20 | First symptom |
|---|--:|---|
| Forks | 2 | A discarded write is returned. |
| The conflict of history IDs | 4 | No recovery, or a wrong advice |
| The quorum for gossip | 2 | No recovery |
| The stop after a known loss | 6 | The cluster serves without an operator. |
| The quarantine after a join | 12 | A last copy is deleted, or no recovery |
| The quarantine after an accepted loss | 5 | A last copy is deleted. |
| The tolerance of the resume quorum | 4 | Too few members serve. |
| The pending step of a fork; a conflict that blocks the resume quorum; the stored mark of an old disk | 0 each | Only scripted tests cover them at this size. |

The seeds found two faults in the new code, neither of them a wrong answer. A refused node took its advice from an empty peer, and the two then referred the operator to each other.
And a node that had joined the absent member's side merged the forks of the side that it was to leave, and was refused again, with an advice that was false. A joining disk now
pulls no gossip from a resume quorum. Until 71c9d80 it still accepted gossip that the other side pushed, so an operator who did not stop that whole side first, as the status says, could have to join it twice.

About 850 recovery seeds ran during development, on several commits, and 120 seeds of handoffs. None returned a wrong answer or lost a write. A seed costs about 3 s of CPU, and the machine
was shared, so the planned 10,000 on the final code have not run.

**Most failures were in the test.** A duplicated message brought a "lost" write back to a wiped disk, so that a legitimate overwrite looked like a deleted last copy.
The operator expected an emptied disk to need no command, although its host's witness had another history. It also ran a command 125 ms after a restart.
The seeds did not find the worst regression, that the nodes kept serving after an absent member had proved a rollback: the
[review of changed tests](changed-tests.md#a-fifth-review-from-993034b) did. The injector had never let a majority resume from old disks, because no promise holds until that member returns.

History IDs from `crypto/rand` made 71 of 100 seeds differ between two replays. The replay build now seeds that package too.

A system call is a source too, since the runtime hands the processor to another goroutine if it is slow. While Pebble's errors went to standard error, 4 of 100 seeds differed on a busy machine.
On a quieter one they repeated exactly, and one differed under `strace`, which also showed the writes. Garbage collection was the first guess, but no seed reaches the limit.

## Handoffs

`test/fault` runs gateways on real processes. A relay between gateway and node delays requests and releases beyond the end of their connection, and drops responses. A relay for the clients would have
acknowledged the gateway's probes, so their sockets drop incoming packets instead, and never send a close. One run of about 25 s, with one rule removed from the product:

| Removed | Violations |
|---|--:|
| The node's wait for its release | 1,638 |
| The gateway's probe of its client | 691 |
| The refusal to resend a conditional write or a copy after its release | 59 |
| The handoff | 1 with the mixed workload; 4 with a phase of three writers for each key |

A write that takes effect twice shows only if another client overwrites and reads the key between the two attempts, which explains the last row. The simulation's model
of a gateway gives up after as little as 1 ms, and 7 of its 15 seeds fail without the handoff.

## Not simulated

- The peer transport and the HTTP layer. Messages pass through the wire encoding, but no queue ever fills.
- A true pause. A paused node's messages, requests and writes wait, but its timers run.
- A hung disk: a goroutine that waits for a mutex stops virtual time.
- A failed sync that loses the page: the data stays in the page cache until a power loss.
- Corruption of log headers, memory snapshots, upgrades, and the renewal of a history after 128 forks. The store's and the scripted tests cover them.
- Large data. A run has a few hundred keys, and an upload has one small part, so bulk copy and multi-chunk blobs do not occur.

## The race detector

`go test -race` on the in-process clusters did not finish within three minutes a package, and once crashed in the detector.

| Cause | Change |
|---|---|
| All timers of a `synctest` bubble share one context of the detector in Go 1.26, and two threads can use it at once. | One thread per process. A two-line overlay of the runtime also ran without a crash, but stayed slow. |
| Tests that share a process slow each other down. One took 167 s beside the others, and 2.7 s alone. | `scripts/test-race.sh` starts one process per test. |
| `MemFS` grows a file byte by byte in `WriteAt`, and each byte is instrumented. | The test cluster appends with `Write`. Its gain alone was not measured. |

It reported no data race. Its random scheduling and its delays exposed five tests that depended on timing.

## A listed write that an operator reverts

Seed 300234, on three nodes at 34b8a3a, fails the check of linearizability, and replays. A conditional PUT of `swapped/1` gets 503 at 40.38 s. A body disk is then restored, and the other two
nodes lose power. At 41.52 s a listing with a delimiter shows `swapped/`, just after the delete of `swapped/0` was acknowledged. No node has an intact copy, so the operator reverts
the write at 105 s, and the final listing lacks the key. No acknowledged write is lost. That the earlier listing is the contradicted answer comes from reading the history.

The checker could have treated a revert as the operator's delete. But the write had really failed, so the revert was right, and the listing had shown a write that never took effect.
The rule that had fixed seed 6042 counted suspect marks as copies, and accepted any undecided key once all members had answered. That was older than the revert command.
A client's listing now shows such a key only with a version that a majority has stored, which the command refuses to revert, and otherwise gets 503. Expiry, sweeps and DeleteBucket keep the old rule, so that they do not wait for an operator.

The first attempt required the *newest* version on a majority, and failed `TestExpiryReportsAndRetriesAnUndecidedKey`. There a majority has an acknowledged write and one node a later failed one, all damaged. That exposed a second
wrong answer: the old listing showed the failed write, which repair reverts once the acknowledged one is readable again. It now shows the acknowledged one.

## 3,500 seeds at 34b8a3a

The ranges from 300,000 and 2,002,000 ran 500 seeds each, and that from 3,002,000 ran 2,500. Two failed: 300234, above, and 3003723.
In the latter, six of seven nodes are restored from older copies, and the operator accepts the loss. One object from a restored disk is then in no quarantine.

**The oracle was wrong.** A client had deleted that object at 106.8 s, and all members had purged the tombstone. After the restores at 111.1 s, node 5 held that tombstone again, with the version of the client's delete,
although its image was from 56.9 s. Only a delayed duplicate of the delete can have brought it, which the old disk had no fence against. Nodes 1 and 2 then dropped the object because an intact newer record existed, which is what the oracle itself allows.
But the oracle knew only the records that the disks had when the incident began. It now also counts those on the disks when the loss is accepted, if their versions are from before the incident, and only against writes of the current timeline.
So a record that recovery creates still excuses nothing. Waiting for the duplicates before each restore would have narrowed the faults instead. `TestRestoredObjectIsQuarantinedUnlessADelayedDeleteArrives` has both outcomes.

## The safeguards of recovery at 39ed7c3f

`scripts/check-safeguards.sh` had run only with `--compile-only` since the recovery was rebuilt, and had three defects: it took the failure of any seed range but the first for a scripted test,
it left out the tests of `internal/repair`, and its timeout of 3 minutes was close to the 2 minutes of `test/interleaving`. With `TESTS=TestRecoverySeeds SEEDS=40`, one run each:

| Rule | Removed | Failing seeds of 20 |
|---|---|--:|
| Forks | `forks` | 10 |
| Conflicts | `history-conflict`; `fork-conflict` | 2; 8 |
| No relay | `gossip-quorum` | 9 |
| Known loss | `known-loss` | 8 |
| Quarantine | `quarantine`; `joining-refuses-writes` | 15; 1 |

The 13 finer safeguards of those rules, from `pending-fork` to `quarantine-batch-sync`, ran against selected scripted tests only. Each failed at least one.

## 3,196 seeds at 0f783de

The ranges began at 20,000 (567 seeds), 60,000 (447), 95,000 (260), 120,000 (220), 320,000 (349), 520,000 (353), 1,020,000 (291), 2,020,000 (251) and 3,020,000 (458). Two failed, and neither is diagnosed.
Each ended at that failure, so its later checks did not run.

- **320283**, three nodes: after the faults, one record is `Provisional` on node 1 and not on node 0. All else is equal.
- **3020194**, seven nodes: the operator's `history join` on node 2 is refused, because that history "began on this disk, and no other member has voted in it". The advice of the status, which fcefff9 changed, is the first suspect.
