# The rest of a frame that an earlier release could not write counted as corrupt

**Found by** an independent model tester. It was a regression of the distinction between torn and corrupt frames.

**How it showed.** Under 4560ac0 a full disk refused a frame, and a shorter one then overwrote its start. After a reboot into the new build, a single node
was stale until `plenum vouch`, and `plenum verify` reported damage.

**Cause.** `isFrameCorrupt` assumed that only zeros follow the last frame. Earlier releases did not erase a refused one.

**Fix.** After a frame without a trailer, which an earlier release wrote, bytes count as a corrupt header only if they have the magic or the next commit number.

**Test.** `TestRestOfAFrameThatAnEarlierReleaseRefusedDoesNotPassAsCorrupt` in `internal/store`.

**Cost.** At the first start after an upgrade, a last header that has lost both fields passes as torn, as it did in those releases.
