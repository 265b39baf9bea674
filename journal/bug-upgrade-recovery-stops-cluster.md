# The recovery after an upgrade turned the loss of a minority into an outage

**Found by** an independent model tester, on real processes. It came with the fix for [an earlier release's history](bug-earlier-release-discarded-history-returns.md).

**Symptom.** Three of seven nodes were killed just after a rolling upgrade. The next member stopped voting for its recovery and could not finish it, so all requests got 503 until a vouch.

**Cause.** That recovery certified a cover of voters, as after a reboot, although the process had forgotten nothing. It also began at a time that the operator could not see.

**Fix.** The recovery begins at the node's first start, within its step of the rolling upgrade. If the node has kept its witness and no peer knows a later state of its disk, it votes
as soon as a majority has recorded the new incarnation. A dead member no longer delays the protection of the others either.

**Tests.** `TestUpgradeNeedsOnlyAMajority` and `TestDiscardedHistoryStaysDiscardedWhileAnUpgradeWaitsForAMember` in `test/interleaving`. The second was an expected failure.

**Cost.** An upgraded node does not vote until it reaches a majority. If all nodes start at once, a write in that moment gets 503.
At 4560ac0 a restarted node voted at once, so `TestSimultaneousUpgradeFailsNoWrite` is an expected failure. In three runs each with seven processes that were stopped and started together,
4560ac0 gave no 503, and its last failed connection was 0.16 to 0.28 s after the start. The upgrade gave 503 until 0.32 to 0.39 s, and none once that node's `/-/ready` was 200.
