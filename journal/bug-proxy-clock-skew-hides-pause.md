# A wrong clock on the proxy's host hid its pause

**Found by** an independent model tester. With an offset of 3 s, a write that had waited in the paused proxy revived a deleted object.

**Cause.** The node compared the [times of the pause](bug-lost-close-behind-proxy.md), by the proxy's clock, with its own clock.

**Fix.** The header also has the proxy's current time, and the node subtracts the ages from the request's arrival. Up to 1 s by which that
time lags counts as time in transit, and so as part of the wait.

**Test.** `TestPauseOfAProxyWithAWrongClockDelaysAWrite` in `internal/s3/transport`.

**Cost.** If the proxy's clock is behind, a write that waited in its pause can also get 503 for a write of its key up to 1 s before that pause.

The tester's script still failed in about 5% of its runs, also with a correct clock. It sends the write right after `SIGSTOP`, which stops the
threads only one by one, so the proxy could [pause within the write](bug-busy-proxy-pause-late-write.md). With that fix, 56 of 56 runs passed, beside 54 of 56 without its header.
