# A write that waited in a busy, paused proxy revived a deleted object

**Found by** an independent model tester: one or two of 40 writes, in about 4 of 10 pauses, if the clients' closes were lost. Without packet loss
it took 2 of 58 pauses.

**Cause.** HAProxy 2.6 caches the time for each polling loop of a thread. A thread that is stopped within its loop forwards requests with the time
from before the pause, and so without `X-Proxy-Delayed`. In HAProxy's source, only Lua refreshes that time within a loop. No rule could cover a pause
that begins after the rules have run, or within a body.

**Fix.** A cached time is never late, so the node can use it. Each write and each health check has `X-Proxy-Clock`, with a random ID of the
proxy's process and its time. The smallest lag of the last 32 checks is the offset of that clock, and a write that lags by 200 ms more has waited since its
time. A wait of 500 ms for a body counts as well, if that proxy's checks ceased for 500 ms meanwhile. The ID is set by the timer, because
`rand` is not yet seeded in the global section.

The first, partial fix remains for a proxy without that header: if the send time in `X-Proxy-Delayed` precedes the end of the pause, the later one counts.

**Test.** `TestWriteThatIsHeldBehindTheProxyReplacesNoLaterWrite` and `TestWriteWhoseBodyWaitedInAPausedProxyReplacesNoLaterWrite` in `test/knownbugs`
fail without the header. `TestWriteThatWaitedInABusyPausedProxyReplacesNoLaterWrite` no longer may fail, but shows the bug only in a minority of runs.
`internal/s3/transport/proxy_clock_test.go` has wrong clocks. With a mock node and a busy proxy, 2 of 960 writes had no usable header before. Afterwards none of 122,400 had, and
5 had only the new one. The tester's script passed 54 pauses with loss and 30 without. Before the fix it revived 2 objects in 24 pauses; without only the new header, none in 30.

**Cost.** One header, and a lock in the node, for each proxied write. A write that was delayed between the proxy and the node gets 503 if its key was written
meanwhile. For 4 s after the proxy's clock steps back, or the node's forward, that step counts as such a delay.
