# A power loss that killed a disk on two of seven nodes left acknowledged objects at 500

**Found by** an independent model tester. Two nodes lost power 50 ms after the others, during overwrites, and came back with a new body disk.
5 to 10 of 32 objects got 500 for good, although five intact nodes had their last acknowledged versions.

**Cause.** The unacknowledged overwrite was a damaged record on two nodes, and the others took suspect marks for it. Those were cleared only if at most
one copy was damaged, whatever the size of the cluster. That rule [guards against an old disk](recovery.md) whose rollback nothing shows.

**Fix.** With several damaged copies, the marks now stay if those, the disks known to have lost data, and one more member are a majority. Nothing changes for
up to five members. Dropping the rule altogether failed `TestAcknowledgedWriteWithLostAndDamagedCopiesIsNotReverted`, with an acknowledged write reverted.

**Remainder.** With three such disks of seven, the key still gets 500 until it is written again. That has no safe fix. Compare two runs, in each of
which all nodes lose power right after the overwrite, and three lose its body:

1. The overwrite reached only those three, and failed.
2. It reached a fourth and was acknowledged. That node reboots from a copy of its disk from just before.

No checkpoint follows the write in either, so all seven nodes have the same bytes, and no witness. The previous value is right in the first run, and breaks
P2 in the second, in which one disk was restored. The fault model lets a request fail, but not answer wrongly. The second run is the case of seven members in
`TestAcknowledgedWriteWithLostAndDamagedCopiesIsNotReverted`; it fails when the rule is relaxed for the first run. Only a durable note of each
acknowledgment, on a majority and before the reply, would separate the runs. That doubles the round trips and syncs of a write.

**Test.** `TestFailedWriteOnDeadDisksHidesNoObjectAfterAPowerLoss` in `internal/repair`; its case of three disks needs the operator's [revert](revert-damaged.md).

**Cost.** On seven nodes, an acknowledged write that is damaged on two and rolled back unseen on its other two holders now gives the older version instead of 500.
That takes a fault on every one of its four copies.
It leaves the same disks and witnesses as a write that reached only the two damaged nodes
and failed, after which the other two merely rebooted. There the older version is the last acknowledged one, so no rule on the stored evidence is right for both runs.

**Attempts at the two open cases.** The runs above differ only in the fourth node, so a rule on the stored evidence trades one case for another. All three were built:

| Attempt | Fixes | Breaks |
|---|---|---|
| Clear the marks unless the damaged copies and the known losses are a majority | Three dead disks | One restored disk reverts an acknowledged write on 4, 5 and 7 nodes: `TestAcknowledgedWriteWithLostAndDamagedCopiesIsNotReverted` |
| Keep the marks whenever two copies are damaged | Two rollbacks | The tester's case of two dead disks, which takes fewer faults |
| The durable note: before the reply, each voter advances its checkpoint, and a majority stores those | Two rollbacks, if the write was acknowledged | See below |

The note is incomplete. A quorum read can return a write between its commit and its note, and that write was still reverted in 3 of 3 runs. So the first
attempt stays unsafe beside it, and three dead disks still give 500, unless reads write notes too. The prototype used the existing messages. It raised the median of
sequential 4 KiB PUTs on seven nodes from 4.6 and 5.5 ms to 10.2 and 12.4 ms. A write also failed if one of its voters was cut off after the vote, although a majority
was left. Five tests failed, `TestAvailableReadServesAConditionalWriteWhoseOutcomeItMissed` for that reason. A complete fix is thus a second durable phase for writes and for reads,
in a new peer protocol. That was not built.

## One damaged copy and one unseen rollback

**Found by** an independent model tester. An acknowledged write had one damaged copy, one holder was rolled back unseen across a power loss, and any further holders were wiped.
On 3, 5 and 7 nodes the key returned to its previous version, and nothing reported a loss.

**Cause.** The rule allowed for an unseen rollback only beside *several* damaged copies. That exception dated from the first rule, and kept a failed write whose only copy had rotted from blocking its key on three nodes.

**Fix.** The marks stay whenever the damaged copies, the known losses and one more member are a majority.

| Option | Result |
|---|---|
| Keep the exception on two and three nodes | The wrong answer stays there, after one rotted sector and one restored disk. |
| Always allow for one rollback (chosen) | On two and three nodes, a failed write with a damaged copy blocks its key after a power loss, until the next write. From four nodes on it still clears by itself. |

The two runs on three nodes leave the same disks, so one of them must get the other's answer, and 500 is the one that the fault model allows. Four tests had expected the
failed write to clear on two or three nodes. They now expect that from four nodes on, and the refusal below.
`TestWriteWithOneDamagedCopyAndOneUnseenRollbackIsNotReverted` fails without the fix at every size.

## Two damaged copies and two unseen rollbacks

This case is now a limit of the fault model. `TestWriteThatIsDamagedTwiceAndRolledBackTwiceUnseenEqualsAFailedWrite` runs the acknowledged and the failed write, and finds the same digests and no known loss on all seven members in both.

We looked for a rule that refuses only here. In that test three members never reboot, while in the case of two dead disks all do, so a rule could separate the two tests.
But the same faults followed by a reboot of those three would defeat it, and it would refuse after fewer faults while it answers after more. Allowing for two rollbacks blocks every key that was being overwritten
when a power loss destroyed two disks, which a tester has seen, to cover faults on all four holders within the second before they are copied. So the count stays at one.
If either rollback is seen, the key gets 500: `TestWriteThatIsDamagedTwiceAndRolledBackTwiceIsNotRevertedIfARollbackIsSeen`.
