# The rolling-restart loop ended although full disks forbade the next restart

**Found by** an independent model tester. With three of seven disks full, status said "Do not restart a node that has free space", but the manual's loop ended. A PUT during the next restart got 507.

**Cause.** The loop matched only "Do not restart a voting node", and accepts `disk_full`.

**Fix.** It waits on every "Do not restart". It still ends if so many disks are full that uploads fail already, since adding disks needs restarts.

**Test.** Two new cases of `TestRollingRestartLoopEndsOnlyIfAnotherNodeMayStop` fail without the fix. A third checks that two full disks do not stop the loop.

**Cost.** An operator who adds disks to the full nodes must interrupt the loop in that state. The manual says so.
