# A backup of a discarded history was merged if its member had stored no fork

**Found by** an independent model tester, on real processes.

**Symptom.** The cluster was returned to a backup, and one node was then restored from a later one. It voted, and all 20 discarded objects returned under "Healthy".
That node had either not finished its copy since the cluster's restore, or had joined with an empty disk while a majority returned to snapshots.

**Cause.** Only the [forks](bug-backup-from-before-rollback-discards-writes.md) of a disk's own member were checked. A member stores one at the end of a recovery, and only if it knows of a loss.

**Fix.** A backup also holds the checkpoints of the other members. It counts as discarded if one of those lies within a fork of that member, the disk took no
part in that recovery, and its own member has begun a later incarnation. The node then stores a fork that skips its disk.

Two things overwrote that evidence before it was checked. The gossip that a member pushes had only its own forks; it now has all but the others' checkpoints.
And a start merged the checkpoints of the witness into the gossip; the status now reports them from memory.

**Test.** `TestDiscardedBackupOfMemberWithoutForkStaysDiscarded` in `test/interleaving`.

**Cost.** A node that kept its disk through a loss of a majority needs `plenum vouch` for a backup from before that loss, as the others did. The pushed gossip is longer.
