# Idle connections took the proxy's open files

**Found by** an independent model tester. With 950 clients and 4,096 open files, up to 3% of the requests in bursts of PUTs, GETs and listings
got the proxy's own 503. No release had this bug.

**Cause.** The [larger pool](bug-http1-burst-collapses-proxy.md) kept 80% of the files open, and a backend cannot close another one's connections.

**Fix.** The larger pool applies only with node TLS, and each server then keeps at most 64 idle connections. The tester's workload left
2,400 files open instead of 3,280, and no request failed.

**Test.** `TestIdleConnectionsOfABurstLeaveTheProxyOpenFiles` in `test/clients`.

**Cost.** With node TLS, each burst of over 448 writes or listings repeats some handshakes.
