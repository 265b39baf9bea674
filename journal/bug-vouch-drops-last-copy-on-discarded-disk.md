# A vouch drops the last copy on a valid backup that counts as discarded

**Found by** a model developer, from the code.

**Symptom.** Two of three nodes hold a write. After the upgrade, one is restored from a valid backup of the earlier release, and the other's disk is lost before the third has the write.
The backup counts as discarded. Until `plenum vouch` the record is kept, not served, and reported as a possible last copy, and can be exported. The vouch drops it.

**Cause.** An earlier release leaves no trace of what it discarded. The disks are the same as if the write were from a history that the cluster had discarded.

**Attempt.** With a lost majority, the drop pass kept each record of a discarded disk that no peer had overwritten. The test below then passed. But a kept record is served once its node
votes, so discarded objects returned in `TestHandshakeAcceptsTheCurrentHistoryAfterARestore` and `TestEmptyDisksAcceptTheCurrentHistoryAfterAPowerLoss`. The change was left out.
Keeping a record without serving it after the vouch needs a new kind of record in the disk format.

**Fix.** Such a disk now joins the current history, and saves those records in its [quarantine](quarantine-and-import.md), from which an operator imports them.

**Test.** `TestJoinKeepsTheLastCopyOnABackupThatCountsAsDiscarded` in `test/interleaving`.
