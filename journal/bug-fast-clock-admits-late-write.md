# A node with a fast clock let a timed-out PUT revive a deleted object

**Found by** an independent model tester. The node's clock was 2 or 5 s ahead, it was paused for 2 s behind the proxy, and the client's close was lost.

**Cause.** The [check for a later write](bug-lost-close-behind-proxy.md) dated a version by the node's own clock. Versions follow the fastest clock,
and stand still while its node is absent, so those of the pause seemed to precede it.

**Fix.** The node also dates the version by the lower median of the clocks in the write's first query, and refuses the write if either time is late.
It counts that median from the start of the query, so slow replies cause no refusal while the clocks agree.

**Test.** `TestLateWriteThroughANodeWithAFastClockRevivesNoObject` in `internal/catalog`.

**Cost.** On a node whose clock is ahead, a proxied write that has waited also gets 503 if its key was written within that lead before it.
A [later fix](bug-skew-refuses-slow-copy.md) limits that to writes that waited while the node was absent.
