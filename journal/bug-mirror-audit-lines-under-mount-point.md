# Audit lines went below the mount point of an unmounted data disk

**Found by** an independent model tester.

**Symptom.** After an unmount of 2 s, 10 of 30 deletes were in no visible audit file, and none counted as dropped.

**Cause.** The log took the missing path for a removed file, and created it again with its directories.

**Fix.** Lines stay queued while an audit directory in the data directory and the commit log are both absent. What exceeds the queue of 8 MiB counts as dropped.

**Test.** `TestLinesWaitForAnUnmountedDisk` in `internal/audit` fails without the check in the log, and `TestAuditLinesWaitWhileTheDataDiskIsUnmounted` in `internal/node` if the node does not install it.

**Cost.** Thirty `stat` calls a second. A node that stops during the unmount loses the queued lines.
