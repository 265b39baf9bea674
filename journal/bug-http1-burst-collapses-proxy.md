# A burst of new connections fails reads when the nodes have TLS

**Found by** an independent model tester. Beside 300 steady viewers at 40% of the capacity, 450 to 540 more loaded one screen each. About
1,700 of the steady viewers' GETs got 503 in each of three runs, and the slowest took 16 to 22 s. With plain nodes, or a burst of 100
viewers, none did. All figures here are from four CPUs of a machine with a load average of about 100 or more.

**Cause** (inferred). As in [the first report](bug-burst-collapses-proxy.md), each request starts a handshake with a node, the connect
timeout discards them, and the health checks queue behind them.

**What was tried first.**

| Change | Errors in each run | Why it is not shipped |
|---|---|---|
| None | 3,323, 1,155, 1,961, 12,635; 842 with the released file | |
| `maxconn 32` for tiles | 0, 7 | As below |
| `maxconn 64` for tiles, with 3 s in the queue | 0, 0; for the tester 1,634, 1,749, 1,741 | The queue moves to the backend without a limit, and [slow viewers delay all others](bug-slow-viewers-delay-all-viewers.md). |
| The same in the second backend too, with 60 s | 0, 35 | The slowest GET took 25 s, and slow viewers could block all reads. |
| `rate-limit sessions 300` in the frontend | 5,643 | It only postponed the collapse by 5 s. |

**A second cause**, which the proxy's counters showed: above 20% of its open files, HAProxy returns no connection to its pool. One backend
opened 14,656 connections for 15,237 requests. That is also why `maxconn` alone had failed.

**Fix.** The pool may use 80% of the open files. With node TLS, once 200 object reads wait for their response headers, further ones queue
for 32 connections to each node. Open downloads do not count towards the 200, and at most half of the queue's connections carry bodies above
128 KiB, so slow viewers block nothing.

| The tester's workload on four CPUs | Responses with 5xx | Slowest GET, s |
|---|--:|--:|
| Before | 2,887 | 15 |
| Longer connect and check timeouts alone | 1,761 | 19 |
| The queue alone | 3 | 16 |
| The larger pool alone | 2,634 | 13 |
| Both, in three runs | 0 | 8 to 10 |
| Both, with tiles of 140 to 300 KiB and 15 s of work in the burst | 0 | 18 |

The remaining wait is the work itself: the burst has five seconds of requests, beside the steady 40%, and thousands of handshakes with the
proxy. Plain nodes took 16 s before the fix.

**Test.** `TestBurstReusesItsConnectionsBehindTheProxyWithNodeTLS` and `TestSlowDownloadsOfABurstDoNotBlockTheProxysQueue` in `test/clients`
count connections, and have no timeouts. `TestBurstFailsNoReadBehindTheProxyWithNodeTLS` saturates the CPUs, and [has seen timeouts](changed-tests.md), so it may fail.
Its 408s [came from the load generator](bug-bench-counts-408-of-unused-connection.md).

**Cost.** With node TLS, two table lookups in the proxy for each object read. A queued read ignores its object's preferred node, and a large
one may be read twice. At most 424 reads for each proxy wait for a node's headers in their first attempt.

Later fixes [moved the queue](bug-queued-reads-hang-without-majority.md) and [bounded the pool](bug-idle-pool-exhausts-open-files.md).
With 20,000 open files, a burst of 8,000 connections gave thousands of 503s before and after those fixes; one of 4,600 gave none after them.
