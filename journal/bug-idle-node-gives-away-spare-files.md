# An idle node gave its spare files to another program

Found by an independent model tester.

**How it showed.** Another program took the free space once a second. A node without any client lost its 16 spare files in 90 s, and could
then neither delete nor start.

**Cause.** The scrub logged its position after each step. On a full disk the current segment is compacted from 1 KiB on, so every 5 s the
store released 2 MiB to free those few frames, and the other program took the rest. The mark, which follows the clock, did the same more slowly.

**Fix.** While next to nothing is free, the scrub position stays in memory, the mark advances only for a proposal, and a periodic compaction
runs only if it frees more than a spare file. An idle node then writes nothing.

**What remains.** Each start, and each MiB of log that writes cause, still releases a spare file whose rest such a program can take. Deletes
and compaction leave the last two files to starts. After those, the error of the start names the remedy.

Smaller spare files would only raise the number of starts. Each start creates files and deletes others, and such a program takes every block that a deletion frees. A fix
would have to reuse the blocks of old segments, tables and Pebble's `MANIFEST` in place. That was not built.

**Test.** `TestIdleNodeKeepsItsSpareFilesFromAProgramThatFillsTheDisk` in `test/interleaving`.
`TestNodeKeepsStartingBesideAProgramThatFillsTheDisk` shows what remains, and is expected to fail. Its program takes the free space at
each sync. One that took it only between starts did not stop any of 48 starts.

**Cost.** On such a disk, the first write after 5 s takes one more round trip and sync, and a restart repeats part of the scrub.
