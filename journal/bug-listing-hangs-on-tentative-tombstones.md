# A listing hung on tentative tombstones

**Found by** two independent model testers. Three of seven nodes missed 200,000 deletes, and a fourth stopped during their catch-up. With six equal digests,
a listing with one result then got no answer in 60 s.

**Cause.** Only three running members had voted for the tombstones, so the others stored them as tentative. A listing must commit each before it hides an object.
It did so with a denied write-back, a backoff, a prepare and a reproposal for each key, at 200 to 370 keys a second. The background task did nothing while a member was down.

**Fix.** The rules of the write protocol are unchanged.

- A read with over 16 idle, uncommitted records reproposes them with one prepare and one apply. Recent ones keep the path with backoff, or a listing would deny the votes of a mass delete.
- The background task commits tombstones whenever a majority votes, paced as a catch-up.
- It pauses while another member's batches make progress. Without that, members denied each other, and the listing took 7.6 s instead of 2.2 s after a disk was replaced.

The listing now takes up to 1.2 s. With six nodes on three shared cores, the background task resolved about 180,000 tombstones in the 10 s before it.

Taking a hidden tombstone as proof was not tried. A gap exists only for long runs that were verified before the fourth node stopped, and not for objects.
Counting tentative copies as votes is wrong: a conditional write that has not seen them could still win.

**Tests.** In `internal/quorum`: `TestListingCommitsTentativeRecordsInBatches`, `TestOnlyTombstonesAreReproposedInTheBackgroundWhileAMemberIsDown` and
`TestBatchOfReproposalsUndoesNoConcurrentWrite`. `TestReproposalSeeds` puts the batches under the simulation's faults and checker.

**Cost.** Each such tombstone is written once more, and the member that was down copies it again. A listing that overtakes the background task still waits for
the batches in its range, which for 10 million tombstones is minutes. That breaks no promise: the listing makes progress, its batches stay committed
for a retry, and an earlier answer could be wrong. See also [the measurement](fix-costs.md).
