# A burst stopped the proxy when the nodes had TLS

**Found by** an independent model tester. About 115 viewers that each requested 30 tiles made thousands of other GETs fail with 503.

**Cause.** Each of 3,000 concurrent requests started a handshake with a node. The connect timeout discarded them, and the health checks
queued behind them.

**Fix.** With TLS, the backend for tiles has at most 64 connections to each node. A read that has queued for 3 s moves to the backend
without a limit, so slow viewers cannot block the others for good. With [HTTP/1.1](bug-browser-accepts-truncated-tile.md), a viewer also has
only six requests open; that alone let the original number of viewers pass in one run.

**Alternatives.** Five times as many viewers restore the 3,000 requests, each on a new TLS connection. On four CPUs of a machine with a load
average above 100, the steady viewers then had 3,323 and 1,155 errors without a limit, 0 and 7 with 32 connections, and 0 and 0 with 64.
HTTP/2 to the nodes was not tried again.

**Test.** `TestProxyBoundsItsConnectionsToNodesWithTLSInABurst` in `test/clients`.

**Cost.** If slow clients hold all 448 connections, other tiles take 3 s longer. The larger burst still delayed GETs by up to 13 s, against
3 s with plain nodes, and still failed health checks.
