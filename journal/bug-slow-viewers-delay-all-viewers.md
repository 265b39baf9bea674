# Slow viewers delayed the tiles of all others

**Found by** an independent model tester. Behind the proxy with node TLS, 100 viewers each loaded six 8 MB tiles at 5 Mbit/s. Of 300 small
GETs by another viewer, 234 took over 1 s, with a median of 3 s instead of 4 ms. No release had this bug.

**Cause.** `maxconn 64`, a measure against [bursts](bug-http1-burst-collapses-proxy.md). A request counts against it until the client has
taken most of the body, so 448 slow downloads used the whole limit.

**Fix.** No backend has `maxconn`.

**Alternatives.** Exempting bodies above 1 MiB would read each of them twice, and a shorter queue timeout would still delay every tile.
Neither was tried, since the limit did not prevent the errors of a burst in the tester's runs.

**Test.** `TestProxyQueuesNoReadBehindOpenDownloads` in `test/clients`.

**Cost.** Nothing bounded the number of concurrent handshakes with the nodes, until a queue for the excess of a burst was added.
