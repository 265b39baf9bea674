# Recognizing an incomplete copy of a data directory

## Problem

`plenum verify` said "No damage found" about a copy of a running node that had 269 of 834 objects. `cp` lists the
segments and then copies them one by one. A compaction moved the live bodies to a new segment, which was not in the list,
and deleted the old ones before `cp` reached them. The copy had an old index and the first few segments. Every checksum
and digest matched, because that is exactly what the directory once was. A gap in the commit numbers shows only between
two frames, never after the last.

A test that compacts after each possible number of copied segments reproduces it, with 32 of 60 objects.

## Options

None of the first three was built.

| Option | Why not |
|---|---|
| A file that names the last segment | It can be copied at any time, like the index |
| Treat a full last segment as sealed | Restarts and compactions also seal segments, at any size |
| Mark the preceding segment when one is deleted | That segment may have been copied already |
| Mark each segment when its successor gets its first durable frame | Chosen |

The evidence has to be in the last file that the copy does have, and be there before the copy starts. A segment without
the marker was still the current one when it was copied, so the copy has every write acknowledged before it began. The
marker is written after the successor's sync, so a crash cannot leave it without one. It needs no sync of its own, and
format 1 skips it as unreadable bytes. Segments that format 1 sealed have none.

The opposite mismatch, an index that is newer than the log or from another history, passed when no body was missing.
`verify` now finds the frame at the index's position and compares the history hash.
