# Audit lines were lost after the file was removed

**Found by** an independent model tester.

**Symptom.** After `rm objects.log`, further lines were in no file and were not counted as dropped.

**Cause.** The writer kept the removed file open until its next rotation.

**Fix.** It opens the path again if the file is gone. Opening it for each write [caused another bug](bug-emfile-erases-audit-log.md).

**Tests.** `TestRemovedFileIsCreatedAgain` in `internal/audit`.

**Cost.** About twenty `stat` calls a second for each busy file, in the background.
