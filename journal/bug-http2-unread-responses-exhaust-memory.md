# Unread HTTP/2 responses took memory without a bound

**Found by** an independent model tester. Without credentials, 820 connections raised a node to 5,261 MiB and 72,000 goroutines, which
stayed.

**Cause.** `net/http` writes the last frame of a response after the handler has returned, when no limit counted the stream and no timer
watched it.

**Fix.** Every write to an HTTP/2 connection now needs the progress of a download. Streams that wait for their last frame are counted, and
above 8,192 of them a connection that blocks several is closed. Refusals that wait for their client are bounded too; further streams are
reset. The same run now peaks at 1,683 MiB and 8,578 goroutines.

**Alternatives.** `WriteByteTimeout` would not see the progress of a slow client below TLS, and alone bounds only the time. Flushing in the
handler still leaves a last frame. Neither was tried.

**Test.** `TestUnreadResponsesWithoutABodyTimeOut`, `TestTooManyUnreadResponsesCloseTheirConnection`, `TestUnreadResponsesOfManyConnectionsAreBounded` and
`TestStreamsBeyondTheWaitingRefusalsAreReset` in `internal/s3/transport`. `TestUnreadHTTP2ResponsesTakeBoundedMemory` in `test/clients` bounds the memory of a real node under the tester's load.

**Cost.** A deadline for each write, and a counter for each stream. See [fix-costs.md](fix-costs.md).
