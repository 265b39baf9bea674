# Available mode can serve a conditional write that was refused

**Open.** Found by comparing two statements of the manual. `TestAvailableReadOmitsARefusedWrite` in `test/interleaving` shows it, as an expected failure.

**Cause.** A conditional write passes its condition, and one node stores it and is then cut off. A rival wins among the others, so the write gets 412.
The node that is cut off serves it as `possibly-stale`. No quorum read does.

That node has the same state as if the write had been acknowledged. A fix must therefore change the writer's answer, or what the node serves in both cases.

| Approach | Result |
|---|---|
| Answer 412 to a write that was sent only after all members have stored the winner, and otherwise 503. | Tried and dropped. The answer then depends on every single peer, against invariant I7: `TestPromiseSurvivesRestart`, `TestPromiseSurvivesDiskLoss` and `TestRecordPulledAfterAPromiseIsNoVote` failed. Besides, an SDK retries the 503 and reports 412 all the same. |
| In available mode, refuse a conditional write that is not known to be committed. | Not built. It needs a second durable message for each such write, and a node that is cut off would refuse acknowledged objects. |
| Keep the previous record until the commit is known, and serve that. | Not built. It keeps every promise, but needs that message too, and two records for each key in the index, the log and the digests. |
