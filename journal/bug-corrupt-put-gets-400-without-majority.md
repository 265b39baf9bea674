# A small corrupt PUT got 400 from a node without a majority

**Found by** an independent model tester. P4 promises 503, and a larger PUT got that.

**Cause.** A small PUT reads its body before its first query, to save a round trip. A failed check of the body ended it before that query.

**Fix.** After such a failure the node reads the bucket's record at quorum. If it finds no majority, that is the answer.
Requests that are invalid in their headers or their XML document still get 400 without a query.

**Test.** `TestCorruptPutGets503WithoutAMajority` in `test/cluster`, which also requires 400 with a majority.

**Cost.** One query for a small PUT whose body has failed, and nothing for any other. See [fix-costs.md](fix-costs.md).
