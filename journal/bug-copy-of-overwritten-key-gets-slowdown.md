# Copies of a busy key got SlowDown

**Found by** an independent model tester.

**Symptom.** With 12 writers of one key, half of its copies and tag reads got 503 in a healthy cluster.

**Cause.** Each attempt looked for a tag record of format 1, and needed the object to stay unchanged for two more round trips.

**Fix.** If the object has changed meanwhile, the next read is final. That object became current during the request, and only 0.1.0
wrote tag records, so it has none.

**Tests.** `TestCopySucceedsAlthoughItsSourceIsOverwrittenAfterEachRead` in `internal/catalog`.

**Cost.** None.
