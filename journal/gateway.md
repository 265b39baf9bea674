# The gateway

## Problem

Clients need one URL. It was HAProxy with a configuration of 305 lines, and the weakest part of the system. Tile GETs through it had 0.2 to 0.3 of the direct rate. It caused eleven known
issues, and one was a wrong answer: a write whose close was lost before the proxy could revive a deleted object. Each round of fixes had added another estimate of the proxy's delays to the
node, and another hole had been found.

The causes are the same in every stock proxy. It cannot resume a body on another server. It cannot tell whether a write is safe to resend. And it acknowledges TCP segments in place of its
client, so the node's [proof that the client is still there](late-writes.md) proves nothing.

## Options

A prototype of 540 lines was compared with the alternatives before any product code was written: seven nodes in network namespaces, cached tiles of real sizes, four busy cores for
everything, medians of three runs.

| Path | GB/s | Proxy core-s/GB | p99, ms | When a node dies or freezes |
|---|--:|--:|--:|---|
| Direct, with a virtual address for each node | 1.93 | | 27 | 58 to 94 failed reads. No cache affinity either. |
| The shipped HAProxy 2.6; 3.0 was the same | 0.86 | 1.23 | 127 | Up to 4 failed downloads and 2 failed PUTs. Worst second up to 606 ms, and one PUT waited 6 s. |
| HAProxy 3.0 with splice, without the failover rules | 1.49 | 0.38 | 28 | Failed downloads and writes |
| nginx | 1.39 | 0.53 | 35 | Failed downloads and writes |
| A node without storage | 0.67 | 1.77 | 57 | Not run: it needs the cluster secret on every workstation. |
| **The prototype** | 1.32 | 0.54 | 34 | No failure. Worst second 16 to 53 ms, slowest GET 201 ms, slowest PUT 101 ms. |

With TLS the prototype took 1.14 core-s/GB, and 1.82 with HTTP/2. Chromium loaded a screen of 40 tiles over a round trip of 20 ms in 116 ms, against 224 ms through HAProxy. A late write revived a
deleted key in none of 10 runs, and in all 10 with either HAProxy. Resending released writes without their versions, with a tenth of the responses dropped, gave 1,876 violations in 4,910
resends; with them, none in 9,170. Envoy was not available.

So the gateway is our own, in the same binary, on the node's `transport` package. That package already had TLS, HTTP/2, the limits on slow clients and the client probe.

## Decisions

**Leave a node for silence, not for slowness.** A cold read can take a second on a healthy node, and hedging after a few milliseconds would read those tiles twice, just when the disks are the limit.
So a waiting request only triggers a probe, and the node is left if it answers nothing at all. Bytes of a body do not count as an answer: a frozen node's kernel keeps feeding slow downloads from its buffers.

**Count ticks, not time.** After a pause of the gateway every wall-clock timeout would expire at once. One goroutine advances a counter every 10 ms, and a pause costs one tick.

**One monitor wakes the requests.** The prototype gave each waiting request a deadline of 10 ms. With 9,000 waiting requests that would be 900,000 wake-ups a second, in an overload. Now the monitor expires the
deadlines of a silent node's sockets, and a request otherwise wakes every 100 ms. That happens below TLS, because a TLS connection does not survive a write deadline.

**The silence limit is a decaying peak.** A mean with a variance, as in TCP, forgets a stall after a few of the hundred probes a second, so a node that is descheduled now and then would cause a failover each time.
A plain peak would remember one freeze of 2 s for too long. So each sample counts for at most the current limit, which it then triples, and the peak halves every 2 s.

**Silence has no budget, and slowness has.** All requests of a frozen node must move, however many they are, and the growing limit is what bounds false verdicts. A retry on a node that still answers adds load, so those share 2% of the requests.
That is below the 5% of extra disk reads that we allow even if each retry reads its tile again. A node that has lost its peers refuses at the full request rate, which would empty any budget. So a request without
budget waits for one probe, and moves for free if the node then fails its check.

**Move only to a better node.** With a single node, or after a fault of the gateway's own link, a failover can only fail the request. It waits instead, for 2 s.

**No request waits for memory.** A queue for buffers lets slow clients delay fast ones. Without memory a download uses small chunks, and an upload loses only its ability to move. A body above 64 KiB goes with
`Expect: 100-continue`, so the node authorizes it before the gateway holds any of it. That costs one round trip to the node, which small tiles are spared.

