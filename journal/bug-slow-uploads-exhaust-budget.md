# Stalled uploads of two bytes exhausted the memory budget

**Found by** an independent model tester. Beside 7,000 of them, 446 to 716 of 3,000 ordinary PUTs got 503.

**Cause.** Each was charged 96 KiB, in a class that has no limit and could take all free memory.

**Fix.** A small upload is charged its size, and that class counts for at most half of the budget.

**Alternatives.** Charging the size alone would leave the same effect to uploads of 64 KiB. Refusing slow clients would break the promise to
them.

**Test.** `TestStalledSmallUploadsLeaveRoomForOtherWrites` in `internal/s3/admission`.

**Cost.** With thousands of slow transfers, the other classes can use up to half of the budget beside them. See
[fix-costs.md](fix-costs.md).
