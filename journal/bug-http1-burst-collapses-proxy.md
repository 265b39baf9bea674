# A burst of new connections fails reads when the nodes have TLS (open)

**Found by** an independent model tester. Beside 300 steady viewers at 40% of the capacity, 450 to 540 more loaded one screen each. About
1,700 of the steady viewers' GETs got 503 in each of three runs, and the slowest took 16 to 22 s. With plain nodes, or a burst of 100
viewers, none did. All figures here are from four CPUs of a machine with a load average of about 100 or more.

**Cause** (inferred). As in [the first report](bug-burst-collapses-proxy.md), each request starts a handshake with a node, the connect
timeout discards them, and the health checks queue behind them.

**What was tried.**

| Change | Errors in each run | Why it is not shipped |
|---|---|---|
| None | 3,323, 1,155, 1,961, 12,635; 842 with the released file | |
| `maxconn 32` for tiles | 0, 7 | As below |
| `maxconn 64` for tiles, with 3 s in the queue | 0, 0; for the tester 1,634, 1,749, 1,741 | The queue moves to the backend without a limit, and [slow viewers delay all others](bug-slow-viewers-delay-all-viewers.md). |
| The same in the second backend too, with 60 s | 0, 35 | The slowest GET took 25 s, and slow viewers could block all reads. |
| `rate-limit sessions 300` in the frontend | 5,643 | It only postponed the collapse by 5 s. |

HAProxy 2.6 can limit a server's requests, but not its handshakes alone.

**Test.** `TestBurstFailsNoReadBehindTheProxyWithNodeTLS` in `test/clients` has the tester's workload, seven nodes and the shipped
configuration. It is allowed to fail.
