# Rebuilding the index by sorting

## The problem

A rebuild published each frame as a commit does. That took 7.5 µs an object at 10 million objects, and over 630 s at 100 million. Compactions were 63% of it, and
grow with the number of levels. Once a segment had been deleted, each change also needed a lookup, and a start that found no index replayed the log twice: once to find its gaps, and once as a rebuild.

The result depends only on the last change of each key. The limit is therefore to read the log once, to sort by key and then by version, and to write each table once.

## Options

| Option | Verdict |
|---|---|
| Larger memtables, and one compaction at the end | Still a skiplist insertion, a flush and a compaction for each of two keys, and the space of the index twice. Not built. |
| One pass over the log for each key range that fits in memory | No temporary files, but quadratic. Not built. |
| Pebble's tables as sorted runs | A table costs 0.35 µs a key to write, several times as much as a flat file, and cannot be freed while it is read. Not built. |
| An external sort into tables that are ingested (**kept**) | Below |

The first sorter has the entries. Its merge feeds the same functions that derive the other keys in a commit, so that logic exists once, and those keys go to a second sorter.
The position of the log is in one of the tables, and one ingestion adds them all. The index is thus either empty or complete, and a kill needs no state of its own: every start with an empty index builds it.

A catch-up cannot use this. It must compare each record with the current one, and log it first.

## Space

A full disk has only the space of the index that was deleted. So a sorted run is many small compressed files, and a merge deletes each one when it reads it. The log may also have more dead changes than live
ones. While the disk is full, the runs are merged whenever an eighth of their changes is dead, which the summaries in the log tell without a lookup.

Memory is that of the buffers: four of 64 MiB while it sorts, and at most 512 files of 512 KiB while it merges. From about 250 million objects on, the runs get one more merge.

## Result

All on four vCPUs of an EPYC VM, with the log in the page cache:

| Objects | µs for each | Peak memory | Method |
|--:|--:|--:|---|
| 5 million | 1.77, and 4.3 of CPU time | | The mean of four rebuilds in `go test ./internal/store -run '^$' -bench Rebuild -store.records 5000000` |
| 10 million | 1.82 | 942 MiB | One run of `scripts/bench/growth.sh` on tmpfs, from the start of the process until it votes |
| 100 million | 1.45 | 1,094 MiB | The same |

The serial part is 1.5 µs: 0.45 to read and decode the log, 0.75 to merge the entries and derive their keys, and 0.3 for the second merge. Three workers sort (1.75 µs, of which 0.7 are cache misses
on the keys) and write tables (0.75 µs). Merging key ranges in parallel would approach the CPU time divided by the cores, and was not built.

The checks that precede a rebuild, and the search for the member state, no longer decode the changes.

## Tests

`TestRebuildSurvivesAFaultAtEachOperation` fails every write from each operation on, with `ENOSPC` and with `EIO`, and `TestPowerLossDuringRebuildLosesNothing` cuts the power at each sync. Three older tests assumed that a rebuilt
index never has a table with the name of an old one. Two now compare contents, and the mock of a corrupt inode also refuses links.
