# A copy that outlasts the client's read timeout never succeeds (open)

**Found by** an independent model tester.

**Symptom.** An UploadPartCopy of 1,280 MiB over a link of 20 MB/s failed in the AWS CLI after 60 s, and so did its retry.

**Cause.** The response starts only when the copy has ended. The client's disconnect cancels the copy.

**Fix.** None was built. Amazon S3 sends 200 and then whitespace. The transport has no response of unknown length, stops watching
the client once a response has begun, and uses the first bytes of a response to prove that a write's client is still connected. All three must
change, or an abandoned copy could replace a later write. The manual names the timeout to raise.

**Test.** `TestSlowCopyStartsItsResponseBeforeItEnds` in `internal/s3` is the expected failure.
