# The proxy dropped the last bytes of a slow download

**Found by** an independent model tester. At 60 KB/s, 15 to 21 of 195 downloads of about 4 MB ended up to 32 KiB short.

**Cause.** Once the last bytes are in HAProxy's output buffer, the connection counts as idle. `timeout http-keep-alive` was unset, and so
was the 10 s of `timeout http-request`. The kernel wakes the writer of a full socket only after about 1.4 MB.

**Fix.** That timeout is an hour, like `timeout client`, also in the proxy's inner frontends. TCP keepalives end idle connections to hosts
that have vanished; no test covers those.

**Alternatives.** None was tried.

**Test.** `TestProxyDeliversTheLastBytesToAFullSocket` in `test/clients`.

**Cost.** An idle connection holds a file descriptor of the proxy for up to an hour instead of 10 s.
