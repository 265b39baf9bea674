# A restored node voted from files that were only in the page cache

**Found by** an independent model tester.

**How it showed.** A node was restored with `cp -a`, started and voted. After a power loss within about 30 s it did not start, because `IDENTITY` was empty, and
the rebooted cluster waited for it.

**Cause.** A start synced only what a killed process of its own could have left unsynced.

**Fix.** A start calls `syncfs` for an existing data directory, and a mount for a body disk with content. A matching witness is no exception, since a stopped node's directory may
have been moved to another disk. An error is only logged, because it may concern any file of that file system.

After such an error the node can vote with copied pages that the device has not stored. Refusing the start would not prevent that: the kernel reports the error once and
marks the pages clean, so the next start would pass. Once they leave the cache they fail their checksums, like any other damage on one node. Writes after the start have their own syncs.

**Test.** `TestStartSyncsTheFileSystemsOfACopiedNode` in `internal/store` shows that the calls are made. The power loss itself was checked on XFS with the tester's script.

**Cost.** A start waits for all dirty pages of those file systems, also of other programs: 0 to 30 ms in six calls on a shared machine.
