# A node read through a slow link if the other peer's estimate was late

**Found by** a model developer, when the reproduction of [an earlier bug](bug-slow-disk-fails-scan-downloads.md) failed on a busy machine.

**Symptom.** One of three nodes lacks a scan, and one of its peers has a link of 1 MB/s. With 60 busy processes on their two cores, a GET of 12 MiB took 5 to 10 s in three of four runs.
Without them none took over 2.5 s. The bytes were correct.

**Cause.** `askForEstimates` waits at most about 50 ms once any peer has answered, and leaves out a peer that has stalled until its next heartbeat. A slow link still carries short replies at once.
`planParts` then had one source, and used it although its link was known to be slow. In a trace, the fast peer had no estimate for 53 of the 57 chunks that went to the slow one.

**Fix** (d742d9a). A holder without an estimate is a source too, if every other link would take 50 ms more than twice its guessed time. Waiting longer for estimates would have delayed all reads beside a paused peer.
Only link times count, so busy disks and a usable local copy never cause a guess. A paused peer keeps its last link time, and so is no better than the others when all links are busy.

**Cost.** Beside a paused peer and a slow link, a read first asks the paused one, until its hedge. That case was not measured.

**Test.** `TestDownloadAvoidsASlowLinkAlthoughTheOtherPeerEstimatesLate` took 12 s of virtual time with estimates that are 60 ms late, and now takes under 5.
