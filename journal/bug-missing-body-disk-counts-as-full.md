# A node without a body disk counted as full

**Found by** a model developer, as a side effect of [another fix](bug-brief-unmount-stops-store.md).

**How it showed.** Status advised deleting objects. While a majority had no body disk, a large PUT got 507, which clients do not retry.

**Cause.** Such a node refuses bodies with the outcome and the status flag of a full one, so that repair goes on copying its small records.

**Fix.** The states of the disks tell the two apart, so the protocol is unchanged. After such a refusal the coordinator asks for the members' status, and answers 503 if the absent disks would complete a majority.
Status omits `disk_full` for such a node.

**Tests.** `TestWriteWithoutBodyDisksIsNotRefusedAsFull` in `test/interleaving`, and the case `missing only body disk` in `internal/admin`.

**Cost.** One more round trip for a write that the members refuse for lack of space.
