# A lookup could see neither the loss of a body nor its damage mark

**Found by** a model developer, when `TestBlobThatAnOldCopyLacksIsNoVoteAfterALaterMount` failed once.

**How it showed.** For one lookup, a record whose content an old copy of a disk lacked counted as a vote.

**Cause.** Such a record is lost until the check of the disk has marked it, and the check then ends the loss. A lookup reads the entry and then the loss, so one that
overlapped both steps saw neither.

**Fix.** A counter rises when a loss ends, and a lookup during which it rises is repeated. The comparison of slot digests reads the loss first.

**Test.** `TestLookupThatOverlapsTheCheckOfAnOldCopyIsNoVote` in `internal/store`.

**Cost.** Two atomic loads for each lookup, and four if it misses the cache.
