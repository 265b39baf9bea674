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

**Limits.** A disk that truncates the frame, or resets a sector of it to zeros and loses its [mirror](#mirror-files) too, has, byte for byte, a state from before the sync. That is a
[rollback that no peer has seen](bug-unseen-rollback-loses-objects.md). A failed write with two rotted copies still gets 500, since it is what
remains of an acknowledged one after such a rollback. A file system that exposes old blocks after a crash, as ext4 may with `data=writeback`, makes a torn
frame count as corrupt.

**Tests.** `TestLastFrameThatRotsAcrossAPowerLossHidesNoWrite` in `test/interleaving`, and `internal/store/last_frame_test.go`, which changes each byte of the
header and the decisions, and loses each subset of the sectors. `TestVerifyReportsTornCommitAndUnfinishedRecovery` used a flipped bit as its torn frame; it now
requires a problem for that, and truncates the frame for the rest.

**Cost.** One byte for each frame, and one comparison for each 512 bytes of the bodies in the log. No further sync.

## Mirror files

That left two cases: a sector of zeros, which passed as torn without any report, and rot in the header or the decisions, after which no node knew the key.

**Fix.** `commitlog/mirror.go`. Each frame also goes to one of two files, whose sync runs beside that of the segment. A start rewrites the end of the log from them. If a mirrored frame
lies beyond other lost frames, as when one sector held several, its commit number leaves a gap, and the disk is stale. The log's format is unchanged, and a directory without these files opens as before.

| What it could break | Guard |
|---|---|
| A frame that was refused for lack of space returns | The copy is written only after the segment has taken the frame. |
| A newer mirror file extends an older copy of the log | A missing or truncated segment is never written. |
| A torn copy destroys that of the previous, acknowledged frame | The two files alternate. |
| The copies use up the spare space | None is written while spare files are missing. Only deletes and small records are accepted then. |

**Runs** with three real processes, killed after a PUT of 3,000 bytes and without their witnesses. Each holder got the same damage.

| Damage | Before | After |
|---|---|---|
| Zeros in a sector of the body, or in that of the decisions | 404, `Healthy` | 200 |
| A flipped bit in the key | 404, `Possible data loss` | 200 |

**Tests.** `internal/store/mirror_test.go`, and `TestCorruptKeyInTheLastFrameOfAllHoldersHidesNoWrite` in `test/interleaving`. The earlier tests of torn and corrupt frames now remove or corrupt the
mirror files too, and expect what they did. Two tests that count syncs count those of the segment.

**Cost.** The log's bytes are written twice, and each commit has a second, concurrent sync. These are medians of four alternating runs of `BenchmarkApply` on ext4, on a 32-core EPYC VM.
The ranges overlap. A disk that cannot overlap two syncs will lose more.

| µs for each apply | 1 writer | 64 writers |
|---|--:|--:|
| 4 KiB | 509 to 590 | 29.7 to 31.3 |
| 256 KiB | 1,140 to 1,138 | 156 to 162 |

An independent model tester measured 33 to 48% more latency for PUTs of 16 KB on an emulated disk whose syncs take 4 ms.

## Still open

A frame before the [last two](bug-mirror-intact-copy-not-used.md) has no mirror, and the index may not have flushed it yet. If its header or decisions rot on all holders, and all of them crash, the key gets 404 or its
previous value, and status reports a possible loss. `TestCorruptKeyInAnUnflushedFrameOfAllHoldersHidesNoWrite` is expected to fail.

No fix can remove that case. Once every copy of the key is damaged, the disks are the same whichever key was written. A read of any key may then be wrong, so only refusing
all keys for good is never wrong. Marking each such disk as stale was tried: the three nodes recovered without an operator, and the key was absent again. A state that stops the cluster until a vouch
would end in the same answer. A second copy of the decisions in every frame would only raise the number of faults that it takes, and was not built.
