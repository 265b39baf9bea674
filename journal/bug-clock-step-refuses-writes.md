# A step of a clock made proxied writes fail for 4 s

**Found by** an independent model tester. So did each reload of a proxy with a slow clock, until its first health check. No release had this bug.

**Cause.** The node takes the [smallest lag of 32 checks](bug-busy-proxy-pause-late-write.md) for the offset of the proxy's clock, so a step looked like a delay of each write.

**Fix.** Three checks in a row that agree on a lag that is higher by 1 s replace the earlier ones. A write that seems to be that late waits for them,
unless a gap in the checks of the last 5 s explains its delay. The node also tracks 8,192 proxies instead of 1,024, which was fewer than one for each of 1,500 workstations.

**Test.** `TestWriteWaitsForTheChecksThatShowASlowProxyClock`, `TestHeldWriteIsNotTakenForAClockStep` and `TestClocksOfAProxyOnEachWorkstationAreTracked` in `internal/s3/transport`.

**Cost.** Such a write waits for up to 1 s. A constant network delay of over 1 s counts as a step after three checks instead of 32.
After a step below 1 s, overwrites of keys that were written within that step still get 503 for 4 s. Within 5 s of a gap, a larger step causes refusals until the third check.
