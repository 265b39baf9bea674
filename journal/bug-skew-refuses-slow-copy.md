# With skewed clocks, a slow copy got 503 although nothing had written its key meanwhile

**Found by** an independent model tester. With three slow clocks, 23 of 28 proxied copies failed whose destinations had been written 3 s before them. No release had this bug.

**Cause.** The [fix for a fast clock](bug-fast-clock-admits-late-write.md) dated every version by the majority's clocks too. A version that was ahead of them counted as written now.

**Fix.** That estimate is right only for versions of the node's absence, so the end of the absence bounds it. The node is absent while the heartbeat replies
of too many peers for a majority have a gap of two intervals, which is 400 ms.

**Test.** `TestSlowWriteThroughANodeWithAFastClockReplacesAnEarlierWrite` in `internal/catalog`.

**Cost.** An absence that leaves no such gap needed [another fix](bug-short-pause-of-fast-node.md). A write that waited through a longer one still gets 503 if its key was written within the skew before it.
