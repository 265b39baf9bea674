# A blocked log hung the GETs of a ready node

**Found by** an independent model tester. With standard error on a hung disk, GETs got no answer while `/-/ready` was 200, and a peer that
had disconnected once was never dialled again.

**Cause.** Every goroutine wrote its own log lines, under the handler's mutex.

**Fix.** One goroutine writes them, from a queue of 4,096 lines. Further lines are dropped, and a later line has their count. An exit waits 2 s for the queue.

**Test.** `TestNodeServesWhileNobodyReadsItsLog` and `TestBlockedLogOutputBlocksNoCallerAndCountsDroppedLines` in `internal/cli`.

**Cost.** A kill or a panic can lose the lines that are still queued.
