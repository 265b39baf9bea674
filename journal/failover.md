# Failover behind one URL

## Problem

A viewer knows one URL. Behind it, a rolling restart, a dead node or a frozen node must fail no GET and delay none by
over a second (L3). The quorum layer hides a bad peer, but not the node that holds the client's connection.

## Decisions

**A frozen node needs a response timeout, not a health check.** Checks stop new requests within half a second, but the
requests already sent wait for as long as the freeze lasts. `on-marked-down shutdown-sessions` would end them with an
error instead of a retry, so it was not tried. Object reads get a 600 ms server timeout and are retried on another
node: one retry fits in the second, and two do not.

| One node paused for 5 s | Slowest GET |
|---|--:|
| Health checks only (one run; the script reports a failure) | 5,092 ms |
| With the 600 ms timeout (three runs) | 645, 632, 680 ms |

The cost, [until the two were separated](bug-pause-truncates-proxied-get.md): the same timeout also covers a stall in the middle of a body. It does not run while the client
is the slow side; a 50 MB download whose reader slept for 3 s arrived intact.

**A response that has begun cannot be retried.** The proxy test failed once over TLS with a truncated body when its node was paused. With TLS a tile
takes several writes, and HAProxy forwards the headers after the first. Buffering whole tiles would take 8 MB for each connection. The test now
accepts a truncation only in a request that was open at the instant of the pause.

**Writes are never retried by the proxy.** A PUT that timed out may have been stored. Sent again, it gets a second
version, which could undo a DELETE that came between (I4). So a kill fails the writes in flight (10 to 16 at 400
writes/s), and a pause holds them. The client decides what to do.

**The drain delay protects writes, not reads.** The guess was that a rolling restart without it would fail reads. It
failed none, because the proxy retries them. It failed 2 writes in one run, against 0 in each of three runs with 1 s.

**Readiness alone would disable available mode.** Without a majority every node answers 503 to `/-/ready`, so the proxy
would refuse exactly the reads that available mode exists for. A second backend checks `/-/live` and takes over when the
first is empty. With four of seven nodes killed, a read through the proxy returned 200 and `possibly-stale`.

## What is not known

All runs were at a tenth of the lab load on an oversubscribed 32-vCPU machine. At a quarter (load average up to 220) even
the healthy case had a GET of 1,113 ms, and the pause pushed the median to 852 ms. Once ordinary reads approach 600 ms,
retries add load to a cluster that has none to spare. How much of that median was the retries and how much the other
work on the machine was not separated.

## Nodes with TLS

With TLS to the nodes, a healthy cluster refused 90% of a tenth of the lab load, and never recovered (HAProxy 2.6, OpenSSL 3.0,
4 of 8 vCPUs, `NODE_TLS=1 scripts/failover.sh`). While the pool is too small every request starts a handshake, which costs the proxy
over a millisecond. Its loop slows, the connect timeout aborts the handshakes, the checks fail, and it starts again.

| Variant | Runs from a cold start without a failed read |
|---|--:|
| As it was | 0 of 4 |
| Connect timeout of 600 ms, with or without a longer check timeout | 0 of 2 |
| `maxconn 32` on the read servers; `maxconn 16` on all, with longer timeouts | 0 of 1; 1 of 1 |
| HTTP/2 to the nodes for reads | 2 of 2 |
| TLS 1.2 alone | 1 of 1, and 2 of 4 with other single changes |
| Short run queue, longer timeouts, three failed checks, idle connections kept | 3 of 6, and all recovered |
| That, and a fallback backend that outlasts slow checks | 4 of 9 |
| **That, and TLS 1.2** | 18 of 18 |

`maxconn` and HTTP/2 would let slow viewers block the others. TLS 1.2 resumes without a key exchange, so a resumed connection is only
as secret as the node's ticket key. A frozen node now stays in use for about 7 s, during which its share of reads takes 600 ms.

A draining node closed the connection after each response, so the proxy made a handshake for every request until its checks failed. The
node now keeps connections whose requests have `X-Forwarded-For`. Rolling restart with TLS at a tenth of the lab load, four CPUs for the nodes:

| Variant | Slowest GET (ms) | Proxy CPU per request (µs) |
|---|---|---|
| Close every connection | 146, 110, 295 | 311, 302, 346 |
| Keep the proxy's | 160, 138, 177 | 317, 273, 307 |
| That, and `slowstart 2s` (not kept) | 158, 157 | 314, 332 |

The gain is within the noise at this load. With three CPUs for the nodes, before the change, the slowest GET took 1,031 ms; at 0.15 of the lab
load, one proxy with TLS served half of the reads and did not recover. So the proxy still needs spare CPU.

## A slow read must succeed

With one timeout of 600 ms for all attempts, a read that was slow on every node was sent four times and got 504. HAProxy cannot change
the timeout between retries. Object reads now pass through one of the proxy's own frontends with two short attempts, and then through another
with a long one. The price is that each crosses the proxy twice (see below). A response above 4 MiB goes to the long attempt
too, because a node pauses scan downloads for longer than 600 ms.

Rejected without a trial: one short attempt, after which the checks may not yet have found the frozen node; interim responses from a slow
node, which would keep a read on a node that is cut off; and closing sessions when a check fails, which would break downloads in a drain.

CPU of HAProxy 2.6 for each GET of 1 to 16 KiB, in µs, all variants at once on shared CPUs, four threads unless stated:

| Once through the proxy | Twice | Twice, idle pools not shared | Twice, one thread | Twice, 12 threads |
|---|---|---|---|---|
| 108, 110, 126, 138 | 164, 186, 180, 215 | 174, 199 | 146, 175 | 270, 281 |

So the second crossing costs 1.4 to 1.7 times the CPU, and many threads cost as much again: several small proxies are cheaper than one large
one. It stays, because version 2.6 can change the timeout neither between attempts nor after the response headers.
