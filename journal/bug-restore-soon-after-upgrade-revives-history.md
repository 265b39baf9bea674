# An incarnation ahead of the clock let a discarded backup return

**Found by** an independent model tester, with a fuzzer of upgrades; then in 6 of 6 runs on real processes.

**Symptom.** A node was upgraded, at once restored from its backup of the earlier release, and backed up again. Within a minute all hosts rebooted, and the cluster was
restored from the first backup. A restore of that node from the second then brought the discarded value back, under `Healthy`. With 70 s in between, it did not.

**Cause,** by the code and the logs. `MergeGossip` raised the checkpoint to `VoterMark`, which [ran ahead of the clock](bug-mark-ahead-hides-discarded-backup.md). The restore of
the cluster takes a lower incarnation from the clock, so its fork does not skip the second backup.

**Fix.** `VoterMark` is gone, so no mark becomes an incarnation. The first backup counts as discarded, like every backup from before the upgrade.

**Test.** `TestRestoreSoonAfterUpgradeRevivesNoHistory` in `test/interleaving`. On the code before the fix, with today's imitation of the earlier release, it reads the discarded value,
and passes with the mark left alone. `TestRestoreSoonAfterUpgradeKeepsTheCheckpointBehindTheClock` in `internal/recovery` no longer sets the removed field, so it also passes on that code.
The tester's script passes.

**Cost.** None.
