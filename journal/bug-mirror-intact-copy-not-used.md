# A start leaves a frame damaged although its mirror is intact

**Found by** an independent model tester. **Open.**

**Symptom.** A sector rots in one of the last two frames after a clean stop, or after a crash in the frame before an intact last one. A single node answers 500 or waits for a vouch,
as for any older frame. Nothing is hidden.

**Cause.** `restoreEnd` restores only the last frame of the replay and later ones.

**Why it is open.** No fix was built, for lack of time to test it. A mirror may be stale, or from another history of the directory, so its position alone must not allow an overwrite.
A fix can run before the replay, and accept a frame whose checksum extends `PreviousHistory` to the index's `History`, or one that directly precedes an intact mirrored frame in its segment.

**Test.** `TestFlushedLastFrameIsRepairedFromItsMirror` is expected to fail.
