# The proxy accepted a certificate for another host

**Found by** an independent model tester. Any certificate of the nodes' authority passed.

**Cause.** `verify required` checks no name without `verifyhost` or SNI.

**Fix.** Every node's certificate must have the name in `PLENUM_NODE_CERTIFICATE_NAME`, `plenum` by default. The nodes are interchangeable,
so one name suffices.

**Alternatives.** Checking each node's address would need no new certificates, but HAProxy 2.6 compares only DNS names and the common name,
not IP addresses.

**Test.** `TestProxyRefusesACertificateForAnotherHost` in `test/clients`.

**Cost.** Before they copy the new file, operators must add that name to the certificates, or name the existing ones in the file.
