# A forward step of the proxy's clock fails healthy writes (open)

**Found by** an independent model tester.

**How it shows.** After a step of 60 s, the next PUT on each reused connection got 503 (19 of 19), also for a new key while other keys were being deleted. Writes took 500 ms for 6 s. No answer is wrong.

**Cause.** From reading: `is_tick_overdue` in haproxy.cfg takes the step for a pause, and the node believes `X-Proxy-Delayed`.

**Why it is open.** No fix has been tried. The node could compare that header with the gaps between the proxy's health checks.

**Test.** `TestForwardStepOfTheProxyClockRefusesNoWrite` is expected to fail.
