# Turning on node TLS ended in an outage behind the proxy

**Found by** an independent model tester. Each converted node left the proxy's pool, and after the last one every request got 503.

**Cause.** The proxy has one TLS switch for all nodes, and the manual did not say when to set it.

**Fix.** The manual says to set it once half of the nodes are converted, which the tester's control run had shown to work.

**Alternatives.** A switch for each node would need a proxy reload for each.

**Test.** None in the repository; the fix is a step of a procedure.

**Cost.** The proxy uses only three or four of seven nodes for a moment.
