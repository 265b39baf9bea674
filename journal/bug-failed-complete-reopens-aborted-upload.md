# A failed Complete reopened an aborted upload

**Found by** an independent model tester, on seven nodes.

**Symptom.** A node paused between a Complete's object and the closing of its upload. The client timed out, deleted the key and aborted the upload. Once the
node had resumed, a new Complete got 200 for the absent key.

**Cause.** The closing write replaced the Abort's tombstone, whose version was derived from the open upload's and so lost to every other.

**Fix.** A Complete and an Abort both end an upload through `endUpload`, which proposes a new version, then reads the upload, and keeps an end that it finds.
[A later fix](bug-refused-complete-takes-effect.md) covers two such writes that are between their read and their commit at once.

**Test.** `TestFailedCompletionReopensNoAbortedUpload` in `internal/catalog` delays the Complete at each message. Eleven of its cases fail without the fix.

**Cost.** One more round trip for an Abort. If an overlapping Abort and Complete both succeed, a retry of the Complete may get 404.
