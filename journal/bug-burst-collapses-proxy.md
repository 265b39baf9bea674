# A burst stopped the proxy when the nodes had TLS

**Found by** an independent model tester. About 115 viewers that each requested 30 tiles made thousands of other GETs fail with 503.

**Cause.** Each of 3,000 concurrent requests started a handshake with a node. The connect timeout discarded them, and the health checks
queued behind them.

**Partial fix.** With [HTTP/1.1](bug-browser-accepts-truncated-tile.md), a viewer has only six requests open; that let the original number
of viewers pass in one run. Five times as many restore the 3,000 requests, and [caused errors again](bug-http1-burst-collapses-proxy.md).
That entry has the fix and the tests.

**Cost.** A browser loads six tiles at a time.
