# A failed data disk ended the process

Found by an independent model tester.

**How it showed.** The data disk's file system shut down while clients read cold keys. The node exited instead of serving through its
peers, and its last message said that no disk was mounted.

**Cause.** `EIO` from a table counts as corruption, so the node closed its store to rebuild the index. Any error of the reopening ended
the process. The mount check took the `EIO` of its own lookup for an absent directory.

**Fix.** A store that cannot write `REBUILD` stops like after any other disk failure. If a reopening fails, the node keeps its stopped
store and serves through its peers. The mount check leaves every error but `ENOENT` to the store.

**Tests.** `TestIndexReadOnAFailedDiskRequestsNoReopening` in `internal/store`, and `TestNodeServesThroughPeersIfItsStoreCannotBeReopened`
in `internal/node`.

**Cost.** After a failed reopening the node needs a restart by its operator; the status shows `disk_failed`.
