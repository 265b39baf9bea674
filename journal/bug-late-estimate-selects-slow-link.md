# A node reads through a slow link if the other peer's estimate is late (open)

**Found by** a model developer, when the reproduction of [an earlier bug](bug-slow-disk-fails-scan-downloads.md) failed on a busy machine.

**How it shows.** One of three nodes lacks a scan, and one of its peers has a link of 1 MB/s. With 60 busy processes on their two cores, a GET of 12 MiB took 5 to 10 s in three of four runs.
Without them none took over 2.5 s. The bytes are correct.

**Cause.** `askForEstimates` waits at most about 50 ms once any peer has answered, and leaves out a peer that has stalled until its next heartbeat. A slow link still carries short replies at once.
`planParts` then has one source, and uses it although its link is known to be slow. In a trace, the fast peer had no estimate for 53 of the 57 chunks that went to the slow one.

**Why it is open.** No fix was built. A read could wait longer for the missing estimate, or ask that peer without one. Either would also delay reads beside a paused peer whenever all links are busy,
and needs measurements of cold reads under faults.

**Test.** `TestDownloadAvoidsASlowLinkAlthoughTheOtherPeerEstimatesLate` in `internal/quorum` is expected to fail. It takes 12 s of virtual time with estimates that are 60 ms late, and at most 2 s without that delay.
