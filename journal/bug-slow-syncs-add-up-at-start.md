# The syncs of the body disks at a start ran in sequence

**Found by** an independent model tester. It was a regression of the [sync at a start](bug-restored-node-votes-from-page-cache.md).

**How it showed.** With `syncfs` taking 30 s on three of four body disks, the node opened its ports after 61 s.

**Cause.** `Mount` waited up to 20 s for each directory in turn.

**Fix.** Existing disks are mounted concurrently. They still read their identities in the configured order, so that of two copies the first is used.

**Test.** `TestStartWaitsForSlowDisksConcurrently` in `internal/store`.

**Limit.** A sync of over 20 s cannot be told from a hang, so its disk is `missing` until the sync returns.
