# Eight failed opens deleted the audit log

**Found by** an independent model tester.

**Symptom.** After a node had lacked file descriptors eight times, all older audit lines were gone, uncounted.

**Cause.** The writer [opened the file for each write](bug-removed-audit-file-loses-lines.md). If that fails, lumberjack rotates the file at any size, and it keeps files by count.

**Fix.** The file stays open until `stat` shows that it was removed, moved or truncated, or a write fails. Before lumberjack opens an existing file,
the writer does, and counts the lines as dropped if that fails. Only a failure between these two opens still rotates one file early.

**Tests.** `TestLackOfFileDescriptorsRotatesNoFile` in `internal/audit`.

**Cost.** Two `stat` calls for each write instead of an open, in the background.
