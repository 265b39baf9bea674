# With a dead member, a second restart during the upgrade stopped the cluster

**Found by** an independent model tester, on real processes.

**Symptom.** One of three nodes is dead, and both others are stopped for the upgrade. The first starts, and is restarted before the second starts. Requests get 503 until
`plenum vouch` or the dead member's return.

**Cause.** `stopVotingForUpgrade` cleared the witness, and `Attempt.IsVoluntary` exists only in memory. The second start thus recovered as after a reboot.

**Fix.** The upgrade suspends the vote: the store maintains the witness until the node votes, its disk is known to be old, or an operator forces a recovery.
The next start finds that the checkpoint is still a counter, and repeats the step.

**Limit.** By the code, a kill between the peers' record of the new incarnation and the node's own commit of it can still count as a reboot. That is one round trip and one sync.

**Tests.** `TestSecondRestartDuringUpgradeNeedsOnlyAMajority` in `test/interleaving`, formerly an expected failure. `TestWaitingUpgradeKeepsNoWitnessForAnOldDisk` checks the other direction.

**Cost.** None.
