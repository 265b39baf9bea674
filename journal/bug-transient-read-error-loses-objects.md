# Intact content got 500 for good, because a damage mark was never checked again

**Found by** independent model testers, in three forms:

- A body disk returned `EIO` for a second on all holders. Every object that was read meanwhile got 500, also after a remount and a restart.
- A blob was read while its disk was unmounted between two checks.
- Each holder of a scan had one bad block, each in another part.

**Cause.** The first failed read commits a mark on the whole record. Damage repair pulled only from a peer without a mark, and otherwise waited.

**Fix.** Where it would wait, damage repair now salvages (`repair/salvage.go`). The store reads the body or each `.damaged` blob again,
past the page cache and through a new descriptor, and clears the mark if all checksums pass. A blob that stays damaged is assembled chunk
by chunk from this node and all reachable peers, whether or not their records are marked.

A peer's undamaged copy still comes first, so a weak sector is replaced and not trusted again. Not marking on `EIO` was rejected: the node would
vote for a copy that it may not have. A recheck by the scrub would have taken two weeks.

**Remainder.** The unit is a body or a 1 MiB chunk. One that has a bad block on every node is not assembled from single blocks.

**Tests.** `TestMarksOfATransientReadErrorOnAllMembersAreCleared` and `TestScanIsRepairedExactlyIfEachChunkIsIntactOnSomeMember` in `internal/repair`.

**Cost.** None without damage. Content that is lost everywhere is read again in each round, with a pause of nine times the time that took, up to three minutes.
