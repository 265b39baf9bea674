# A second 100 Continue hung Java's HttpClient (partly fixed)

**Found by** an independent model tester. `java.net.http.HttpClient` 17 with `expectContinue(true)` never completed a DeleteObjects of 20
keys with ETags, nor 7 of 28 contended conditional PUTs. Over HTTP/1.0 such requests got 503. No release had this bug.

**Cause.** From a request's fourth [check of its client](bug-lost-close-revives-deleted-object.md) on, the bytes sent ahead become a
`100 Continue`. After the one that it expects, this client takes any status for the final one. HTTP/1.0 has no interim responses.

**Fix.** An HTTP/1.0 client gets spaces before the status code, as a proxy does. A request with `Expect` and that client's default
`User-Agent` fails its fourth check, so it gets 503 instead of hanging.

**Alternatives.** `102 Processing` hung the client too. Its parser reads the status code at a fixed offset, which excludes spaces, so it
accepts only nine bytes ahead of the status. Storing the write without proof would let a lost close undo later writes again.

**Test.** `TestHTTP10RequestSucceedsAfterManyProbes` and `TestJavaClientGetsOneContinue` in `internal/s3/transport`.

**Still open.** That 503, and the hang with another `User-Agent` (`TestJavaClientWithCustomUserAgentGetsOneContinue`).

**Cost.** None for the first three checks; see [fix-costs.md](fix-costs.md). An HTTP/1.0 client that allows only one space gets a parse
error for a write that may be stored.
