# With a dead member, a second restart during the upgrade stops the cluster

**Open. Found by** an independent model tester, on real processes.

**Symptom.** One of three nodes is dead, and both others are stopped for the upgrade. The first starts, and is restarted before the second starts. Requests get 503 until
`plenum vouch` or the dead member's return.

**Cause.** `stopVotingForUpgrade` clears the witness, and `Attempt.IsVoluntary` exists only in memory. The second start thus recovers as after a reboot.

**Why it is open.** A fix needs a witness for a member that does not vote. None was attempted: it was found just before the release, and the last two changes here had caused regressions.

**Test.** `TestSecondRestartDuringUpgradeNeedsOnlyAMajority` in `test/interleaving`, an expected failure.
