# A short pause of a node with a fast clock admitted a late write

**Found by** an independent model tester.

**How it showed.** A node whose clock was 5 s fast paused for about 245 ms. A proxied PUT timed out after 220 ms, its close was lost, and the key was deleted through another node. The object was back after
11 of 16 pauses, after 2 of 8 with a timeout of 250 ms, and after none of 4 with 300 or 400 ms. dc3f611 has the bug too.

**Cause.** The peers' versions stand still at the last time that they have heard from the fast node, so its own clock dates them too early. The
[correction](bug-skew-refuses-slow-copy.md) applied only after a gap of 400 ms between heartbeats.

**Fix.** Each heartbeat carries the sender's current time. Without a gap, the node's own estimate is then less than 400 ms early, so it also checks the estimate plus 400 ms,
bounded by that of the majority's clocks. Counting each detected pause as a gap was not built: it would refuse a write whose key was written at any time within the skew.

**Test.** `TestLateWriteIsRefusedAfterAShortPauseOfANodeWithAFastClock` and `TestDelayedOverwriteSucceedsThroughANodeWithAFastClock` in `internal/catalog`.
The tester's script revived 12 objects in 16 pauses without the fix, and none with it.

**Cost.** None while the clocks agree. On a node whose clock is ahead, a proxied write that waits in a pause also gets 503 if its key was written in the 200 ms before that wait.
Without a pause, it gets 503 if another write of its key came 100 ms into its wait, instead of 500 ms.
Seven nodes and the proxy on three cores, beside 12 busy loops, refused no PUT or overwrite with one clock 5 s fast, or with three 600 s slow.
They refused 1 of 324 copies, whose key was last written over 1 s before it, which is outside the new bound.
With a second cluster on those cores, slow copies beside slow clocks got 503 with and without the fix (24 and 22 of 28). A trace attributed all 24 to the earlier check for a gap.
