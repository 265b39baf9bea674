# After a backward step of the proxy's clock, all writes could fail for as long as the step

**Found by** an independent model tester. The clock jumped an hour ahead, which looks like a pause, and was corrected 7 s later. No release had this bug.

**Cause.** `was_paused` in `haproxy.cfg` is true for a pause that ends in the future, so every write carried that pause.

**Fix.** The timer forgets a pause that ends over 1 s in the future. A range in `was_paused` would have ignored the pause for a thread with a cached time, and repeated it later.

**Test.** `TestProxyForgetsAPauseThatEndsInTheFuture` in `test/knownbugs`.

**Cost.** A backward step within 5 s of a real pause ends the marking of writes early.
