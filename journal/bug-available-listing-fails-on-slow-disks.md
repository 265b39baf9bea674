# Available mode got 503 although it could reach a voter

**Found by** an independent model tester. With cold indexes on slow disks, listings in available mode got 503 after 0.3 s, and quorum listings succeeded after 1 s.
Tests showed two more forms: the same for a read without a local vote, and for a listing on a node that was behind and cut off, which asked its six peers before itself.

**Cause.** The 250 ms for which available mode waits for a majority also limited its wait for the first answer.

**Fix.** After 250 ms, a listing or read asks all members and answers as soon as any voter has. It has the timeout of a quorum request.

**Tests.** `TestAvailableModeWaitsForItsFirstVoter` and `TestAvailableListingOfAMemberThatIsBehindNeedsNoPeer` in `internal/quorum`.

**Cost.** If no voter answers at all, the 503 takes as long as in quorum mode. See also [the measurement](fix-costs.md).
