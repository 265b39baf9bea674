# Reads in the proxy's queue hung for 60 s when the majority was lost

**Found by** an independent model tester. With node TLS, four of seven nodes were killed within a burst of 2,500 reads, and 1,565 of those got
503 after 60 s. No release had this bug.

**Cause.** HAProxy 2.6 leaves a backend's [queue](bug-http1-burst-collapses-proxy.md) in place when its last server goes down. The retry of a
read also went to ready nodes only.

**Fix.** The queue's only server is a frontend of the proxy itself, which is never down, and the node is chosen afterwards. That removes one
backend with seven servers. The retry falls back to any live node. The slowest read then took 1.5 s, or 12 s if the nodes were paused.

**Test.** `TestQueuedReadsReachALiveNodeOnceNoNodeIsReady` in `test/clients`.

**Cost.** A queued read crosses the proxy three times. With node TLS, 6% of the reads in the first 6 s after that kill got 503 at once,
because the slow checks of `live_nodes` had not yet found the dead nodes, and four attempts could all meet one. That backend now has 16 retries
(`TestProxyRetriesReachALiveNodeWhileAMajorityIsDead`). Then 5 of 12,839 reads got 503, all in the first 2 s; with 6 retries, 97 of 11,931 did. With paused nodes, the slowest read still took 12 s.
With mock nodes of which four or seven dropped all packets, the slowest of 150 reads took 1 s, or 15 s with node TLS: the checks end the retries.
