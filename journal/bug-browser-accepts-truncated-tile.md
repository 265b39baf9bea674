# A browser took a truncated tile for a whole one

**Found by** an independent model tester. After one kill, Chromium's `arrayBuffer()` resolved with 4,843,713 of 6,000,000 bytes through the
proxy's HTTP/2 port.

**Cause.** When a node closes its connection within a body, HAProxy 2.6 ends the stream with END_STREAM, and Chromium does not compare an
HTTP/2 body with its `Content-Length`.

**Fix.** Both ports of the proxy speak only HTTP/1.1, on which a short body is an error. In 42 kills, 2,369 tiles were complete, 8 fetches
failed and none was truncated.

**Alternatives.** In the source of 2.6, `h2_do_shutw` sends END_STREAM whenever the headers have been sent, and no option changes that.
Passing TCP through would lose the retries. No later HAProxy was tested, so the file enables HTTP/2 for none.

**Test.** `TestProxy/https/does_not_negotiate_HTTP/2` in `test/clients`.

**Cost.** A browser opens six connections to the proxy, each with a TLS handshake, and a screen of 20 to 60 tiles takes four to ten round
trips instead of one. Port 8443 now accepts writes too.
