# A flipped bit in a table of 0.2.0 crashed the upgraded node

Found by an independent model tester.

**How it showed.** A compaction read a damaged table that 0.2.0 had written, and the process ended with a panic. The next start rebuilt the index.

**Cause.** Pebble 2.1.7, the newest release, panics on any read error in `skipDueToSingleDeleteElision`. Later releases of Plenum write no
single deletes, but the old ones stay until a compaction reaches them.

**First fix.** An index without the key `j` failed its compactions until it had read the key spaces that can have single deletes. It then merged those tables into the last level, in the background.
A read that first failed between that check and the end of the compaction still caused the panic. So did an already corrupt block, if a compaction was due at the first start and dropped every key before that block,
since the hold failed only a compaction's writes.

**Fix.** No compaction sees a single delete any more. Before it allows the first one, such an index copies the live keys of those key spaces into new tables, and swaps each in with `IngestAndExcise`. That only edits Pebble's
metadata. A read error during the copy is an ordinary one, and leads to a rebuild. An index of 4560ac0 may stem from 0.2.0, and gets the same treatment.

We had rejected this earlier for three reasons, and each turned out weaker than we thought. The scheduler can be paused, now that [another bug](bug-canceled-compaction-panics.md) has made us wrap it. Each step needs space for only one table, which the spare files cover.
And the copy delays the first start, but an upgrade from those releases now stops all nodes anyway.

**What else was considered.** The panic is on Pebble's own goroutine, and cannot be recovered. A patched Pebble would have to be kept
up forever. A rebuild at the upgrade takes each node out of service for its duration.

**Tests.** `TestUpgradeRemovesTheSingleDeletesOnWhichPebblePanics`, `TestTableCorruptedDuringTheUpgradeCompactionCausesNoPanic` and `TestPowerLossDuringTheCopyOfTheVersionIndexLosesNothing` in `internal/store`.

**Cost.** One copy of the version index at the first start after the upgrade. It was not timed at the lab's size.
