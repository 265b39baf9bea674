# A disk that was replaced with its copy lost later writes

**Found by** an independent model tester (body disks), and a model developer (the data directory and single body files).

**How it showed.** A body disk of each node was copied, lazily unmounted and replaced with the copy within a second. Later PUTs got 200 and status said "Safe".
After a rolling restart, half of them got 500 for good.

**Cause.** The check compared only the disk number, which a copy shares. The open body files, like the log's open segment, stayed on the detached file system.

**Fix.** A mount records the directory's inode, and a check that finds another mounts the disk again. After each sync of a body file, the writer compares the inode at its path
with that of its descriptor; on a mismatch the bodies are written elsewhere. Each commit compares the inode of `segments/`. On a mismatch the store is reopened with its witness, which shows
whether the copy is current. Blobs needed no change: they are completed by path, and their size is checked before a record refers to them.

**Tests.** In `internal/store`: `TestBodyDiskThatIsReplacedWithItsCopyKeepsLaterWrites`, `TestBodyFileThatIsReplacedWithItsCopyTakesNoWrite` and
`TestLogThatIsReplacedWithItsCopyAcknowledgesNoWriteBeforeItIsReopened`. `TestBlobWhoseDirectoryIsReplacedDuringItsUploadIsNoVote` also passes without the fix.

**Cost.** One `stat` for each commit and each sync of a body file.

**Limit.** While nothing is at the data directory's path, commits still go to the open segment. A copy from before them is then found stale, and the node recovers from its peers.
