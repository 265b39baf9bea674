# A valid backup from during the upgrade counted as discarded

**Found by** an independent model tester, on real processes. It came with the fix for [an earlier release's history](bug-earlier-release-discarded-history-returns.md).

**Symptom.** All disks were restored or emptied, and a host kept its witness. The status called the newest backup discarded, and the advised vouch deleted the 20 objects that only it had.

**Cause.** The rule took a clock checkpoint of the member as proof of a later history. That checkpoint came from a witness. The flag that should have ruled this out came from the backup itself.

**Fix.** A disk is discarded only relative to another disk. The gossip has a new vector, `Progress`, with the highest checkpoint or begun incarnation of each member.
No witness and no reply header raises it, and it always travels with the forks. Every rule for a disk without a fork of its own now reads that vector.

**Test.** `TestBackupFromDuringUpgradeStaysValid` in `test/interleaving`.

**Cost.** One more epoch for each member in the gossip, the status and usually the member state, within protocol 4 and format 3.
