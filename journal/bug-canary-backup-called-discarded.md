# A valid backup of the first upgraded node counted as discarded

**Partly fixed. Found by** an independent model tester, on real processes. It came with the fix for [an undone partial upgrade](bug-undone-partial-upgrade-returns.md).

**Symptom.** One node was upgraded, backed up and given an empty disk. After the other upgrades, a restore from that backup waited for `plenum vouch`. Nothing was lost.

**Cause.** The emptied node recovered from an earlier release, which returned none of its forks. It recorded a repeated upgrade, which discarded all its earlier backups.

**Fix.** That record has the last incarnation under which the peers saw the node vote. A disk from that incarnation stays valid, since an undone upgrade would have led
to a later one. That does not hold if the peers have detected a data loss since.

**Open.** If the node also rebooted between the backup and the replacement, the peers know a later incarnation and no fork, as after an undone upgrade. The backup then needs the vouch.
Accepting it would serve the discarded objects in the other case.

**Tests.** In `test/interleaving`, `TestDiskReplacedDuringUpgradeKeepsItsBackupValid` failed without the fix, and `TestRebootAndDiskReplacementDuringUpgradeKeepTheBackupValid` is the open case.
`TestHistoryOfUndonePartialUpgradeStaysDiscarded` now also has an empty disk at the second upgrade.

**Cost.** None. The incarnation is in a field of that fork which had no use.
