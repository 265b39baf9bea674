# A file that was truncated while its node was stopped stayed unnoticed for hours

**Found by** an independent model tester. One of 2,200 part files still had 0 bytes 330 s after the start, under "Healthy" and "Safe".

**Cause.** After a start, the sizes of only 256 files of each directory were checked a minute.

**Fix.** The first check still takes 256, and each of the next three takes a third of the rest.

**Test.** `TestFilesThatPredateTheProcessAreAllReturnedWithinFourChecks` in `internal/store/filesystem`.

**Cost.** One `stat` for each file within about three minutes of a start, as in the daily check. A disk that needs longer for that delays the finding.
