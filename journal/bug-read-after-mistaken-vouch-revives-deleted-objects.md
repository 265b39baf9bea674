# Reads after a vouch for old disks made deleted objects permanent

**Found by** an independent model tester, on real processes.

**Symptom.** After [a vouch for old disks](bug-vouch-for-old-disks-revives-deleted-objects.md), a current node returned. If clients
had read the deleted objects, up to 100 of 100 stayed after the second vouch, and an acknowledged overwrite was lost.

**Causes and fixes.**

1. A node that returns with its witness votes at once. Until its first status poll, reads wrote the deleted objects back to it.
   The handshake should have superseded its peers, but the hello codes the status in the lowest protocol version, which has no forks.
   The hello now appends them. One handshake supersedes all members of the vouch, since a connected peer could relay the record of another.
2. If one old disk lacked an object, a read reproposed it. The new version passed as a write since the vouch. The drop pass now
   judges such a record by the version of its write, which its lineage has.
3. If no tombstone was purged between the copies and the vouch, no disk became stale, so no drop pass ran and the reproposal's higher
   version won. A returning member that has seen a skipped checkpoint now raises that member's minimum epoch, as a purge would have.
   Its handshake and its sessions apply that before it is durable, so it copies nothing first.
4. The drop pass kept a reproposal as soon as one peer held its write, although another held the overwrite or was still off. It now needs
   all members or a cover of voters, and any newer version decides. A model developer found this and the next cause by reading.
5. A reproposal that was in flight during the handshake still arrived. A member refuses one that would replace a later write if its
   coordinator's incarnation is superseded.

| Other option | Result |
|---|---|
| Turn the copied records into votes at a vouch, so that no read reproposes | After a correct vouch, a failed conditional write on the absent member could then skip a value that a read has returned |
| Let the returning member store its own write just above each reproposal | Needs versions that no node has stamped, and the old disks keep answering until it has spread |

**Limits.** The evidence is a checkpoint, so this does nothing for a [rollback that no member saw](bug-unseen-rollback-loses-objects.md). The drop pass
cannot tell the raised epoch from a purge. If the returning member had missed a record that is older than the last real purge, it asks for a second vouch.

**Tests.** `TestHelloHasTheForks` in `internal/peer`. In `test/interleaving`: `TestReadAfterVouchWritesNoDeletedObjectToCurrentDisk`,
`TestCurrentDiskOverrulesReproposalsAfterVouch`, and for causes 3 to 5 `TestReproposalAfterVouchWithoutPurgeReplacesNoWrite`,
`TestReproposalAfterVouchWaitsForEveryAbsentMember` and `TestReproposalInFlightAfterVouchReplacesNoWrite`.
On three real processes, cause 3 lost 50 of 50 overwrites before the fix and none after it, in one run each.

**Cost.** A longer hello in protocol 4. After every vouch for an old disk, the return of a member that knows better stops the service until all members run.
A write-back takes one more comparison.
