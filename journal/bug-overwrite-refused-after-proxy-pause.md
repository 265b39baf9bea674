# After a pause of the proxy, overwrites that had never waited got 503

**Found by** an independent model tester. So did all of boto3's retries. With a stall every 4 s, one sequential writer could overwrite nothing.
No release had this bug.

**Cause.** For 5 s after a pause, every new connection counted as having [waited since its start](bug-lost-close-behind-proxy.md), and each
retry has a new connection.

**Fix.** HAProxy cannot read the age of a connection, but each of its polling loops accepts four connections unless its accept queue is empty. So
fewer than four between two punctual ticks of its timer show that the queue was empty, and no later connection is older than the first of those ticks.

The first fix had one tick in 100 ms and a limit of 16, which a proxy with over 160 connections a second never met. It also missed a connection
that was accepted, but whose thread was descheduled for 100 ms; the tests avoided that with `nbthread 1`. Now each check makes two ticks in quick
succession, and a tick counts only if every accepted connection has run its rules. A write also reads the last tick once, so the timer cannot overtake it.

**Alternatives.** A fixed time after the pause would have left the end of a long accept queue unprotected.

**Test.** `TestOverwriteOnANewConnectionSucceedsAfterAPauseOfTheProxy` and `TestBusyProxyNoticesAnEmptyAcceptQueueAfterAPause` in `test/knownbugs`. Both extend
the 5 s to an hour, so that they cannot pass through its expiry. The other tests have the shipped threads and pause detection. With a mock node,
3,000 open connections and 3,000 in the accept queue, each of 120,000 writes was marked.

**Cost.** A stick-table update for each connection. The refusals last for the whole 5 s while a TLS handshake stays unfinished, or the accept queue is never empty.
With 3 clients that opened connections as fast as they could, none of 20 overwrites 700 ms after the pause was marked, and with 32 clients two were; before, all were.

**Still open.** An independent model tester got 503 for 6 of 8 overwrites beside 24 connecting clients, and for 4 of 4 beside one connection that sent no ClientHello.
The second trigger came with the count of connections. Without that count, a connection that was accepted before the pause could lose its mark, which is worse.
`TestOverwriteSucceedsAfterAPauseOfABusyProxy` sends one PUT after 1 s, and may fail.
