# An interrupted start forgot that it had discarded an unreadable commit

**Found by** a model developer, from reading, and reproduced in a test of the store.

**How it showed.** After a reboot, a member got `EIO` for a body of its last frame, and its start then failed or was killed. The next start lacked that
commit, which may have been acknowledged, and counted the disk as intact.

**Cause.** The start erased the frame's header at once, but committed the rollback only at its end.

**Fix.** After a device error the header is overwritten with `ff` bytes instead of zeros. That is a [corrupt last frame](bug-last-frame-rots-across-power-loss.md)
for every start until another commit follows, and the next commit is that of the rollback.

**Test.** `TestUnreadableLastFrameIsRememberedAfterAnInterruptedStart` in `internal/store`.

**Cost.** None.
