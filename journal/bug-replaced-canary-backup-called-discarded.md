# The backup of a node that got an empty disk at its upgrade counts as discarded

**Open. Found by** an independent model tester, on real processes. It is a regression, and a cost of the fix for [a disk that was replaced at its upgrade](bug-upgrade-fork-disables-refusal.md).

**How it showed.** The first node got an empty disk at its upgrade, and was backed up. It rebooted, and lost that disk too. After the other upgrades, a restore from that backup waited for `plenum vouch`.
The others served, and nothing was lost. It showed in 3 of 3 runs, and in 1 of 1 with another disk loss instead of the reboot; in 0 of 3 before that fix, and in 0 of 2 without the reboot.

**Cause.** The backup now has a repeated upgrade fork, so `isFromUndoneUpgrade` applies to it. Before that fix it had no fork. It thus shares
[the limit](bug-canary-backup-called-discarded.md) of a node that keeps its disk at the upgrade: the peers know a later incarnation and no fork, as after an undone upgrade.

**Why it stays.** Without that fork, a discarded backup can delete acknowledged writes. With it, a valid backup needs one command.

**Test.** `TestBackupOfDiskReplacedAtTheUpgradeStaysValidAfterARebootAndDiskLoss` in `test/interleaving` is an expected failure. It also requires that the node votes and serves the current value after the vouch.
