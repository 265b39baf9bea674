# A write that had waited in a paused proxy revived an object whose tombstone was purged

**Found by** an independent model tester. The proxy was paused for over 20 s, and the client's close was lost.

**Cause.** The [check for a later write](bug-lost-close-behind-proxy.md) took a key without a record for one that was never written.

**Fix.** Such a key counts as deleted at the latest time from which a tombstone may have been purged: the clock floor, but at least
`repair.tombstone_grace` [before the node began the request](bug-slow-copy-refused-after-any-delete.md).

**Test.** `TestWriteThatWaitedInAPausedProxyRevivesNoPurgedKey` in `test/knownbugs`, and
`TestKeyWithoutARecordCountsAsDeletedWhenAPurgedTombstoneMayHaveBeen` in `internal/quorum`.

**Cost.** A proxied write of a new key gets 503 if it has waited for longer than that grace period, and any key was deleted meanwhile. A node
uses its own setting; its [memory of collected tombstones](bug-purge-during-request-hides-delete.md) covers a shorter one on another node. Each write reads the clock history once more.
