# A restored cluster wrote every object again, one at a time

**Found by** an independent model tester. After the documented restore of the whole cluster, all objects were tentative on six nodes, and were committed at 225 to 450 a second.
A page of 1,000 keys took 3 s instead of 10 ms. Each object's body was sent to every member twice.

**Cause.** No cover of voters exists to prove the copied records, so each must be reproposed. That took several round trips for each key, and always carried the body.

**Fix.** The records are reproposed in [batches](bug-listing-hangs-on-tentative-tombstones.md). From protocol version 4 on, a write-back may omit its body. A member then
uses its own copy of the same write, or answers that it lacks it. Batches have no bodies, and a single write-back sends one above 64 KiB only on demand. An older
member refuses a request without the body, so a rolling upgrade falls back to single write-backs with bodies.

With seven nodes on three shared cores, 60,000 of 100,000 records were committed 5 s after the copy, and all at the next sample, 20 s later. A page then took 7 ms.

Turning the copies into votes after a lost majority would cost nothing, but changes the rule that a recovering member votes only with a proof. It was not tried.

**Tests.** `TestRestoredClusterCommitsItsRecordsInBatches`, `TestReadOfATentativeTileSendsItsBodyToNoHolder` and `TestOmittedBodyIsTakenOnlyFromTheSameWrite` in `internal/quorum`.

**A later race,** found by a model developer because the first of these tests failed in 3 of 60 runs on busy cores. If the prepare of a batch met a rival's batch on only a minority, each
of its 1,024 keys fell back to single write-backs with bodies. That now counts as a denial, so the batch waits for the rival and reads again. The test then passed 180 times, and
`TestBatchThatMeetsTheBatchOfARivalSendsNoBodies` forces the race.

**Cost.** Each record's index entry is still written twice, which for 180 million objects takes hours in the background. Until then a first read takes
a reproposal. A large write-back to a member that lacks the body takes one more round trip. See also [the measurement](fix-costs.md).
