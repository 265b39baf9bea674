# A backup of a discarded history overruled the cluster

**Found by** two independent model testers, on real processes.

**Symptom.** The whole cluster was returned to a backup. Later one node was restored from a newer backup of the discarded
history. All seven nodes stopped voting, and the `plenum vouch` that the status advised deleted all objects written since.
Without a purge in that backup, its objects returned with no operator involved.

**Cause.** The restore also returned the incarnations, epochs and checkpoints to their old values. The higher ones in the
newer backup then passed as proof that the six current disks were old. Nothing showed to which history a disk belonged.

**Fix.** It has two parts.

1. A recovery takes at least the wall clock, in milliseconds, as its incarnation. The numbers of a history thus exceed those
   of every history that it replaced, and a discarded backup's gossip and fences are harmless.
2. A recovery that may discard a later state of the member's disk stores a *fork* in the gossip: the checkpoint of the disk
   from which it began, and its incarnation. A disk with a checkpoint between the two is stale, so no one copies from it. It
   keeps what the current disks hold, and waits for `plenum vouch` before it drops the rest. The others go on serving.

A member forks when it forms a cluster, when it recovers without a cover of voters, and when it joins voters that have just
done so or have reported a loss. The second case includes every power loss of a majority, because no node can tell that
from a restore of all disks. An ordinary restore of one node is no fork, so later backups stay usable without an operator.

| Option | Result |
|---|---|
| A random history ID | Every reply names the incarnations of all members, so every message would need the ID, and a foreign disk would have to lower its numbers. Members that finish at the same time would have to agree on one ID. Not built |
| Voters always overrule a returning disk | Wrong after [a vouch for old disks](bug-vouch-for-old-disks-revives-deleted-objects.md) |
| Drop the discarded records without an operator | If all nodes were once started on empty disks by mistake, mounting the real disks one at a time would erase them all |
| Only the first part | No outage, but the discarded objects and deletes return |

**Remainder.** The first part needs clocks that, at the restore, are not behind the last recovery of the discarded history,
unless some host has kept its witness; see [slow clocks](bug-slow-clocks-let-discarded-history-win.md). A member keeps its last eight forks; see [their eviction](bug-power-losses-evict-fork.md).
Two more cases needed their own fixes: [a release without forks](bug-earlier-release-discarded-history-returns.md), and
[a member without one](bug-discarded-backup-returns-without-fork.md).

**Tests.** `TestBackupOfDiscardedHistoryDoesNotOverruleTheCluster` in `test/interleaving`, and `TestRestoreSeeds` in
`test/simulation`. That simulation finds this bug and two causes in the drop pass. Its backups have no suspect marks.

| Removed | Failed seeds |
|---|--:|
| Both parts of this fix | 10 of 60 |
| [The rule on older tombstones](bug-purged-tombstone-revives-deleted-object.md) | 1 of 60 |
| [The checks for stale references](bug-drop-pass-compares-with-stale-disk.md) | 2 of 200 |
| Nothing | 0 of 300 |

**Cost.** Peer protocol 4 and format 3, so a node cannot return to an earlier release. An incarnation takes six bytes
instead of one, which adds 45 bytes to each reply among seven members; see [fix-costs.md](fix-costs.md).
