# A timed-out DeleteBucket deleted a bucket after a later CreateBucket, with its settings and uploads

**Found by** an independent model tester. The request waited in a paused node behind the proxy, and its close was lost.

**Cause.** The [check for a later write](bug-late-bucket-write-behind-proxy.md) dates only the bucket's record. A CreateBucket of an existing bucket writes nothing, and settings and uploads are other records.

**Fix.** A proxied DeleteBucket gets 503 if its client may have timed out before the node began it. That left a pause or any other delay within the request.
Each of those later requests cancels a mark that precedes it, so the request now also gets 503 unless it has read its mark before its client may have timed out.
The listing after the mark may take any time. The one before it counts in full, since [a limit on it](bug-refused-delete-bucket-stalls-viewers.md) stalled viewers.
A refused request leaves its mark, so its retry needs only one quick read.

A first version checked the time before the second listing, with a limit of 100 ms. Under CPU load it answered 503 instead of 409 once in 114 requests for a bucket with objects.
A CreateBucket that always writes was not built: some clients send one before each upload, and settings and parts would still need dates.

**Test.** `TestDeleteBucketThatWaitedBeforeItsStartUndoesNoCreateBucket`, and `late_delete_bucket_test.go` in `internal/catalog`.
`TestSlowRequestsSucceedInAnUnchangedBucket` required success of a DeleteBucket that was delayed before its first read. No record tells that from the bug, so the test delays its first listing instead ([verdict](changed-tests.md)).

**Cost.** Each DeleteBucket gets 503 for 5 s after a pause of its proxy. A proxied one also gets 503 if it takes 500 ms, or 200 ms with a pause, to store and read its mark.
With seven nodes and the proxy on three cores, beside 12 busy loops, 1 of 2,601 did, while a second cluster shared those cores.
With slow peer links, an independent model tester saw 503 through the proxy at round trips of 160 ms, and failure despite retries at 560 ms.
Measured again without the limit, once each: 204 at 40 and 80 ms; 503 and then 204 at 120, 160 and 400 ms; three times 503 at 560 ms, where a request directly to a node got 204.
