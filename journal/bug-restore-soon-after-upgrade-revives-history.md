# An incarnation ahead of the clock lets a discarded backup return (open)

**Found by** an independent model tester, with a fuzzer of upgrades; then in 6 of 6 runs on real processes.

**Symptom.** A node was upgraded, at once restored from its backup of the earlier release, and backed up again. Within a minute all hosts rebooted, and the cluster was
restored from the first backup. A restore of that node from the second then brought the discarded value back, under `Healthy`. With 70 s in between, it did not.

**Cause,** by the code and the logs. `MergeGossip` raises the checkpoint to `VoterMark`, which [runs ahead of the clock](bug-mark-ahead-hides-discarded-backup.md). The restore of
the cluster takes a lower incarnation from the clock, so its fork does not skip the second backup.

**Fix.** None was tried.

**Test.** `TestRestoreSoonAfterUpgradeKeepsTheCheckpointBehindTheClock` in `internal/recovery`, an expected failure, shows the cause.
