# With a `Mozilla/` User-Agent, every write of Node's fetch failed, and Java's with `expectContinue` hung

**Found by** an independent model tester. The writes were stored. No release had this bug.

**Cause.** The User-Agent alone selected the [probes for browsers](bug-tcp-proxy-gives-browser-200.md), each of which is a `100 Continue`.

**Fix.** They also require `Origin`, which a browser sends with every write, and `Host` as the first header, which those two clients never send.
The first fix excluded Java only with `expectContinue`. Without it, and with both headers, a DeleteObjects of 40 keys with ETags ended in
"Too many interim responses" (`TestJavaClientWithBrowserHeadersAndNoExpectGetsTheDefaultProbes`).

**Test.** `TestMozillaUserAgentWithoutOriginGetsTheDefaultProbes`, `TestJavaClientWithBrowserHeadersGetsOneContinue` and
`TestUndiciGetsNoStatus100` in `internal/s3/transport`. All four fail if the User-Agent alone decides. With only the first fix, the test without `Expect` fails.

**Cost.** One more header lookup for each probe of such a client.
