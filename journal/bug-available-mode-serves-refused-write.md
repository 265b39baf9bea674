# Available mode served a conditional write that was refused

Found by comparing two statements of the manual. `TestAvailableReadOmitsARefusedWrite` in `test/interleaving` shows it.

**Cause.** A conditional write passes its condition, and one node stores it and is then cut off. A rival wins among the others, so the write gets 412.
The node that is cut off serves it as `possibly-stale`. No quorum read does.

**What a fix must give up.** In `TestAvailableReadServesAConditionalWriteWhoseOutcomeItMissed` that node receives the same messages, and the write is
acknowledged. So the node gives one answer in both cases, and it has three choices:

1. It serves the write. The writer cannot learn whether it has, so a write that was sent must never get 4xx while any member is unreachable.
2. It refuses, or answers 404. That fails an available read of an acknowledged object although the node has an intact copy.
3. It serves the previous record, which it must then keep until it learns the outcome.

Only the third keeps every promise. It needs a second durable message for each conditional write, and two records for each key in the index, the log,
the digests and the reclaiming of bodies. That looked too costly, so the other two were tried first:

| Attempt | Result |
|---|---|
| Answer 412 to a write that was sent only after all members have stored the winner, and otherwise 503. | Still wrong: the node serves the write, reconnects and stores the winner, and the writer gets 412 (3 of 3 runs). The answer also depends on every peer, against invariant I7. With one of seven nodes dead and 28 writers of one key, 9 to 17 writes got 503 for 84 that succeeded, against none. `TestPromiseSurvivesRestart`, `TestPromiseSurvivesDiskLoss` and `TestRecordPulledAfterAPromiseIsNoVote` failed. |
| The same, but wait only for the members that answer heartbeats. | No 503 with a dead node, but the expected failure remained. |
| In available mode, refuse a conditional write that the read cannot prove committed. | The test of the acknowledged write failed. A node that is cut off refuses every object that was written with a condition. |

**The complete form of the first choice** was built last: a conditional write that was sent, and whose condition then fails, gets 503. No write that got 4xx is then stored
anywhere. But it fails requests in a healthy cluster. Seven real nodes each sent `If-None-Match: *` for the same 300 keys:

| | 200 | 412 | 503 | Keys with a 503 | Keys without a 200 |
|---|--:|--:|--:|--:|--:|
| Unchanged | 300 | 1,800 | 0 | 0 | 0 |
| The attempt | 296 | 1,509 | 295 | 183 | 4 |

`TestConditionalWritesHaveOneWinnerWithAnyMemberCount` and at least eight other tests failed. It also helps no user of an SDK, which retries the 503 and reports 412, while the node
that is cut off still serves the first attempt. So it adds a common failure and removes none that such a user sees, and was not kept.

## The fix: provisional records

The third choice is cheap if the previous record is kept only as well as memory allows.

- A member stores a conditional write of an object with a durable *provisional* flag. The flag travels with the record, so a copy on another member has it too.
  The tombstone collector at first sent its copies without the flag, so a member could answer 404 for a delete that got 412 (`TestRefusedDeleteStaysProvisionalWhenTheCollectorSendsIt`).
- Every 500 ms, each member reads its provisional keys at quorum, up to 1,024 in one query, and clears the flags of the committed ones in one commit.
- The store keeps the entry that a provisional record has replaced in memory, 16 MiB in all. A read or listing without a majority returns that one.
- If the process has restarted, or the old body has been reclaimed, that read gets 503. Only keys that were written conditionally in about the last second before the node
  was cut off are affected.

Digests, votes and the reclaiming of bodies do not change. Plain writes get no flag, nor do the deletes of lifecycle rules, whose outcome no client awaits.

| Alternative | Why not |
|---|---|
| The store sets the flag from the record's lineage | Built first. It missed a Complete that loses to an Abort, which has the lineage of a plain write. So the coordinator sets it. |
| The coordinator announces each commit | The message can be lost, so a member needs the query anyway. |
| The flag alone, with the keys to check in memory | After a crash, the flags of the last second would stay for good. An index key space, as for tentative records, finds them. |
| One durable time below which all conditional writes are known to be committed | It needs no second write for each record. But one undecided key would hold that time back for all others, and a late copy of an old record would move it back. |
| Deny the vote to a conditional write below that time | A write whose transfer takes longer than the lag would never succeed. |
| Store conditional writes as tentative | A tentative record is no vote, so none could commit. |
| Pin the previous body until the flag is cleared | Clearing needs a commit, so a conditional delete on a full disk could pin the space that it must free. |

**Cost.** Each member looks up and logs the entry of a conditional write a second time, in the background. On three nodes at 2,000 `If-None-Match` PUTs of 4 KiB a second, that was
below the noise of a busy machine: 830 to 945 µs of CPU for each PUT before, and 766 to 1,003 after, in three alternating runs.

**Limit.** A member of the previous release sends no flag, so during a rolling upgrade its records count as committed.
