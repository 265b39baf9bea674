# The scrub never returned to old objects while clients wrote faster than it read

**Found by** an independent model tester. Beside 3 MB/s of overwrites, a scrub of 1 MB/s did not find a flipped byte in seven times the length of a pass.

**Cause.** A pass walked the version index to its end, and new writes always lie ahead of it.

**Fix.** A pass ends at the highest version that existed when it began. That is stored in the counter file `SCRUB-END`, which leaves the
encoding of the member state alone. Kept only in memory, each restart would have extended the pass by all writes so far.

The check of [log frames](bug-verify-passes-incomplete-backup.md) could chase the log in the same way, and so goes from the newest segment to the oldest.

**Test.** `TestScrubReturnsToOldObjectsWhileWritesOutpaceIt` in `internal/store`, with a power loss after every step.

**Cost.** One sync for each pass. An object is first scrubbed in the pass after the one during which it was written.
