# A write whose close was lost replaced a later one

**Found by** an independent model tester. With one FIN dropped, a PUT that had timed out at a paused node revived 5 of 5 deleted objects.

**Cause.** The node took the absence of a FIN for the presence of the client ([late-writes.md](late-writes.md)).

**Fix.** After the proposal, every write needs an answer from the client's host. On HTTP/1.1 the node sends the next two bytes of the status
line in two segments, and waits until TCP acknowledges them; a closed socket sends a reset. From a request's fourth check on, those bytes
become a `100 Continue`. On HTTP/2 it waits for two PING round trips, because clients send an acknowledgement ahead of their queued resets.
The concurrent writes of one request share their checks. The recorder again ends a request at its `close`.

**Alternatives.** Probing only delayed writes would miss a request that the network itself delayed. One segment waits 40 ms for a delayed
ACK. A TCP keepalive, which would need no bytes, was not tried: a closing socket acknowledges it.

The `100 Continue` at first went to proxies too. HAProxy 2.6 then stalled within every response above 32 KB, such as that of 1,000
conditional deletes, if it read both at once. A proxy gets spaces before the status code instead, which `TestProxy` checks.

**Test.** `TestLostCloseIsDetected`, `TestLostResetIsDetected` and `TestResponseIsValidAfterAnyNumberOfProbes` in `internal/s3/transport`.
Every real client in `test/clients` gets the probes, with and without TLS. Only Linux clients were tried.

**Cost.** One round trip to the client for each write, or two on HTTP/2, during which a rival can overtake a conditional write. See
[fix-costs.md](fix-costs.md). A proxy acknowledges in place of its client, so a close that is lost between the two remains undetected;
HAProxy has no way to probe its client. A [later fix](bug-lost-close-behind-proxy.md) covers most such writes.
