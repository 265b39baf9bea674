# One client blocked the writes of all others

**Found by** an independent model tester. With one presigned URL, a client that did not read made every other write get 503: by pipelining,
or for good with an invalid TLS record on HTTP/2.

**Cause.** A write kept its whole size in the window while it waited for its client, and on HTTP/2 that wait had no timeout.

**Fix.** Every such wait has a timeout. After 50 ms the write leaves its window, and moves its memory to a class in which nobody queues. If
that has no room by 500 ms, the write gets 503.

**Alternatives.** A class of its own for these writes left too little memory for listings once all classes were full.

**Test.** `TestWritesThatWaitForTheirClientRefuseNoOthers` in `internal/s3/admission`, and `TestLostResetIsDetected` for the timeout.

**Cost.** Nothing for a client that answers within 50 ms. See [fix-costs.md](fix-costs.md).
