# Behind the proxy, writes to a host that lost power hung for five minutes

**Found by** an independent model tester, with the JavaScript SDK, which has no timeout.

**Cause.** Linux sends keepalive probes only while nothing is unacknowledged. A request to a dead host was retransmitted instead.

**Fix.** Each `server` line has `tcp-ut`: 5 s for reads, 15 s for writes. On `default-server`, HAProxy 2.6 accepts it and ignores it.

**Test.** `TestProxyEndsAWriteThatADeadHostDoesNotAcknowledge` in `test/clients`.

**Cost.** The timeout also covers a closed receive window, so an upload gets 502 if a live node reads nothing of it for 15 s. A write that a
host had received before it died fails after 15 s instead of 5 s.

A part can wait 20 s for memory, so by these settings such a wait ends with 502 after 15 s, instead of success or `SlowDown` within 20 s. SDKs retry both.
That was not reproduced on a real node, and not changed: a longer `tcp-ut` would hold every write to a dead host for over 20 s.
