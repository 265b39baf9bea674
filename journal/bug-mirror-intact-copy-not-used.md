# A start left a frame damaged although its mirror was intact

**Found by** an independent model tester.

**Symptom.** A sector rotted in one of the last two frames after a clean stop, or after a crash in the frame before an intact last one. A single node answered 500 or waited for a vouch,
as for any older frame. Nothing was hidden.

**Cause.** `restoreEnd` restores only the last frame of the replay and later ones.

**Fix.** `repairKnownFrames` runs before the replay. A mirror file may be stale, or from another history of the directory, so its position allows no write. Each mirror file now ends with
the position and history hash before its frame. A frame is rewritten only if the segment has its header and its decisions, or if both of these hold:

1. It leads to the history hash of the index, or to the one in the mirror file of a successor that passes this check.
2. The segment has its header, or its decisions, or differs from it only in zeros that end where a frame is known to end.

The second condition covers an index that comes from the same other history as the mirror files, and a last frame that two histories share. So a frame whose header and decisions are both
overwritten with other bytes stays damaged: it could be from another history.

`restoreEnd` trusted the position alone, and could replace a damaged last frame with one from another history. It now refuses if the history hashes differ, or if the segment has
another intact header there. Two histories that differ only from a lost header on still cannot be told apart, except by the witness.

| What it could break | Test in `internal/store/mirror_repair_test.go` |
|---|---|
| A mirror file of another history overwrites a frame | The tests with `AnotherHistory`, `AnotherHeader` and `TwoHistories` in their names |
| A discarded frame returns | `TestStaleMirrorDoesNotRestoreADiscardedFrame` |
| A power loss interrupts the repair | `TestPowerLossDuringTheRepairFromAMirrorLosesNothing` |
| A failed write blocks a start that used to succeed | `TestStoreStartsAlthoughTheRepairOfAFlushedFrameFails` |
| An upgrade finds mirror files without the trailer | `TestMirrorWithoutATrailerRestoresTheLastFrame` |

**Test.** `TestFlushedLastFrameIsRepairedFromItsMirror` and `TestEitherOfTheLastTwoFramesIsRepairedFromItsMirror` fail without the fix. Removing the hash, the comparison with zeros, the check of the
segment's size or either new check of `restoreEnd` fails at least one test above.

**Cost.** Each commit writes 32 more bytes to its mirror file, in one more call and with no further sync. A start reads the mirror files twice. Programs that do not know the trailer ignore it.

**Changed test.** `TestGapInLogMakesDiskStaleUntilCleared` corrupts the frame before the last, which is now repaired. It corrupts that frame's mirror file too, and keeps its assertions.

## Before a frame without a mirror

**Found by** an independent model tester. About one kill in seven falls between the segment write of a frame and its mirror write. If a bit then flipped in the header of the previous frame,
no history hash named that frame. A single node answered 503, and 404 after a vouch.

**Fix.** When the replay skips exactly one commit, `repairGap` writes the mirrored frame if all of these hold:

1. It continues the replay's history hash, and spans exactly the skipped bytes up to an intact successor in the same segment. So the write touches no intact frame.
   Nor was the frame discarded, since nothing follows a discarded frame in its segment.
2. The segment still has its header, which has the hash of the decisions, or the decisions themselves. So it is not another history's frame of the same length.

**The rest needed a new format.** Under those rules the frame stayed damaged if its header and its decisions were both lost, because another history's mirror file would fit as well,
and if the successor started a new segment, where a stale mirror could restore a discarded frame. From format 4 on, each frame's trailer has the history hash of its predecessor. `repairGap` then accepts a mirror
exactly if it leads to that hash, whatever the segment has there. The two rules above remain for a successor that an earlier release wrote, which is what an upgrade finds after a crash.

| Where the hash could go | Verdict |
|---|---|
| The header | Changes the header's size and every offset in a segment, so each reader would need both layouts. |
| The trailer (chosen) | The decisions' checksum covers it, and earlier frames merely have a shorter trailer. It costs 8 bytes a frame. |

The hash is odd, and is stored big-endian, because the test for a torn frame relies on a last byte that is not zero. A replay does not compare the hash with its own
in the absence of a gap: after a loss of frames the two differ legitimately.

**Tests.** `TestFrameBeforeAnUnmirroredFrameIsRepairedFromItsMirror` fails without the fix, as does `TestLastFrameOfASegmentBeforeAnUnmirroredFrameIsRepairedFromItsMirror`. `TestMirrorOfAnotherHistoryFillsNoGap` fails without
the hash or the second condition. `TestFailedRepairOfAGapLeavesTheDiskStale` covers a failed write.

**Cost.** A start reads the mirror files once more for each gap of one commit.
