# A mass delete of scans stalled tile PUTs

Found by an independent model tester.

**How it showed.** Beside three DeleteObjects of 1,000 scans with 1,024 parts each, a tile PUT took 2.0 to 2.5 s, and each of three nodes
on four shared CPUs peaked at 1.4 GiB.

**Cause and fix.** Those of [the crash](bug-scan-deletes-crash-every-start.md): three million index keys were deleted in one commit,
and now take over a hundred. A request also keeps only 1 MiB of the large entries that it has prefetched, and the committer reads
the others when their turn comes. In the same set-up the slowest PUT took 0.33 s, and the peak was 0.95 GiB, block cache included.

**Test.** `TestConcurrentDeletesOfScansAreDividedIntoBoundedCommits` in `internal/store`.

**Cost.** Each of those entries is read twice.
