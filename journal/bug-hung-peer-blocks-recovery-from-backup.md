# One peer with a hung disk slowed a recovery to 34 records a second

**Found by** an independent model tester. A restored node dropped 512 deleted records every 15 s while one peer's data disk was frozen.

**Cause.** That peer answers status calls from memory, so it counted as reachable. Each survey and each proof waited for all reachable peers, and forgot the timeout.

**Fix.** `callUntilEnough` waits one more second once a cover of voters has answered, and not at all for a [slow peer](bug-slow-peer-blocks-catch-up.md).
A peer that is left out counts as unreachable, which every decision already handles. Without a cover, the survey waits for all peers except those whose call has
timed out in the last minute; those get 100 ms. A recovery takes slow voters last, and leaves a donor that does not open a session within 2 s if there is another.

**Test:** `TestHungPeerDoesNotDelayRecoveryFromBackup`, with the hung peer in three positions.

**Cost:** a hung peer costs 1 to 2 s a minute, or one call timeout a minute where the others are no cover.
