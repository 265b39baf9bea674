# A mark that was ahead of the clock let a discarded backup return after the upgrade

**Found by** an independent model tester, on real processes.

**Symptom.** Under 4560ac0 a node was restarted twelve times and backed up, and the cluster returned to an earlier backup. The upgrade followed 37 s after the discarded backup.
A restore from that backup brought its objects back, and status said `Healthy`. With 150 s instead, it counted as discarded.

**Cause.** `hasVotedAfter` compared `VoterMark`, a hybrid logical clock, with an incarnation from the wall clock. Each restart moves the mark up to 10 s further ahead.
By the code, a clock that was once far ahead extends the window by as much.

**Fix.** The comparison and `VoterMark` are removed. A disk that has only counters counts as discarded once its member has voted under a clock incarnation, whatever its mark is.

The comparison protected [current disks from a backup of an undone upgrade](bug-downgrade-discarded-history-returns.md). Such disks now wait for `plenum vouch`.
If they are a majority, the drop pass keeps their records from after the other disks' last recovery. A minority cannot hold the only copy of an acknowledged write.

**Test.** `TestMarkAheadOfTheClockHidesNoDiscardedBackup`. It moved to `test/interleaving`, because the field that it set is gone, and puts the mark a day ahead.
On the code before the fix, with today's imitation of the earlier release, it fails, and passes with the mark left alone.

**Cost.** That vouch. If a majority is restored from a discarded history whose versions ran ahead of the upgrade, those records return, with a report of possible data loss.
