# Large records overflowed the reply to a query

**Found by** an independent model tester. A DeleteObjects of 1,000 scans with 1,024 parts each got 503 through a node that had missed them, while all nodes voted.
A test then confirmed a second form: reads of 72 missed records of 512 KiB also failed the tile reads that shared their round.

**Cause.** A peer returns the whole record of each key that differs. A reply above 32 MiB is an error, which counted as a missing vote.

**Fix.** A plain write to more than 16 keys asks only for versions. Any other query that fails for the size of a reply runs again in a round of its own,
and then in halves. Repeating a proposal changes nothing, and no key depends on the round of another. No message has changed.

**Tests.** `TestWriteToManyKeysReceivesNoRecords`, `TestReadOfRecordsThatExceedOneReplyIsSplit` and `TestLargeRecordsFailNoReadOfTheirRound` in `internal/quorum`.

**Cost.** A query whose round overflows takes further round trips. Tile reads still wait for a large reply that fits. See also [the measurement](fix-costs.md).
