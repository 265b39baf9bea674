# A mass delete of scans crashed every start

Found by an independent model tester.

**How it showed.** Concurrent DeleteObjects of 6,000 objects, each with 1,024 parts and a key of 1,024 bytes, ended the node with
`panic: pebble: batch too large: >= 4.0GB`. The frame was durable by then, so each start replayed it and panicked again.

**Cause.** Replacing a record deletes one index key for each of its blobs. A request's cost counted only the new record, about 2 KiB for
a tombstone, so one group took thousands of them, and one frame is one Pebble batch.

**Fix.**

- The committer counts the blob references of each change. From 4 MiB on, a request that would add more continues in a later commit,
  behind the requests that have arrived meanwhile. Drops and flag changes use the same loop, since they could overflow a frame too.
- A replay writes the references of a larger frame in batches of 32 MiB, before the batch that has the entries and the position.
  Setting and deleting those keys is idempotent, so a crash in between only repeats them. A directory in this state opens again.
  `plenum verify` and `plenum export` keep their replay in one batch; they ask for one start of the node instead of panicking.
- Those commits at first shared the 10 s of one write, and a slow request got 503. The coordinator now estimates the references from its own entries,
  and sends steps of 8 MiB, each with its own timeout (`quorum/write_steps.go`). After the first second each step proposes new versions, since the
  collection of the earlier tombstones would fence it. On real processes, six concurrent requests for 5,800 scans took 11 to 14 s, and all got 200.

**What else was considered.** Charging the prefetched entries to the request's cost leaves a single request of 410 scans above the
limit, and misses a record that grows between the prefetch and the commit. Deleting the references in the background changes the
format, and makes every blob check consult the entries.

**Tests.** `TestConcurrentDeletesOfScansAreDividedIntoBoundedCommits`, `TestReplayDividesTheReferencesOfAnOversizedFrame` and
`TestFailureOfALaterCommitKeepsTheBodiesOfAnEarlierOne` in `internal/store`.
`TestDeleteObjectsWithManyPartsSucceedsWithSlowCommits` in `test/interleaving` emulates busy CPUs with 1.5 s of virtual time for each commit.
`TestDeleteInStepsStopsWhenItsClientDisconnects` is in `internal/quorum`.

**Cost.** Such a request is no longer one commit on each member; a DeleteObjects that fails had no atomic outcome before either. It takes
one sync for each 25 scans of 1,024 parts with keys of 80 bytes. A coordinator that lacks the entries, or whose disk is slow, assumes that 128 of them
fill a step, so that 1,000 tiles then take eight round trips and syncs. Such a step of very large scans can still time out if its commits take 10 s together.
Every write passes one more comparison; see [fix-costs.md](fix-costs.md).
