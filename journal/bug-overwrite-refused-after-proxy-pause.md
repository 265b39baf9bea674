# After a pause of the proxy, overwrites that had never waited got 503

**Found by** an independent model tester. So did all of boto3's retries. With a stall every 4 s, one sequential writer could overwrite nothing.
No release had this bug.

**Cause.** For 5 s after a pause, every new connection counted as having [waited since its start](bug-lost-close-behind-proxy.md), and each
retry has a new connection.

**Fix.** HAProxy cannot read the age of a connection, but it empties its accept queue as fast as it can. So fewer than 16 new connections
between two punctual ticks of its timer show that the queue was empty, and no later connection is older than the first of those ticks.

**Alternatives.** A fixed time after the pause would have left the end of a long accept queue unprotected.

**Test.** `TestOverwriteOnANewConnectionSucceedsAfterAPauseOfTheProxy` in `test/knownbugs`.

**Cost.** Two variables for each connection. A proxy that steadily accepts over 160 connections a second sees no empty queue, and still refuses
such an overwrite for 5 s (`TestOverwriteSucceedsAfterAPauseOfABusyProxy`, allowed to fail).
If a single thread of the proxy stalls for over 100 ms after the pause, with a connection that is accepted but not
yet counted, that write is not protected.
