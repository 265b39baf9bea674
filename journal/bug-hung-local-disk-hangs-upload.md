# A large PUT hung without a bound on its own node's disk

**Found by** an independent model tester. Three peers paused briefly during an upload, so the stream dropped them. Then the local body disk hung.
The client had no answer after 45 s, beside six healthy nodes.

**Cause.** A chunk for a peer fails after 10 s. The local write was a system call, which ignores that timeout.

**Fix.** Local reads and writes of chunks run on a goroutine that the timeout can leave behind. The local member is then dropped like any other,
and the blob is copied to the dropped peers.

**Test.** `TestUploadEndsIfTheLocalDiskHangsAfterAPeerWasDropped` in `internal/quorum`.

**Cost.** One goroutine for each local chunk; see [the measurement](fix-costs.md). Such an upload still takes 10 s longer, as with a hung peer.
