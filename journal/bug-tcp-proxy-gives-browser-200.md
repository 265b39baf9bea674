# Through a TCP proxy, Chromium got 200 for a write that was never stored

**Found by** an independent model tester, who killed a node behind HAProxy in `mode tcp`. No release had this bug.

**Cause.** The proxy turns the [reset](bug-browser-takes-probe-for-200.md) into a FIN, after which Chromium parses the probes as a response.

**Fix.** For a `User-Agent` that begins with `Mozilla/` ([and an `Origin`](bug-mozilla-user-agent-fails-writes.md)), each segment of a probe ends in `HTTP/1.1 1` or `HTTP/1.1 10`, which is no success.
The next probe or the response completes a `100 Continue`. Before the response, the segment ends in its `H`.

**Test.** `TestBrowserProbesNeverEndLikeASuccess` in `internal/s3/transport`.

**Cost.** A browser gets a `100 Continue` for each check. On port 80, Chromium may take that `H` for an HTTP/0.9 response if the process dies between
two consecutive system calls, after the write was stored or refused. That was not tried, nor was any other browser.
