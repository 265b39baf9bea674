# curl lost the status of a refused HTTP/2 PUT

**Found by** an independent model tester. curl 7.88 exited with 92 and no status, in nearly every refused upload of 200 KB or more.

**Cause.** `net/http` resets a stream whose upload outlasts the handler, as RFC 9113 allows. That curl drops a response which such a reset
follows at once.

**Fix.** After the response, the node discards the body until the client stops sending, for at most 500 ms. All of 120 refused uploads from
1 KB to 30 MiB then reported 403.

**Alternatives.** Reading the body before the response could send `100 Continue`.

**Test.** `TestRefusedUploadIsNotResetAtOnce` in `internal/s3/transport`.

**Cost.** A client that neither ends nor resets its refused upload sees the end of the response 500 ms later.
