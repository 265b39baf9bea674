# A pause of 1 s truncated a tile behind the proxy

**Found by** an independent model tester. The connection closed after 651,278 of 4,000,000 bytes.

**Cause.** `timeout server 600ms` also covered the body, and HAProxy 2.6 cannot change that timeout after the headers.

**Fix.** `tcp-response inspect-delay` with a `close` rule is a timeout for the headers alone, after which `retry-on empty-response` moves
the read. Within a body, the node may now be silent for 5 s.

**Alternatives.** Buffering whole tiles needs a `tune.bufsize` of 8 MiB, and HAProxy copies a whole buffer for each request that it may
retry. It cannot resume a response with a range. So a node that dies or stays frozen within a body still fails that read, visibly.

**Test.** `TestProxyOutlastsAPauseWithinATile` in `test/clients`. `TestProxyAbortsATileWhoseNodeStaysFrozen` has the remainder as an
expected failure.

**Cost.** A tile whose node stays frozen fails after 5 s instead of 600 ms.
