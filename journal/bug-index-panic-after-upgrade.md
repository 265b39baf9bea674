# A flipped bit in a table of 0.2.0 crashed the upgraded node

Found by an independent model tester.

**How it showed.** A compaction read a damaged table that 0.2.0 had written, and the process ended with a panic. The next start rebuilt the index.

**Cause.** Pebble 2.1.7, the newest release, panics on any read error in `skipDueToSingleDeleteElision`. Later releases of Plenum write no
single deletes, but the old ones stay until a compaction reaches them.

**Fix.** An index without the key `j` fails its compactions until it has read the key spaces that can have single deletes. Damage
found by that read leads to an ordinary rebuild. It then merges those tables into the last level, one at a time, and sets `j`. An index of
4560ac0 may stem from 0.2.0, and gets the same treatment.

**What else was considered.** The panic is on Pebble's own goroutine, and cannot be recovered. A patched Pebble would have to be kept
up forever. A rebuild at the upgrade takes each node out of service for its duration.

**What remains.** A read that first fails between that check and the end of the compaction still causes the panic. So does an already corrupt block, if a
compaction is due at the first start and drops every key before that block: the hold fails only a compaction's writes. A model developer reproduced that in a test
of the store. No data is lost in either case, and the next start rebuilds the index.

A later attempt found no safe way around Pebble. Its default scheduler cannot be paused or wrapped, and a concurrency of 0 lasts until the next flush, which a full
level 0 blocks. Replacing the key spaces with `IngestAndExcise` needs no compaction, but must precede the first write, so each upgrade would rewrite the version index before the
node serves, and a full node could not start. Neither was built.

**Test.** `TestUpgradeRemovesTheSingleDeletesOnWhichPebblePanics` in `internal/store`. Its corrupt case at first passed without the check, because the start's search for
the highest version read the block. It now ends in the panic if the check is removed.
`TestTableCorruptedDuringTheUpgradeCompactionCausesNoPanic` shows the remaining panic in a child process, and is expected to fail.

**Cost.** One read and at most one rewrite of the version index after the upgrade, in the background.
