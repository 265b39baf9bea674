# A second 100 Continue hung Java's HttpClient

**Found by** an independent model tester. `java.net.http.HttpClient` 17 with `expectContinue(true)` never completed a DeleteObjects of 20
keys with ETags, nor 7 of 28 contended conditional PUTs. Over HTTP/1.0 such requests got 503. No release had this bug.

**Cause.** From a request's fourth [check of its client](bug-lost-close-revives-deleted-object.md) on, the bytes sent ahead become a
`100 Continue`. After the one that it expects, this client takes any status for the final one. HTTP/1.0 has no interim responses.

**Fix.** An HTTP/1.0 client gets spaces before the status code, as a proxy does. Java's client, which the capital C of its `Expect: 100-Continue`
identifies, gets one byte of TCP urgent data for each check after the third. Its kernel acknowledges that byte and omits it from the stream.
With a custom `User-Agent`, it then completed 84 of 84 contended PUTs and a DeleteObjects of 1,000 keys with ETags.

**Alternatives.** `102 Processing` hung the client too. Its parser reads the status code at a fixed offset, which excludes spaces, so it
accepts only nine bytes ahead of the status. Storing the write without proof would let a lost close undo later writes again.

**Test.** `TestHTTP10RequestSucceedsAfterManyProbes`, `TestJavaClientGetsOneContinue` and `TestJavaClientWithCustomUserAgentGetsOneContinue`
in `internal/s3/transport`.

**Cost.** None for the first three checks; see [fix-costs.md](fix-costs.md). An HTTP/1.0 client that allows only one space gets a parse
error for a write that may be stored. An urgent byte can wait 40 ms for a delayed ACK. It stays in the stream, with the same parse error, if a firewall clears
the urgent flag, or if the client has not read the first three probes by the fifth.

**Still open.** That last case occurs: on a busy machine, 3 of 8 DeleteObjects of 40 keys with ETags ended in "Invalid status line", two of them with a client that was paused
repeatedly. Linux omits an urgent byte only if the client has read up to it when the next one arrives, which the node cannot observe. Urgent data for every
check would avoid it, but a firewall that clears the flag would then fail every write, so that was not built. `TestJavaClientThatReadsLateGetsAValidStatusLine` is the expected failure.
