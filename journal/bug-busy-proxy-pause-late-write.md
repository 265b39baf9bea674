# A write that waited in a busy, paused proxy can revive a deleted object

**Found by** an independent model tester: one or two of 40 writes, in about 4 of 10 pauses. The clients' closes were lost. **Partly open.**

**Cause.** HAProxy caches the time for each polling loop of a thread. A thread that is stopped within its loop forwards the first new
requests with the time from before the pause.

**Fix.** If another thread has noticed the pause, `X-Proxy-Delayed` has a send time before the end of the pause. The node uses the later of the two.

**Open.** Otherwise the request has no such header, and the node cannot see its wait. No uncached clock is known in HAProxy's configuration.
A comparison with the node's clock was not tried, because a proxy with a slow clock would then cause refusals without any pause.

**Test.** `TestSendTimeFromBeforeThePauseOfAProxyDelaysAWrite` in `internal/s3/transport`. `TestWriteThatWaitedInABusyPausedProxyReplacesNoLaterWrite`
in `test/knownbugs` is allowed to fail, and does so in a minority of runs.

**Cost.** None.
