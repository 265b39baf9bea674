# The checkpoints in a witness outlived a downgrade

**Found by** an independent model tester, on real processes.

**Symptom.** A cluster was upgraded, returned to a backup under 4560ac0 and upgraded again, without a reboot. Replacing one
disk then stopped all nodes briefly, with a false "Possible data loss".

**Cause.** 4560ac0 updates the hash in the witness and leaves the checkpoints. Those of the discarded history made every disk look old.

**Fix.** The witness has a copy of the hash, which 4560ac0 does not update. If the two differ, the checkpoints are discarded.
Overwriting them at a voting start would have missed a node that does not vote at its upgrade.

**Test.** `TestFileWitnessDropsCheckpointsAfterAnEarlierReleaseUsedIt` in `internal/store`.

**Cost.** One more store instruction per commit. A kill between the two instructions loses the checkpoints, as a reboot does.
