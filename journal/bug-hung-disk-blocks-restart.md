# A node that was stopped beside a hung disk cannot start again

**Found by** an independent model tester.

**How it shows.** One of two body disks is frozen or does not answer. After SIGTERM or SIGKILL, each new process exits with `lock the data directory`, also without that disk in its configuration.

**Cause.** Threads in uninterruptible system calls keep the descriptor table of the process, and so its locks.

**Fix.** After SIGTERM the node now releases the data directory: see [hung-disks.md](hung-disks.md). After SIGKILL it cannot. The obstacle was that the store did not know on which disk a pending call waits: a write to the log that
completes late would overwrite a frame of the next process, and a call that returns before the exit still uses the index.

**Remedies.** The error names this cause, and docs/operations.md has the remedies. Two were tested on real processes: a thaw of ext4, and a device below XFS that began to return errors.
Each time the old process ended within 0.2 s, and the node started without the disk, voted and caught up. A reboot was not tested.

**Test.** `TestStoreOpensWithoutTheDiskOnWhichItsPredecessorHangs` in `internal/store`.
