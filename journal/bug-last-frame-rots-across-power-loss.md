# A last log frame that rots across a power loss

**Found by** an independent model tester, by reading [recovery.md](recovery.md#known-limits), and then reproduced on real
processes. **Open.**

**Runs.** A PUT of 3,000 bytes was acknowledged, and all nodes were killed at once and lost their witnesses. One byte of the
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

**Cause.** A last frame with a bad checksum is, byte for byte, what a power loss during its write leaves. And a failed write
with two rotted copies is what remains of an acknowledged one whose third holder was rolled back unseen.

| Option | Result |
|---|---|
| Take a bad last frame for damage | All nodes write a frame at the same time, so an ordinary power loss can tear it on several. The key's acknowledged previous value would then get 500 |
| Sync a second frame before the acknowledgment | Closes the first case, with two syncs in sequence for every small write. Not built |
| Revert a write with two rotted copies | Turns a 500 into an old value for an acknowledged write |

**Test.** `TestLastFrameThatRotsAcrossAPowerLossHidesNoWrite` in `test/interleaving` is the expected failure.
