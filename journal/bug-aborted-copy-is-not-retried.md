# mc and the SDK for Go did not retry a slow copy that failed

**Found by** an independent model tester. The [early response of a copy](bug-long-copy-never-completes.md) caused it.

**Symptom.** Two of three disks stalled for 11 s during `mc mv` of 9 MiB. It ended with "unexpected EOF", where it used to retry a 503.

**Cause.** These clients do not retry a read error in the body of a 200. A mock server ended the first attempt in four ways:

| After the 200 and spaces | mc | SDK for Go v2 | s3cmd | AWS CLI, boto3, rclone, s5cmd, SDK for JavaScript |
|---|---|---|---|---|
| Abort | Error | Error | Retry | Retry |
| An `Error` document, as on Amazon S3 | **Exit status 0, no retry** | Retry | Error | Retry |
| That document, then an abort | **Exit status 0, no retry** | Retry | Retry | Retry |
| Only `<Error>`, then an abort | Error | Retry | Retry | Retry |

No ending makes mc retry, and with a document `mc mv` would go on to delete the source. The last ending helps one client, and not if the node dies, so at first it was not built.

**Fix.** If `User-Agent` names `minio-go` or `aws-sdk-go-v2`, the early response starts after 50 s. Until then a failure has its real status, and
a dead node is a connection error. The same `mc mv` now succeeds. Without any early response, a long copy would exceed the 60 s for which minio-go waits for
headers, or the proxy's 5 minutes, in every attempt.

**Test.** `TestEarlyResponseStartsLaterForAClientThatRetriesNoAbortedBody` in `internal/s3/transport`.

**Cost.** A program that sets one of these SDKs to a read timeout below 50 s cannot make a copy that takes longer, as in the last release.

**After 50 s.** The last ending was added later, because it harms no client, and because a gateway can send it when the node has died. `TestGoSDKRetriesACopyThatIsAbortedAfterItsEarlyResponse` was an
expected failure, and now passes. `TestNoClientTakesACopyThatFailsLateForASuccess` sends that ending to five real clients. Four retry, and mc reports an error. No response can make mc retry once it has
the status 200, which it needs within 60 s. A node could repeat the copy itself, but a write whose outcome is unknown might then take effect twice.