**Health checks are forwarded.** With virtual-hosted addressing, `-/ready` is a valid key, and only a node knows its domain.

**A restart passes the listener to a child.** `SO_REUSEPORT` resets the connections in the old process's accept queue. Socket activation starts the new process only after the old one has drained. `tableflip` refuses a second
restart until the first parent has exited, which a long download delays. The old process closes no idle connection before its usual timeout, because a write may be in transit on it: that was a known issue of the proxy's reload.

## Checks

`TestLateWriteWhoseCloseIsLostRevivesNoObject` holds an abandoned PUT in the network, in the gateway and in the node. With the probe before the release removed, the deleted object came back in all three cases.

## What the tests of the HAProxy configuration found

Porting them showed four gaps in the first version.

- **A node can refuse everything and still pass its check.** The test has three such nodes of seven, and allows no failure among 600 requests. One retry within a budget of 2% cannot do that. Now three refusals in a row
  make requests avoid a node for a second, and any success ends that, so an overloaded node is not avoided. A request may also retry three times.
- **A tile's body can stall on a node that answers probes.** The gateway waited a minute, where the proxy gave up after 5 s. It now resumes the tile like an overdue read. Scans still wait, since nodes pace them.
- **TCP keepalive does not run while data is unacknowledged,** so an upload on a connection whose packets were lost would have waited for 15 minutes. The connections have `TCP_USER_TIMEOUT` too.
- **Three descriptors for each client were too many.** Each node's pool had its own idle limit, so a limit of 20,000 open files allowed 6,600 clients, and a burst evicted the connections of steady viewers: 852 of their 53,610 GETs
  failed. One limit for all pools allows 9,800 clients, and none failed.

That burst still delays the steady viewers for seconds: 5,900 new TLS connections, and as many to the nodes, saturate four cores. Their slowest GET took 6.0 s.

The configuration stays in `test/harness/testdata`, because a rolling upgrade runs behind it, and the node's estimates of its delays need their tests.

## What an independent measurement found

A model that had not written the gateway measured aa2ada8. [Performance](../docs/performance.md#gateway) has the runs.

- **The lead over HAProxy does not carry over to more cores.** On four busy cores the gateway had served 6,265 GET/s and HAProxy 2,376, at 0.63 and 2.31 core-s/GB. On 22 cores the ratio is 1.4 instead of 2.6, because the cost
  per GB of the gateway and of nginx doubles, and that of HAProxy does not. The target of 2.5 times would be the direct rate.
- **A cold run needs idle cores.** With everything on three contended cores, 4 to 29% of the GETs timed out, up to 1,828 failovers blamed a silent node, and the disks read 1.4 to 2.1 bytes per byte served. There was no control
  without the gateway. On ten idle cores the same run had no failure.
- **keepalived alone misses the 2 s.** With advertisements every 100 ms, Chromium waited for the page's timeout of 30 s in four of nine runs. In the others the slowest screen took about 0.5 s, and up to 31 tiles failed.
- The kernel had no netem, so `scripts/bench/delay` delays packets through a TUN device. A TCP relay would have hidden the handshakes and the congestion window.

## The start of a load

On seven machines with 180 million objects, the first second of 9,000 clients had GETs of up to 1.7 s. The logs and the machines' samples of that run point to the nodes:

- **Failovers did not amplify it.** One of the first gateway's 212 logged slow requests had a second attempt.
- **The nodes were saturated.** The three whose samples were read had 0.2 to 0.7 of 8 cores idle in the second after the start, and read 570 to 620 MB from their disks, twice as much as two seconds later. Their indexes were
  cold, and the catch-up of the seventh node began in the same second. Of 426 logged slow requests, 336 were on one node.
- **The gateways were not.** They took up to 3.0 cores against 2.3 to 2.5 later, and their hosts had at least 1.6 idle.

One amplifier is possible, and unmeasured: a gateway opens at most 16 connections to a node at once, which is 3,200 a second at a round trip of 5 ms, about the rate of its requests to that node. `scripts/bench/gateway_start.sh`
compares a start with and without a gateway, and 8b02522 has a switch for that limit.
