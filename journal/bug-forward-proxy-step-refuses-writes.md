# A forward step of the proxy's clock fails healthy writes (open)

**Found by** an independent model tester.

**How it shows.** After a step of 60 s, the next PUT on each reused connection got 503 (19 of 19), also for a new key while other keys were being deleted. Writes took 500 ms for 6 s. No answer is wrong.

**Cause.** From reading: `is_tick_overdue` in haproxy.cfg takes the step for a pause, and the node believes `X-Proxy-Delayed`.

**Why it is open.** No fix has been built. The node could ignore that header unless the proxy's health checks had a gap. From reading, that would admit late writes:
the proxy reports pauses from 400 ms, the node sees gaps only from 500 ms, and one thread of the proxy can hold requests while another sends the checks.
A drop in the lag of the checks shows a step, but so does a node whose own clock stood still during a pause of the machine that also runs the proxy.

**Test.** `TestForwardStepOfTheProxyClockRefusesNoWrite` is expected to fail.
