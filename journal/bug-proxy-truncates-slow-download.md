# Slow downloads through the proxy were cut off

**Found by** an independent model tester. At a steady 8 to 64 KiB/s, a body ended after about 5 MB.

**Cause.** The kernel wakes the proxy only after a third of a 4 MiB send buffer has drained. Meanwhile the node saw no progress for 20 s,
and the proxy none for its 60 s.

**Fix.** The node gives an HTTP/1.1 request with `X-Forwarded-For` an hour, and so does the proxy's `timeout client`. `tcp-ut` ends a
download whose client's kernel accepts nothing for 2 minutes. Anyone can send that header, so after 20 s a new connection may replace the
stalled one.

**Alternatives.** Fixed socket buffers in the proxy would cap the rate of distant clients, and were not tried.

**Test.** `TestProxyMayStallForLongerThanTransferTimeout` in `internal/s3/transport`.

**Cost.** A stalled download that claims a proxy can keep its buffer for an hour, as one at the slowest rate could already.
