# A canceled index compaction crashed the node

Found by a model developer, in a search for [intermittent tests](intermittent-tests.md).

**How it showed.** `TestExpiryIntentIsStoredBelowTheFloor` ended its process with a panic in Pebble's `runPickedCompaction`, in its 97th run
with a runtime that yields at random. It was not seen on a real node.

**Cause.** While the concurrency limit is reached, Pebble 2.1.7, the newest release, caches the compaction that it has picked next. If that is a manual one and
its context ends, `DB.Compact` removes the request but leaves the cache. The next grant then panics with "did not find manual compaction", unless a flush or
compaction has changed the tables first. The store cancels manual compactions when it stops or reopens, and when a compaction fails on a full disk. No data is lost.

**Fix.** The index gives Pebble a scheduler that recovers exactly that panic, at which Pebble has changed nothing but its cache. It wraps Pebble's own scheduler.
The only exported constructor of that one omits its periodic grants, so the wrapper makes them.

**What else was considered.** Without a cancellation, a failing automatic compaction would keep the manual one, and with it the stop, waiting forever.

**Test.** `TestCancellationOfAWaitingCompactionCausesNoPanic` in `internal/store/keyindex` ends in the same panic without the fix.

**Cost.** A further concurrent compaction can start up to 100 ms later.
