# A body disk that was copied file by file voted for bodies that it lacked

**Found by** a model developer, from reading, and reproduced in tests of the store.

**How it showed.** A short body file that was not among the newest 64 counted as intact for up to four minutes after a start. A missing blob did until the first
background check had listed its directory.

**Cause.** A start checked everything only if a sample, or a generation counter, showed an old copy. A copy that is made file by file during writes has files from
different times, so it can pass both.

**Fix.** A mount checks the size of every body file, 16 at a time, and a start lists all blobs, before their records count as votes. The sizes of blobs are still
spread over the first minutes: a blob gets its name when it is complete, so a finished copy has no short one.

**Tests.** `TestShortOlderBodyFileIsNoVoteAtStart` and `TestBlobThatACopyWithTheLastGenerationLacksIsNoVoteAtStart` in `internal/store`. Three tests required the old
behavior. `TestOpenDoesNotWaitForTheBlobFilesOfCurrentDisks` is gone, `TestOpenChecksBodyFilesConcurrently` keeps the time limit of its predecessor and requires the mark at once, and
`TestStartFindsMissingFilesAtOnceAndSpreadsTheChecksOfSizes` does so for body files.

**Cost.** Each start waits for one `stat` for each body file, and for a listing of the blobs and their references. An [earlier measurement](start-and-checks.md) gave
0.7 s for 220,000 cached files. Cold disks were not measured.
