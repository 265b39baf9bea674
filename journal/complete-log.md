# A log from which the index can be rebuilt

## The problem

Compaction copied bodies and dropped everything else, so only the index had old tombstones, inline bodies, blob records
and flag changes. A rebuilt index lacked them, and held any deleted object whose segment had outlived its tombstone. It
therefore counted as stale, and a single node never voted again
(`TestSingleNodeKeepsSmallObjectsThroughAnIndexRebuild` fails on the released version).

Copying the current decisions along with the bodies is the easy half. The hard half is a removal: it must outlive every
older decision about its key, and one of those can sit in a cold segment forever.

## Options

| Option | Verdict |
|---|---|
| Each entry names the segment of its decision, and a removal names the segment that it shadows | Exact, but it enlarges every entry, and whether a removal is dead depends on another segment, so the accounting is a matrix. Not built. |
| A list of dead decisions beside each segment | Random deletes would sync thousands of files. Not built. |
| A checkpoint alone | No segment could be deleted until the next checkpoint, which for 180 million tiles is tens of gigabytes. Not built. |
| Copy current decisions, removals included, and now and then *retire* all old segments (**kept**) | A rebuild ignores a retired segment's decisions, so the removals can go while the bodies stay. No entry changes. |

A manifest lists the segments that are not retired, with their sizes, so a rebuild can prove that it has every frame.
It also has the history hash, which a log with gaps cannot give. A list of gaps in the member state would have been
logged every few seconds.

Retirement separates a body's lifetime from that of its decision. When bodies move to files of their own, the log is
left with decisions only, and the same rewrite bounds it.

## How to retire

Both ways were built. The first (149d6bc) read the segments, oldest first, and looked up each change. That frees space
as it goes, but costs a lookup for each dead decision. The second logs the whole index again in key order, at a cost
that depends only on the live keys. The upgrade from format 1 needs that one anyway.

`go test ./internal/store -run xxx -bench OverwriteTinyObjects -benchtime 3000000x`: 500,000 keys of 16 bytes with
16-byte bodies, overwritten at random by eight writers as fast as the store accepts. One decision is 83 bytes.

| Design | Bytes logged per write | Log bytes per key at the end | Runs |
|---|--:|--:|--:|
| Drop decisions (before) | 83 | 7 to 11 | 3 |
| Read the old segments | 85 | 573 | 2 |
| Rewrite the index (**kept**) | 109 to 111 | 571 to 580 | 3 |

I had expected the first to keep up. Its log has all that was ever written: paced to a third of the time and queued
behind the writers, it deleted next to nothing. The second copied about two whole indexes and deleted what they replaced.
Its log is no smaller at that moment, because it also holds the writes made during a rewrite, but that is bounded by the
time for one pass over the live keys. A full disk still uses the first way, since a rewrite frees nothing before its end.

With 2,000,000 writes, alternating with the old design, a write took 1.37, 1.06 and 1.19 times as long (28.8 against
21.1 µs, 19.7 against 18.6, 19.3 against 16.2). The 32-core machine was shared, with a load average of 30 to 200, so
the times are rough. Without saturation (`TestLogOfTinyObjectsHasBoundedSizeAndCopies`), 40,000 writes caused 32,000
copies, and the log peaked at 3.07 decisions per key. The first way made 31,632 copies there, and its peak was a third
lower.

## What remains

- The trigger counts changes, not bytes, because format 1 has no total of record sizes. Dead records that are much
  larger than the live ones can take more than half of the decisions' space.
- The scrub does not read frames. Rot in a decision is found by compaction, which then starts a rewrite, or by a rebuild,
  which then reports a stale disk.
