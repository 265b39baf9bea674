# The protocol of versioned buckets, and its model

This entry has the protocol that `test/model/versioning` and `test/model/enabling` check. [versioned-buckets.md](versioned-buckets.md) has how it was built.

## Problem

A versioned bucket must keep five promises under crashes, late messages and the loss of a minority:

1. Every acknowledged version stays readable until it is deleted by ID or by a lifecycle rule.
2. A failed write never appears later in the history.
3. A deleted version never returns.
4. A locked version is never removed.
5. A write that the gateway has handed off makes exactly one version.

The current record of a key stays in key space `o`, which has promises ([write-protocol.md](write-protocol.md)). Noncurrent versions are ordinary records in a new key space `h`,
where the higher version simply wins. A first model covered only PUTs and deletes of noncurrent versions. Bodies, purges, promotion, markers, locks and the handoff had only been reasoned.

## What the model broke

**A history record cannot say what replaced it.** The first design stored there when a version was replaced, whether by a delete, and by which write. Delete markers were derived from that,
and a handoff searched it for its first attempt. But a writer archives its base *before* it knows that it will win, and the archive with the highest ballot stays, which can be the loser's:

1. X is current. W1 prepares ballot 8, archives X, and reaches one replica.
2. W2 prepares ballot 10 on the others, and archives X as replaced by W2.
3. A reader reproposes W1 at ballot 12. W2 has failed for good, and the history names it.

If W2 is a DELETE, its marker is in the history for ever (`deriveMarkers`). If W2 is handed off, it is answered 200 with a version that does not exist (`handOffByReplacingID`).

| Repair | Verdict |
|---|---|
| Write the marker to `h` beside the archive | The same failed marker (`writeMarkerBeforeCommit`). |
| Keep the marker in `o` as a live record | Not modeled. Current listings would step over every deleted key for ever. |
| **The tombstone in `o` carries the marker, which goes to `h` after the commit** | Chosen. A delete by ID needs that mechanism anyway, the response does not wait for it, and the tombstone is still collected. It costs a small record for each marker. |

**The design did not say under which version a delete by ID writes its tombstone in `h`,** and both obvious choices are wrong. Under the delete's own version (`stampPendingAtWriteVersion`): a delete of X at
ballot 8 reaches one replica, a PUT at ballot 10 archives X and fails, and the delete is reproposed at 14. The archive outranks the tombstone, and X returns. Under a new version
(`stampPendingAtFinish`), a slow member that finishes an old change outranks every later one, such as the delete of that marker.

Four more rules were missing: a promotion leaves its history record alone (V9), reads of `h` are fenced (V12), a refusal may need a reproposal (V11), and the handoff token lists every released version (V14).

## Rules

Every write in a versioned bucket is a conditional write of `o`. A record in `o` may carry one *pending entry*: a marker, a tombstone or a changed lock for one version ID, bound for `h`. An attempt runs as follows.

1. Prepare. If the base is not committed, repropose it and start again.
2. Commit the base's pending entry in `h`.
3. For a PUT or DELETE, *archive* a live base: commit it in `h`. For any other write, read `h` at quorum and decide.
4. Send the record, and answer once it is committed.
5. Commit its pending entry in `h`. This may fail.

Each mutation removes one rule. The seed is the lowest that shows the violation, which suggests how hard a test of the product must search.

| Rule | Mutation | Violation | Seed |
|---|---|---|--:|
| **V1** The base is committed in `h` before its successor is sent. | `archiveAfterWrite` | A crash between the two loses it. | 0 |
| **V2** Only a committed base is archived or built upon. | `skipBaseCommit` | A failed write appears. | 32 |
| **V3** A history record with the current ID is hidden, and no rule expires it. | `expireHiddenEntry` | A failed PUT leaves one, and expiry removes the current version. | 29 |
| **V4** An archive's version is above the base's and at most the ballot. | `stampArchiveAtSend` | A slow writer revives a deleted version. | 156 |
| **V5** A replica votes for a history record only if it has the body, shared or sent. | `voteWithoutBody` | The only body is on the lost minority. | 72 |
| **V6** A marker is a record in `h`, and the pending entry of its DELETE. A history record says nothing of its successor. | `deriveMarkers` | A failed DELETE appears. | 73 |
| | `writeMarkerBeforeCommit` | The same. | 16 |
| **V7** Every removal and lock change commits in `o` first, also for a noncurrent version. | `deleteInHistoryOnly` | A concurrent write promotes or archives the deleted version. | 62 |
| | `expireInHistoryOnly` | Expiry removes a version whose lock was acknowledged. | 189 |
| | `lockInHistoryOnly` | A delete does. | 799 |
| **V8** A pending entry goes to `h` only from a committed record, under the version at which that record was seen committed. | `finishPendingBeforeCommit` | A version disappears and returns. | 899 |
| | `stampPendingAtWriteVersion` | A deleted version returns. | 281 |
| | `stampPendingAtFinish` | The same. | 263 |
| It is committed there before the record is replaced or purged. | `writeWithoutFinishingPending` | The same. | 59 |
| | `purgeWithoutFinishingPending` | An acknowledged marker is lost. | 2,336 |
| **V9** After a removal, `o` holds the newest remaining version with its lock, or a tombstone if that is a marker or none is left. A promoted version keeps its history record. | `removePromotedEntry` | A listing reads `o` before the promotion and `h` after it, and misses the version. | 1,777 |
| | `promoteWithoutLock` | A locked version is removed. | 236 |
| **V10** A lock is checked under the prepare, against the *lowest* clock of that majority. A retention only grows. | `ignoreLocks` | The same. | 15 |
| | `trustOneClock` | The same. | 18 |
| | `shortenRetention` | The same. | 1,165 |
| **V11** A write that was sent is refused only on a record that is committed at or above its last send. | `refuseWithoutReproposal` | A retry meets a slow clock and answers 403. Then the first attempt spreads. | Scripted |
| **V12** An operation's first epoch fences its reads and writes of `h`. Only V1 and V8 create history records; a pull only copies them. | `skipFenceOfHistoryWrite` | A late archive revives a purged version. | 13 |
| | `skipFenceOfHistoryRead` | A read merges a stale reply with one from after the purge. | 65,297 |
| | `archiveLocallyOnPull` | A returning replica revives a purged version. | 10,317 |
| **V13** A reader reads a committed `o`, then `h`. It merges the pending entry by V8's version, and the current version overrides its history record. | `listHistoryFirst` | It misses a version that moves. | 11 |
| | `readWithoutPending` | It lists a deleted version. | 9 |
| **V14** Each send of a PUT or DELETE has its own version ID. A handoff passes all released IDs and the first epoch. After step 1 of each attempt, the new member looks those IDs up as a reader does, and counts tombstones. If it finds one, it answers with that ID. If it is fenced, it answers 503. | `handOffAsNewWrite` | Two versions. | 25 |
| | `handOffLastVersionOnly` | Two versions, if an earlier send has won. | 2,074 |
| | `handOffWithoutTombstones` | Two versions, if the first was deleted by ID. | 15 |
| | `handOffWithNewEpoch` | Two versions, if its tombstone was purged too. | 5,042 |
| | `handOffByReplacingID` | 200 for a failed write. | 32 |

