# Concurrent listings all paid for one abandoned step

**Found by** reading the code, and confirmed by a test.

**Cause.** A listing read the count of abandoned steps, waited for the scheduler, and then decremented the count. All listings that arrived during the wait
paid for the same step. The count became negative, and as many later abandoned steps escaped the scheduler.

**Fix.** The steps are elements of a bounded channel. A listing takes one before it waits, and returns it if its client leaves.

**Test.** `TestConcurrentListingsPayOnceForAnAbandonedOne` in `internal/catalog`.

**Cost.** None.
