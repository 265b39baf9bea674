# Two restored nodes erased each other's evidence

**Found by** an independent model tester, on real processes, as a remainder of [the backup without a fork](bug-discarded-backup-returns-without-fork.md).

**Symptom.** Two nodes were restored from backups of a discarded history, and reached each other first. Both voted, and 20 discarded objects returned under "Healthy".

**Cause.** The evidence was in the known checkpoints and incarnations. A peer relayed newer ones from a witness or a handshake, without the forks, and so overwrote it.

**Fix.** The evidence is now in [a vector that only travels with the forks](bug-backup-during-upgrade-is-discarded.md).
A frozen copy of the gossip from the last vote was not built: it would not show that the disk has since taken part in a fork, so valid disks would count as discarded.

**Limit.** A peer's backup from the middle of the cluster's restore can know an incarnation without its fork. The other members' forks then remain as evidence.

**Test.** `TestGossipWithoutForksHidesNoDiscardedBackup` in `test/interleaving`.

**Cost.** That of the vector.
