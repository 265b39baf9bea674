# A read error at the end of the log was taken for a torn commit

**Found by** an independent model tester, from reading. It was then reproduced on a single node: after 20 PUTs and a reboot, `strace` failed two
reads of the last segment with `EIO`. The node started as "Healthy" without 11 acknowledged objects, and had all 20 without the errors.

**Cause.** The replay skipped an unreadable range like one with a wrong checksum. After a reboot, no witness shows that the log was longer.

**Fix.** `commitlog/read_errors.go`. During a start, a device error in the log stops a single node, which has no other copy. The error names the file,
and how to accept the loss. A member of a cluster starts, but counts as rolled back, so a permanently bad sector needs no operator. The same holds
for the bodies of the last frame, whose failed check used to erase that frame.

A second model tester failed each read of a start in turn, and 3 of 27 still erased the last frame: its second read reported a device error as a wrong
checksum. That read, and the one of the continuation marker, now count too.

A member that crashed between such an error and its first commit [forgot that it was rolled back](bug-interrupted-start-forgets-rollback.md).

**Tests.** `TestOneReadErrorAtAStartLosesNoCommit` and `TestUnreadableEndOfTheLogIsNotTakenForATornCommit` in `internal/store`.

**Cost.** A single node with a bad sector in the log that it must replay needs an operator.
