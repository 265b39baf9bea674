# Hedged blob copies overloaded the copying node's slow link

**Found by** an independent model tester. It was a regression of the fix in `bug-write-back-waits-for-hung-source.md`.

**Symptom.** 16 reads that each needed a blob write-back went through a node with 60 Mbit/s inbound. 8 to 16 got 503; earlier versions served all.

**Cause.** Each of three targets read its own chunks, so 48 MiB were in flight and a chunk took 7 s. Each read then counted as hung, and was
repeated at the other holders without regard to the hedge budget. The added replies shared the link, and chunks exceeded their timeout of 10 s.

**Fix.** The targets of a copy share the read of a chunk that they need at the same time. All copies of a node together have at most one hedge in
flight to each member. Hedges around a hung source end quickly, so that limit hardly delays them.

**Attempts.** The limit alone passed the script, but with 757 to 904 MiB on the link, and 1 read failed beside a catch-up at the default rate.
A pause after each slow hedge saved only a tenth of the traffic.

**Tests.** `TestConcurrentBlobWriteBacksDoNotOverloadASlowLink` read about 280 chunks for 32 without the fix, and reads about 40.
`TestConcurrentBlobWriteBacksBypassTwoHungSources` checks that hedges to one hung member do not block those to another.

**Cost.** None for requests that copy no blob. The buffer of a shared chunk is not recycled. A hedge to a hung disk blocks the hedges of other copies to
that member for 10 s. In two runs, the script took 41 and 58 s, and 286 and 404 MiB (90 s and 641 MiB before hedges).
In one run, a GET of 24 MiB at 10 Mbit/s inbound took 85 s (90 s).

**The limit of that fix.** Chunks still timed out if the link could not carry one for each copy within a few seconds. At 30 Mbit/s, 11 of the 16 reads failed; before hedges, 2 failed at 50 Mbit/s.

**The second fix** (d742d9a). A window admits the chunk reads of all copies, before their timeout starts. It begins with two, grows by one for each chunk that arrives within 0.5 s, and shrinks in proportion to a longer time.
Only successful calls count, so a hung source does not shrink it. The targets of one copy share a slot, or they would no longer share their reads. `TestConcurrentBlobWriteBacksSucceedOnASaturatedLink`, at 4 Mbit/s, now passes.
The run with processes was not repeated.

We considered timeouts that restart at any progress, and one resumable copy for each blob and target. Sixteen interleaved chunks all arrive at the end, so neither would have seen progress in time. The chunks that a copy *sends* have no window.
