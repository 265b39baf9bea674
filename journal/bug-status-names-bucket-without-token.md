# Status named a bucket without the admin token

**Found by** an independent model tester. While an expiry pass was stalled, `/v1/status` said "The pass over bucket private-study fails" to any caller.

**Cause.** Only the table of buckets depended on the token. The causes of stalls and other quoted errors, which can also name object keys, did not.

**Fix.** For callers without the token, the admin port removes quoted strings and bucket names from those texts. Separate fields for the
names were not tried: dozens of wrapped errors quote a key, and older nodes send only the text.

**Test.** `TestStatusNamesBucketsAndKeysOnlyWithTheToken` in `internal/admin`.

**Cost.** Other quoted strings in those texts are hidden too. `plenum status` sends the token, and shows them.

The same tester found that a request with a truncated body never ended, because the port had a timeout only for headers. It now covers
the body (`TestRequestWithATruncatedBodyEnds`).
