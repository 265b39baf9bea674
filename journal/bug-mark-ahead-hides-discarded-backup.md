# A mark that is ahead of the clock lets a discarded backup return after the upgrade

**Open. Found by** an independent model tester, on real processes.

**Symptom.** Under 4560ac0 a node was restarted twelve times and backed up, and the cluster returned to an earlier backup. The upgrade followed 37 s after the discarded backup.
A restore from that backup brought its objects back, and status said `Healthy`. With 150 s instead, it counted as discarded.

**Cause.** `hasVotedAfter` compares `VoterMark`, a hybrid logical clock, with an incarnation from the wall clock. Each restart moves the mark up to 10 s further ahead.
By the code, a clock that was once far ahead extends the window by as much.

**Why it is open.** Disk format 2 records no wall-clock time of the last vote, and without the comparison a return to a backup from before the upgrade needs a vouch.
No fix was attempted: it was found just before the release, and the last two changes here had caused regressions.

**Test.** `TestMarkAheadOfTheClockHidesNoDiscardedBackup` in `internal/recovery`, an expected failure.
