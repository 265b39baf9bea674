# A reload of the proxy fails writes on reused connections (open)

**Found by** an independent model tester. With a reload every 2 s, 57 of 16,968 PUTs got EOF or a broken pipe with TLS, and 9 of 18,772 without.
None failed without reloads. Its clients did not retry, and nothing was lost.

**Cause.** The previous process closes its idle connections at once, which races with the next request.

**Why it is open.** `option idle-close-on-response` removed these failures in the tester's run, but it
[fails more requests, or admits a late write](bug-reload-truncates-downloads.md).

**Test.** `TestProxyReloadFailsNoWriteOnAReusedConnection` in `test/knownbugs` is expected to fail.