A lock change of the current version has no pending entry: the next archive carries it. A DELETE of a key without a live record, and a delete of an unknown ID, write nothing.

## The model

Each request is a coroutine that yields before every delivery. A seed selects 3, 5 or 7 replicas, one of ten request mixes, 6 to 17 concurrent requests, and the rates of preemptions, crashes and late messages.
Replicas restart, a minority has wrong clocks, and a minority is lost for good, during the run or at its end. Any write message can arrive again at any replica at any later time.

The oracle sees requests and responses. Of the protocol it sees only votes, which tell a failed write from one whose response was lost. It also requires that a refused request has no effect, that every
listed version has a body, that `o` holds the newest version, and that a listing and a PUT succeed once the faults have ended.

```sh
go test ./test/model/versioning                                   # 10,000 seeds and all mutations, about 1 s
go test ./test/model/versioning -run Promises -seeds 3000000 -v
go test ./test/model/versioning -run Removing/deriveMarkers -log-traces -v
```

The complete protocol passed 3 million seeds, in 188 s on one core. They had 16.3 million acknowledged writes, 9.7 million crashes, 366,000 promotions, 292,000 purges in `o` and 636,000 in `h`.
Of 937,000 handoffs, 182,000 found an earlier attempt's version.

**Wrong guesses.** My first scheduler resumed a preempted request soon, and had no sequential setup. It passed the protocol, but it also passed `skipFenceOfHistoryRead` for 200,000 seeds.
Long suspensions and narrow request mixes fixed that. A pass is therefore evidence only for races about as deep as those in the table: V11's was never found at random, and needs a script.
I also expected `finishPendingBeforeCommit` to remove a locked version. That is rare, since a later lock outranks the tombstone. Its usual symptom is a version that returns.

## Enabling, and the null version

A plain write is stored wherever its version is the highest, whatever was promised. So one that was admitted before versioning, and arrives late, could replace a version without archiving it.
`test/model/enabling` has one key, members with arbitrary clocks, crashes and late messages. It requires that no acknowledged version is lost, that the `null` version is lost only to a plain delete, and that the newest version is the current one.

| Rule | Mutation | Violation | Seed |
|---|---|---|--:|
| **V15** Enabling takes two commits of the bucket's record. Whoever finds the first committed has seen the clock of every admitted plain write, so the version of the second, the *start*, exceeds them all. | `enableInOneCommit` | A late plain write replaces a version. | 14,870 |
| Every ballot is above the start. | `stampBelowStart` | The same. | 705 |
| Each further proposal of a plain write reads the bucket again, and fails if that is versioned. | `restampWithoutBucket` | The same. | 23 |
| **V16** A `null` base below the start is reproposed before it is archived. | `archiveNullInPlace` | The writer crashes, and a late plain DELETE leaves the object in the history without a marker. | 50,267 |

The complete protocol passed 300,000 seeds. The rules came from reasoning, and this model was written after the code, but before a client could reach it.
Its first form always began with an object, and passed `enableInOneCommit`: the reproposal of V16 happens to read the clocks too. The rule is needed for a key without one.

## Not modeled

- DeleteBucket, and everything else that involves a second key, such as copies, multipart uploads and batches.
- **Clock skew in versions.** One counter stamps them all, so a later ballot is always higher. The write protocol's own model covers floors and marks.
- **Recovery** of an empty or stale disk, damage, full disks and membership changes. A lost replica stays lost.
- Epochs for each member: the model has one. Each request has its own member, so the key lock is not modeled either.
- Blobs and space. A body is a flag that lives as long as a record refers to it. The oracle does not check that a catch-up avoids fetching a body twice.
- Clients' conditions, tags, `GOVERNANCE` bypass, default retention, `Expiration` and the removal of a lone marker. Expiry is a delete by ID of a noncurrent version, without its age. Only a plain PUT or DELETE is handed off.
- Version times, paging, rights, and progress under contention. The search is random, not exhaustive.
