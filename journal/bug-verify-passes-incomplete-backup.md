# `plenum verify` passed a backup that lacked a log segment

**Found by** an independent model tester. With a sealed segment removed or halved, `verify` printed "No damage found". It also exited with 0 for a
node that was still refilling.

**Cause.** It read only the frames at the index's position and at the end of the log. The scrub read none. A lost frame was thus found only
when the index had to be rebuilt from it.

**Fix.** `verify` reads `LOG-MANIFEST` and every frame that a rebuild needs. It exits with 1 for any loss, and for a directory that is stale,
incomplete or awaiting a rewrite of its log. `export` does not need old frames, and is unchanged. Each pass of the scrub ends with all listed
frames, read with `O_DIRECT`; a bad one starts a rewrite. That position is kept in the existing field for an offset in a blob.

**Tests.** `TestVerifyFindsALogThatCannotRebuildTheIndex` and `TestScrubReplacesACorruptFrame` in `internal/store`.

**Cost.** `verify` and each pass of the scrub read the log once more. A script that accepted the backup of a recovering node now fails.
