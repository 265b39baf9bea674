# A refused DeleteBucket stalled viewers

**Found by** an independent model tester. It was a regression of the [fix for a late DeleteBucket](bug-late-delete-bucket-after-create.md), and in no release.

**How it showed.** While DeleteBuckets of a busy bucket got 409, the p99 of its GETs rose from 168 to 4,719 ms beside a mass delete.
With peer round trips of 300 ms it rose from 369 to 5,898 ms, and 1,407 requests got 503.

**Cause.** If its first listing took over 250 ms, the request marked the bucket without knowing that it was empty. Each GET and PUT that sees a mark cancels it with its own conditional write, and those queue.

**Fix.** That limit is removed: only a complete, empty listing leads to a mark.

**Test.** `TestDeleteBucketWithASlowListingKeepsAnObject` forbids the mark, and fails without the fix. It replaces a test that forbade only a second mark.
With the fix, the tester's script measured 233 ms before and 303 ms during the requests beside a mass delete, 369 and 369 ms with the slow links, and no error.

**Cost.** A proxied DeleteBucket whose first listing took about 500 ms got one 503, and its retry found the mark.
`aws s3 rb --force` through the proxy succeeded in its first attempt after each of two mass deletes of over 450,000 keys, and in its second with peer round trips of 160 ms.

**Since then** such a request also sets the mark after 100 ms if the node's own disk shows the bucket empty (`TestDeleteBucketWithSlowListingsSucceedsAtOnce`). A first attempt marked it unless that disk showed an object,
which would have brought this bug back whenever the local listing is slow too. The 503 remains if the node cannot set the mark within 500 ms: its client may then have timed out and created the bucket again, which leaves no record.
Two tests that produced a late mark by slow listings now hold the mark itself, with the same assertions.
