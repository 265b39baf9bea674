# A last log frame that rots across a power loss

**Found by** an independent model tester, by reading [recovery.md](recovery.md#known-limits), and then reproduced on real
processes.

**Runs** before the fix. A PUT of 3,000 bytes was acknowledged, and all nodes were killed at once and lost their witnesses. One byte of the
body was flipped in the log. In the last two rows, a PUT got 507 because the other body disks were full, and its copies were flipped.

| Nodes | Write | Rotted copies | GET afterwards |
|--:|---|---|---|
| 1 | Acknowledged | 1 of 1 | 404 |
| 3 | Acknowledged | 1 of 2 | 200 |
| 3 | Acknowledged | 2 of 2 | 404 |
| 5 | Failed | 1 of 1 | 200, the previous object |
| 5 | Failed | 2 of 2 | 500 until the next PUT |

The wrong answer thus needs every copy to rot, in a frame that no commit has followed, and so from the last second before the
power loss. The bytes are gone then; the right answer would be 500.

**Cause.** The replay took every last frame with a bad checksum for one that a power loss had torn.

**Fix.** `commitlog/torn.go`. A frame is written over zeros or past the end of its file, and a device writes 512 bytes atomically. So a torn frame is
truncated, or has a sector of zeros that it was not written with. Each frame ends with the count of such sectors in its bodies, since a dark tile has many.

| Bad last frame that is not torn | Result |
|---|---|
| In a body | The frame is replayed. That record is damaged, so it is repaired or gets 500. |
| In the header or the decisions, so its keys are unknown | The disk counts as rolled back, and on a majority status reports a possible loss. A single node is stale, and waits for `plenum vouch`. |

A write that lacked space used to leave its bytes for the next frame to overwrite. It now erases them.

| Other option | Result |
|---|---|
| Take every bad last frame for damage | All nodes write a frame at the same time, so an ordinary power loss can tear it on several. The key's acknowledged previous value would then get 500 |
| Sync a second frame before the acknowledgment | Two syncs in sequence for every write. It adds only the case below, and only in another sector. Not built |
| Revert a write with two rotted copies | Turns a 500 into an old value for an acknowledged write |

**Limits.** A disk that truncates the frame or resets a whole sector of it to zeros has, byte for byte, a state from before the sync. That is a
[rollback that no peer has seen](bug-unseen-rollback-loses-objects.md). A failed write with two rotted copies still gets 500, since it is what
remains of an acknowledged one after such a rollback. A file system that exposes old blocks after a crash, as ext4 may with `data=writeback`, makes a torn
frame count as corrupt.

**Tests.** `TestLastFrameThatRotsAcrossAPowerLossHidesNoWrite` in `test/interleaving`, and `internal/store/last_frame_test.go`, which changes each byte of the
header and the decisions, and loses each subset of the sectors. `TestVerifyReportsTornCommitAndUnfinishedRecovery` used a flipped bit as its torn frame; it now
requires a problem for that, and truncates the frame for the rest.

**Cost.** One byte for each frame, and one comparison for each 512 bytes of the bodies in the log. No further sync.

**Still open.** Two cases hide an acknowledged write, and each has an expected failure.

| Case | Why it remains | Test |
|---|---|---|
| The header or the decisions rot on all holders. The key gets 404 or its previous value, and status reports a possible loss. | No node knows the key, so only refusing every key would avoid that answer. Marking each such disk as stale, as on a single node, was tried: the three nodes recovered without an operator, and the key was absent again. A new state that stops the cluster until a vouch would end in the same answer. | `TestCorruptKeyInTheLastFrameOfAllHoldersHidesNoWrite` |
| A sector of the frame becomes zeros. | The disk equals one with a torn frame; see the limits above. | `TestZeroedSectorInTheLastFrameDoesNotPassAsTorn` |
