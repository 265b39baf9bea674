# A refused upload broke the next request through the proxy

**Found by** an independent model tester. After a 412, boto3's next request got a false 412 or 400, or hung for 60 s.

**Cause.** The node refuses before `100 Continue` and closes. HAProxy kept the client's connection, and took the next request for the body
that was never sent.

**Fix.** The proxy closes the connection after a status of 300 or more to a request with `Expect`.

**Alternatives.** Nothing else was tried.

**Test.** `TestProxy`, "closes the connection after a refusal that precedes 100 Continue".

**Cost.** One new connection for each refused upload.
