# A reload of the proxy, or a drain, makes a slow overwrite fail (open)

**Found by** an independent model tester. A PUT with gaps of 0.8 s in its body got 503 if another client wrote its key during it, after a reload of
the proxy or a SIGTERM to its node. A retry succeeds. It is a cost of the [fix for a busy, paused proxy](bug-busy-proxy-pause-late-write.md); dc3f611 passes.

**Cause.** `wasPausedSince` takes 500 ms without a health check for a pause of the proxy. The previous process stops its checks at a reload, and a
draining node closes its port.

**Failed attempt.** A gap counted only if a check ended it within 400 ms of the read. The tester's script then passed in both modes. But a PUT whose body
waited in the previous process while the proxy was paused got 200 after a DELETE of its key, in 2 of 2 runs.

Once the checks have ended, the node receives the same input from a slow client and from a paused proxy. It must refuse both writes or neither, and a
revived object is worse than a 503. An ID that outlasts a reload was not tried: it would miss a pause of the previous process alone, and not help a drain.

**Tests.** In `test/knownbugs`, `TestSlowOverwriteSucceedsAfterAProxyReload` is expected to fail. No test covers the drain.
`TestWriteWhoseBodyWaitedInAReloadedPausedProxyReplacesNoLaterWrite` passes, and failed with the attempt.
