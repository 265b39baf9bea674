# A host's hard reboot hung viewers for five minutes

**Found by** an independent model tester. Tiles of 5 MB, listings and preflights waited for 300 s and then got 504. A frozen node had the
same effect.

**Cause.** These reads shared the backend of the writes, with `timeout server 5m`, no retry after a timeout and no keepalive probes.

**Fix.** Keepalive probes end a connection to a silent host after 5 s. Whole objects of up to 8 MiB use the backend with the short timeouts.
Other reads have a backend whose first attempt gets 2 s for the response headers, and whose next one gets 60 s. The backend for a cluster
without a majority retries its reads after 2 s too.

**Alternatives.** Keepalives alone miss a frozen process, whose kernel answers them. `tcp-ut` would also break uploads that a node paces.
`on-marked-down shutdown-sessions` would break the downloads of a draining node. None of the three was tried alone.

**Test.** `TestProxyMovesEveryKindOfReadOffAFrozenNode` and `TestProxyAbortsAScanWhoseHostLosesPower` in `test/clients`.

**Cost.** A listing that takes over 2 s is started twice, and one that takes over 60 s gets 504. A read whose last attempt meets a second
frozen node waits for those 60 s. A network outage of over 5 s fails the requests in flight.
