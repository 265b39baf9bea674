# A node refused to start from a backup, as the manual advised

**Found by** an independent model tester, who followed the manual.

**Symptom.** A node was backed up, and later given an empty data disk. A start from that backup with the present body directories then failed. The
error called them those of an *earlier* data directory, and advised emptying them.

**Cause.** Body directories belong to one data directory, and an empty data disk starts a new one. The refusal is right, since the two number their body
files independently. The manual omitted the case, and the advice was incomplete: an emptied directory also needs `NEW-DISK`.

**Fix.** The manual says to restore the backup's body directories in that case. The error names both cases, and `NEW-DISK`.

**Test.** `TestBackupFromBeforeAnEmptiedDataDiskIsRestored` in `test/clients` follows the error's advice, and then the manual's.

**Cost.** None.
