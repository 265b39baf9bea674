# After a past loss, a replaced disk made valid backups count as discarded

**Found by** an independent model tester, on real processes. It came with the [forks](bug-backup-from-before-rollback-discards-writes.md).

**Symptom.** A node had kept its disk through a reported loss. Its disk was later replaced, and then restored from a valid
backup. It did not vote without `plenum vouch`, and the status spoke of a discarded history.

**Cause.** A rolled-back member forked if the last loss was later than its last fork. That stays true for a member that
voted throughout the loss, and for all members after a loss under a release without forks.

**Fix.** Each voter records in the gossip the last loss that it knows. A rolled-back member forks only if it has not voted
since that loss. No clocks are compared. The alternative, a fork that skips nothing, would have needed a new incarnation
and one of the eight slots.

**Test.** `TestReplacedDiskAfterPastLossKeepsBackupValid` in `test/interleaving`.

**Cost.** One number per member in the status and the member state, within protocol 4 and format 3.
