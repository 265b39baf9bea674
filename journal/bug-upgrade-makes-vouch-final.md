# A member that returned with its upgrade made a mistaken vouch final

**Found by** an independent model tester, on real processes. It came with the [recovery without a sync](bug-upgrade-recovery-stops-cluster.md).

**Symptom.** An upgraded majority was restored from backups and vouched for. The absent members then started with the new release and their witnesses.
Service did not stop, and objects that had been deleted and purged since the backups stayed revived.

**Cause.** The recovery for the upgrade marked its member as recovered in the forks of the vouch, although it had made no sync. The vouched nodes merged that
before the member's minimum epochs, so they never became stale.

**Fix.** A recovery without a sync does not count in `Fork.Recovered`, just as a restart with a witness does not.

**Test.** `TestUpgradeOfAbsentMemberMakesNoVouchFinal` in `test/interleaving`.

**Cost.** None.

**A member at an earlier release.** The objects also stayed revived if the absent members returned at 4560ac0. It knows no forks, and copied them before the vouched nodes
became stale. A vouched node now draws that member's conclusions for it in the handshake, and stores the resulting fences before the connection carries a request.
`TestMemberAtEarlierReleaseOverrulesVouch` was an expected failure, and now runs the handshakes. The cost is one commit in such a handshake.
