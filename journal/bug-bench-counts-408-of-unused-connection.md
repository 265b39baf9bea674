# `plenum bench` counted the proxy's 408 on an unused connection as a failed read

**Found by** a model developer. In the workload of [the burst](bug-http1-burst-collapses-proxy.md), 213 to 906 GETs of the steady viewers got 408 in each of four runs, with or without node TLS.
So did 58 in a run without a burst.

**Cause.** The generator opens all connections first, and uses some only after 10 s. By then HAProxy's `timeout http-request` has sent a 408, which the generator read as the response.
With a timeout of 60 s, the same four runs had no error.

**Fix.** If the first request on such a connection gets 408, it is sent once more on a new one. Its latency includes both attempts. Five runs with the shipped proxy then had no error; the slowest GET took 17 s.

An independent model tester then found the same without a proxy: a node closes such a connection after 10 s and sends nothing, so 16 to 20 GETs on 60 connections counted as EOF.
The rule now covers both ways in which a server closes it. A timeout is not repeated.

**Tests.** `TestOnlyTheFirst408OrEOFOfAnEarlierConnectionIsRepeated` in `internal/bench/client` fails without the fix. `TestTimeoutOnAnUnusedConnectionIsNotRepeated` limits the rule.

**Cost.** None for a node.
