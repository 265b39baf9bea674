# Node's fetch failed every write that needed more than three probes

**Found by** an independent model tester, with a DeleteObjects with ETags and with contended conditional PUTs. The writes took effect.
No release had this bug.

**Cause.** The fourth probe becomes an unsolicited `100 Continue`, and undici closes the connection on that status.

**Fix.** Undici gets `102 Processing`. It is identified by its first two headers, `host` and `connection` in lower case, because an application
can replace the User-Agent.

**Alternatives.** That status for all clients: Python's `http.client` takes it for the final one.

**Test.** `TestUndiciGetsNoStatus100` in `internal/s3/transport`.

**Cost.** Each HTTP/1.1 request has the start of its headers compared. A version of undici with another order would fail again.
