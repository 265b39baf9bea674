# Proving the index at start

## Problem

One flipped bit in the second record of Pebble's `MANIFEST` made quorum reads return deleted objects. Pebble takes an
unreadable record for the end of the file. The first record lists tables but has no sequence number, so their keys were
hidden, the index looked new, and later writes uncovered the old entries.

Separately, Linux marks the pages of a failed sync as clean. A restart read the frame from the page cache, synced
without effect, and voted for bytes that were not on the disk.

## Options

| Option | Cost | Decision |
|---|---|---|
| Scan all entries at each start, and compare them with the digest | Grows with the key count; not measured | Only once, in the background, for an index that 0.2.0 may have opened with hidden tables |
| Compare each table's sequence number with Pebble's next one | Table metadata that is in memory | Chosen |
| Tie the index's position to the log by the history hash | At most one frame, found by a backward search | Chosen |
| Rebuild at every mismatch | Loses records if it is the log that is damaged | Only if a trial scan shows that the log is complete |
| After a failed sync, write the last frame and the last MiB of the `MANIFEST` again | One write and one sync each | Chosen |

Other files need no rewrite. Tables are named by the `MANIFEST` only after their sync, and `IDENTITY`, `LOG-MANIFEST`
and `SLOTS` are renamed only after theirs. The witness is not meant to be durable.

## Wrong guesses

The first two versions of the cluster test passed on 0.2.0. Pebble starts a new `MANIFEST` at the first flush after a
start, not at the start, so the damaged file's first record had no tables.
