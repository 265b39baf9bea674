# A node with a wrong clock failed its share of the reads behind the proxy

**Found by** a model developer. With one of seven clocks 20 minutes ahead, 14 of 70 signed GETs got 403. Each object has a preferred node, so a retry
goes to the same one.

**Cause.** The node refuses every signature, but its health checks passed.

**Fix.** `/-/current` answers 503 while the clocks of a majority, at their last heartbeats, are all over 5 minutes ahead of the node's, or all that far behind.
A node in the middle of the clocks always stays in the pool.

**Test.** `TestNodeWithAWrongClockIsNotCurrent` in `internal/s3`. Without the fix, it fails when its wait for the 503 times out.

**Cost.** If a majority has the same wrong time, the proxy drops the nodes with the right one. A smaller error still shortens the life of presigned URLs on that node.
