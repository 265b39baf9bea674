# Writes that timed out at a paused proxy replaced later ones

**Found by** an independent model tester. With TLS, 72 and 84 of 320 abandoned writes took effect when the proxy resumed. With the
[probe](bug-lost-close-revives-deleted-object.md), 53 still did.

**Cause.** HAProxy 2.6 forwards a request before it reads the close behind it. A mock node received 98 to 100 of 100 such writes, and their
resets up to 74 ms later. The node had not been paused, so it did not wait.

**Fix.** The proxy detects its own pauses through a health check of itself. For 5 s after a gap of 400 ms it adds `X-Proxy-Delayed` to
writes. The node then waits 500 ms before the request, and again after a body of 32 KiB or more, which can hide the close.

**Alternatives.** `tcp-request inspect-delay` and `option http-buffer-request` do not delay a complete request. HAProxy has no sample for
the state of a socket. The age of the signature would delay every presigned write, and depend on clocks. A header that starts with
`x-plenum-` gets 501.

**Test.** `TestWritesAbandonedAtAPausedProxyAreDropped` in `test/clients`.

**Cost.** Writes take 0.5 or 1 s longer in those 5 s. This narrows a race and proves nothing: a reset that trails its request by over 500
ms, as after a second pause, is still too late. A [later fix](bug-lost-close-behind-proxy.md) covers that.
