# Available mode can serve a conditional write that was refused

**Open.** Found by comparing two statements of the manual. `TestAvailableReadOmitsARefusedWrite` in `test/interleaving` shows it, as an expected failure.

**Cause.** A conditional write passes its condition, and one node stores it and is then cut off. A rival wins among the others, so the write gets 412.
The node that is cut off serves it as `possibly-stale`. No quorum read does.

**What a fix must give up.** In `TestAvailableReadServesAConditionalWriteWhoseOutcomeItMissed` that node receives the same messages, and the write is
acknowledged. So the node gives one answer in both cases, and it has three choices:

1. It serves the write. The writer cannot learn whether it has, so a write that was sent must never get 4xx while any member is unreachable.
2. It refuses, or answers 404. That fails an available read of an acknowledged object although the node has an intact copy.
3. It serves the previous record, which it must then keep until it learns the outcome.

Only the third keeps every promise. It needs a second durable message for each conditional write, and two records for each key in the index, the log,
the digests and the reclaiming of bodies. That is a new disk format and peer protocol, and was not built. The other two were:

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
