# One reboot beside three dead nodes stops the cluster

**Found by** an independent model tester, on real processes. **No store can fix it; it is in the fault model.**

**Symptom.** With three of seven nodes dead, a fourth reboots. No request succeeds until `plenum vouch`.

**Cause.** A rebooted node cannot prove that its disk is current, and three voters are no cover.

**Why there is no safe way.** Let X be the rebooted node, S the three running ones, and D the three dead ones. Compare:

1. D is dead. X stops, and reboots with its current disk.
2. D is only cut off from X and S. X stops, and its disk is copied. The partition changes, so that X reaches D and not S. X starts
   with its witness, and acknowledges a write with D. Then D dies, and X reboots from the copy and reaches S.

X and S have the same disks, memory and messages in both runs. If they serve in the first, they answer 404 in the second,
in which only one disk has lost data. That breaks P2 and P7.

| Option | Result |
|---|---|
| A marker of a clean shutdown, or the witness, on the disk | Every backup of a stopped node has it too |
| Compare X's checkpoint with the one that S knows | They are equal in both runs |
| At a clean shutdown, name S on the disk, and never vote again before a member of S has recorded that | Excludes the second run by refusing its healthy majority, so it moves the outage to a restart. A vouch that ends that outage opens the hole again. It does nothing for a crash or a power loss. Not built |
| While D is unreachable, let X and S agree that every write needs a member of S | The same: if S then dies as D returns, four healthy nodes must refuse all writes |
| A counter outside the disk that survives a reboot and no restore, such as a TPM's | Safe on hardware that has one. A virtual machine's snapshot includes it. Not built |

The [resume quorum](resume-quorum.md) does not change this: three voters and one rebooted node tolerate no unseen rollback. With
`cluster.max_unseen_rollbacks = 0` they resume. The safe remedy is to remove dead members from the cluster, which Plenum cannot do yet.

**Test.** `TestRebootBesideThreeDeadNodesCannotBeToldFromARollback` runs both cases. With the default, both refuse and lose nothing. With 0, both return the
same value, which is wrong in the second.
