# Behind the proxy, a write whose close was lost replaced a later one (partly fixed)

**Found by** an independent model tester. A PUT timed out at a paused node, its FIN to the proxy was lost, and it revived a deleted object.
A second stall of the proxy had the same effect, because the reset then came after the node's [500 ms](bug-paused-proxy-applies-abandoned-writes.md).

**Cause.** The proxy's kernel acknowledges the node's [probe](bug-lost-close-revives-deleted-object.md) in place of the client.

**Fix.** A proxied write gets 503 if its key was written while it waited, which needs no packet from the client. A wait in the node counts
from 500 ms, or from 200 ms after a pause; `TCP_INFO` says how long the request lay in the socket. Time spent waiting for the body does not
count. The proxy sends the start and the end of its own pauses in `X-Proxy-Delayed`.

The first attempt read the age of the key's record from its version, and failed: after a restart, and in a new cluster, the logical clock is
10 s or more ahead and stands still. Each node now keeps a history of that clock for as long as it is ahead. Clocks can cause or miss a refusal,
but never change the order of stored writes.
In test clusters of three and seven nodes, new or rebooted, the clock was up to 26 s ahead, and the estimated time of a write was at most 200 ms late, and never early.

**Test.** `TestWriteWhoseCloseIsLostBeforeTheProxyStaysAbandoned`, `TestLargeWriteThatWaitedInAPausedNodeReplacesNoLaterWrite` and
`TestWriteThatWaitedInAPausedProxyReplacesNoLaterWrite` in `test/knownbugs`; `TestOnlyAWaitInTheNodeDelaysAProxiedWrite`.

**Cost.** A connected client's write gets that 503 too, if it waited that long and another write to its key came first. Its retry succeeds.

**Still open.** If the network delays the request itself before the proxy and also loses the close, the proxy receives exactly what a
connected client sends after the later write. Only an acknowledgement from the client, after the proposal, tells the two apart, and HAProxy
runs no rule between forwarding a request and the final response, so it cannot report one. No configuration fixes that
(`TestWriteThatIsLateAtTheProxyStaysAbandoned`). A lost close also goes unnoticed if the client's timeout was shorter than the limits above,
if the node's whole host paused within the request, or if the later write is stored only after the write's first proposal.
A [later fix](bug-busy-proxy-pause-late-write.md) covers a proxy that pauses within the request.

**A failed attempt** at that remainder: before it stored a proxied write, the node sent a whole `100 Continue`, which HAProxy forwards and a closed client answers with a reset,
and waited 50 ms for the proxy to pass that on. With one node and the shipped proxy, a request arrived after the DELETE of its key, without its FIN:

| | Revived if the reset arrives | Revived if the reset is lost too | Median of a healthy 16 KiB PUT |
|---|--:|--:|--:|
| Unchanged | 10 of 10 | 10 of 10 | 3 ms |
| The attempt | 0 of 10 | 10 of 10 | 54 ms |

A connected client sends nothing that the proxy reports, so every write waits in full, and silence still proves nothing: the fault that loses the FIN loses the reset.
HAProxy 2.6 and Java's client can also stall on that response. It was not kept.
The signed `x-amz-date` cannot date the request either: it has whole seconds, and the client's clock may be 15 minutes off.
