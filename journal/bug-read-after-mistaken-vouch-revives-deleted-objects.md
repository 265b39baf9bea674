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

**Remainder.** If no tombstone was purged between the copies and the vouch, no disk becomes stale and no drop pass runs. A reproposal then
replaces the later write on the current disk, and a possible data loss is reported. A fix would have to stop the service after
every vouch for an old disk, before the current one copies anything; that was not tried.
`TestReproposalAfterVouchWithoutPurgeReplacesNoWrite` is an expected failure.

**Tests.** `TestHelloHasTheForks` in `internal/peer`; `TestReadAfterVouchWritesNoDeletedObjectToCurrentDisk` and
`TestCurrentDiskOverrulesReproposalsAfterVouch` in `test/interleaving`.

**Cost.** A longer hello in protocol 4.
