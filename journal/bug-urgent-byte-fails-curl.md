# The urgent byte for Java's client failed libcurl's writes

**Found by** an independent model tester. With Guzzle's spelling `Expect: 100-Continue`, curl failed every large DeleteObjects with ETags, and
some contended PUTs, with error 55. No release had this bug.

**Cause.** That spelling alone [identified Java's client](bug-second-continue-hangs-java-client.md), and libcurl takes urgent data for an error.

**Fix.** `Expect` must also precede `Host`. Java 17 sends its own headers in alphabetical order, and libcurl sends `Host` first.

**Test.** `TestGuzzleGetsNoUrgentData` in `internal/s3/transport`. The tests of Java's client now send its real order.

**Cost.** One header lookup for each HTTP/1.1 request.
