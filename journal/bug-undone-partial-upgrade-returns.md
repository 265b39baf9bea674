# A discarded history returned after the second upgrade, if the restored backup is from during the first

**Found by** an independent model tester, on real processes.

**Symptom.** One node is upgraded. Another, still at 4560ac0, is backed up, and the first after more writes. The cluster returns to 4560ac0 and the earlier backup, and is
later upgraded completely. A restore of the first node from its backup brings the discarded objects back, and status says `Healthy`.

**Cause.** The earlier backup knows the first node's clock incarnation, so 4560ac0 gives that node a slightly higher one. At the second upgrade `IsCounterIncarnation` is false
for it, so the node stores no fork.

**Fix.** An earlier release stores no forks, so a member without a fork of its own has not recovered under this one, whatever its incarnation looks like.
Such a member recovers at its start. If its checkpoint is no counter, it stores a fork that skips nothing and only says so. An older disk of that member that has
a fork of its own is then from an upgrade that was undone.

An ordinary fork would not do: the discarded checkpoints are below the current one. A fork that skips all clock values would discard the peers' current disks, which know those values.

**Test.** `TestHistoryOfUndonePartialUpgradeStaysDiscarded` in `test/interleaving`. It was an expected failure, and now also upgrades across a reboot of all hosts.

**Cost.** A node that got an empty disk at its upgrade recovered once more at its next start, without a sync, until [a later fix](bug-upgrade-fork-disables-refusal.md).
