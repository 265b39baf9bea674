# A store that was reopened while its only body disk was missing stayed stopped

**Found by** an independent model tester.

**How it showed.** Both disks of a running node were replaced with their copies, the body disk 8 s later. The store stayed stopped, and `/-/voting` gave 200.

**Cause.** The node tries once to reopen its store, which needed a usable body disk. A stop for a replaced log keeps the witness, and only the other kind of stop cleared the reply header's `Voting`.

**Fix.** A reopened store accepts missing body disks, as a running one does. A stop that awaits reopening clears `Voting`. Neither has a cost.

**Tests.** `TestStoreThatIsReopenedWithoutItsOnlyBodyDiskUsesItWhenItReturns` and `TestSegmentThatIsReplacedWithItsCopyAcknowledgesNoWriteBeforeItIsReopened` in `internal/store`.
