# A member that rejoined after a mistaken vouch kept the reproposals

**Found by** an independent model tester, on real processes, as a remainder of [reads after such a vouch](bug-read-after-mistaken-vouch-revives-deleted-objects.md).

**Symptom.** An absent member joined the vouched ones with an empty disk, before the current disks returned. 20 of 20 overwrites and deletes were undone for good.

**Cause.** A disk that learns of an undone purge becomes stale by resetting its epoch to zero. That member's minimum epoch was zero too, since no tombstone had ever been purged. It made no drop pass.

**Fix.** The same commit raises the member's minimum epoch above zero. Readers see that in the same step as the purge. A first version
published the two apart, and failed 7 of 100 runs once that gap was widened; the final one failed none of 102.

**Test.** `TestRejoinedMemberKeepsNoReproposalAfterVouch` in `test/interleaving`.

**Cost.** None.
