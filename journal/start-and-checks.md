# No scan at each start or each minute

Each start read the whole version index to fill the slot table, and each minute the store called `stat` on every segment, body file
and blob, about 220,000 files at 60 TB.

## The slot table

| Option | Result |
|---|---|
| Store each slot's sum in the index | Not built: one more random key for each change, on the commit path. |
| Copy the live table at each index flush | Not built: the committer would stop for a copy of 64 MiB, or need copy-on-write. |
| Compute the file from its predecessor and the log | Chosen. Each frame has the summary of what it replaces, so the sums follow from the log alone. Saving and starting are the same function, and a commit does nothing new. |

Saving later [became a copy of the live table](catch-up.md), because reading the log again cost 1 µs for every write. The copy takes
4,096 slots at a time, and commits subtract their changes from the slots that it has yet to reach.

A wrong sum could give a wrong answer, so a file counts only if the frames after it lead to the index's history hash, and its records'
terms to the index's digest. `plenum verify` compares it with a scan, so each power loss test does too.

`go test ./internal/store -run xxx -bench SlotTable`, 4 million records, from `Open` until a lookup has a slot digest:

| Source | Seconds, in three runs on a 32-vCPU EPYC VM |
|---|--:|
| Scan | 5.3, 3.9, 4.7 |
| File, with no log after it | 0.67, 0.48, 0.71 |

The scan grows with the records. The file's cost grows with the log after it, which is at most about four segments.

## File sizes

Listing a directory finds a missing file but not a truncated one. Spreading the `stat` calls over four minutes keeps them
proportional to the file count. inotify reports both kinds of loss, so the check now covers only the names that it reported.

- The node's own writes are events too. A blocking reader, as in fsnotify, would wake up for each, so the queue is drained every
  100 ms. An overflow makes the next check a full one.
- An event is not free. With eight threads that did nothing but overwrite 32 KiB on tmpfs, a watch raised the CPU time of a write from
  3.6-3.8 to 6.8-7.4 µs, in four alternating runs. A tile of 256 KiB takes the store about 230 µs.
- A name is checked twice, since the first check may come between a write and its commit.
- A wrong guess was that no change means nothing to check. A read can find a file missing while its disk is briefly away, and its
  return is no event. Missing files are therefore always checked.
- What happened while the node was stopped can only be found by looking at each file, so a start at first did that once, in the
  background. 220,000 cached files take 0.7 s. A directory's change time could prove that no file is missing, but only after a clean
  stop, and not that none is truncated.
- A start now lists the directories, and checks 256 sizes for each directory and minute (ea0f67a). A missing file is still found at once, as P5 requires.
  The price is that an old file which was truncated while the node was stopped can take hours to find, unless a read comes first. A disk that may be an old copy is still checked whole.
  The sizes of all body files and the names of all blobs have since [moved before the first vote](bug-partial-copy-votes-for-missing-bodies.md).
- The simulation's file system has no events, and checks all files each time. Tests on the real file system cover the rest.

## What still grows

For 180 million keys and 60 TB:

| When | Work |
|---|---|
| Start | 180,000 run digests. Inserting each into the tree took 390 to 450 ms and allocated 220 MB; building it in order takes 29 to 37 ms and 17 MB (`BenchmarkLoadRuns`). |
| Start | The names of 220,000 files, and their usage or references in the index |
| Every 5 s | A few passes over the table of segments in memory, which has about 200 unless the bodies are in the log |
| Every 5 minutes | The open uploads and their parts, and at most 10,000 tags |
| Daily | The size of each file, and the keys under lifecycle rules |

## Objects and bytes per bucket

The sums are one more kind of derived data in the frame's index batch, so crashes and rebuilds need no code of their own. An index
of format 1 starts from zero and takes differences at once. One scan of a snapshot then adds what the snapshot's sums lack, together
with the flag that they are complete. A crash before that only repeats the scan.

## A cold start at the lab's size

One loop device had 60,000 empty body files and 160,000 empty blobs, and was mounted again. A script then did what a start does.

| File system | Device reads to list and `stat` the body files | To list the blobs | Seconds |
|---|--:|--:|--:|
| ext4 | 1,145 | 2,243 | 1.7 |
| XFS | 7,517 | 1,276 | 1.8 |

At 8 ms for each read, that would be 27 to 70 s on a single hard disk. The body files of several disks are checked concurrently. An aged file system scatters its inodes; with one read for each,
six hard disks would take 80 s. Nothing was changed. A start after a restore of only one side is slower, since it also reads one body of each file, in sequence: about 8 minutes at that latency.
