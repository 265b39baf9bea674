# A copy that outlasted the client's read timeout never succeeded

**Found by** an independent model tester.

**Symptom.** An UploadPartCopy of 1,280 MiB over a link of 20 MB/s failed in the AWS CLI after 60 s, and so did its retry.

**Cause.** The response started only when the copy had ended. The client's disconnect cancels the copy.

**Fix.** `transport/early_response.go`. After 3 s, a part copy or a copy of over 8 MiB sends 200 and then a space every 3 s, as Amazon S3 does.
The handler is still running, so the client is still watched, and the probes that prove it connected become spaces of the body.
The copy above now succeeds after 79 s. Through the shipped proxy, one of 13 s succeeded with a read timeout of 5 s, and two whose client was killed stored nothing.

A failure after the 200 aborts the response. Amazon S3 sends an `Error` document instead, which a client that trusts the status takes for a success.
A request with `Origin` gets no early response, because a browser's `fetch` resolves with the status. Nor does HTTP/1.0, where a truncated body looks whole.

Interim responses would have kept the real status, but the proxy passes none of the probes on, so they would help only direct clients.

**Tests.** `internal/s3/slow_copy_test.go`, and `TestEarlyResponseIsNeverSilentForOverThreeSeconds` in `internal/s3/transport`.

**Cost.** Such a copy is acknowledged by its whole body, not by its status. It has no `x-amz-expiration`, ends its HTTP/1.1 connection, and after a failure
the client learns the cause only from its retry. Every other request passes two nil checks, and a write one more for each probe.
