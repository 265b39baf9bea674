# Counterexamples to the recovery design

## The problem

Recovery was redesigned so that it never orders two histories. It only detects that they differ, by a history ID and by
forks, and a resume quorum lets six of seven rebooted nodes serve. The design came with a randomized model of about
160 lines, which lacked history IDs, known losses, the quarantine, the upgrade and purges, and had not run the default of
two unseen rollbacks. A model tester that wrote none of the code tried to break the design while it was being built.

## The method

Adding all that to the model would have taken longer than the builders could wait, and would have tested the tester's reading
of the design. So the rules were attacked by cases, and only two repairs were checked in the model. The
[recovery seeds](simulation.md#recovery-seeds) then drew the same cases against the real code.

## What held

The resume quorum holds for 1 to 7 members. Of k counted members, at least k - cover + 1 hold an acknowledged write, so one
is left after as many unseen rollbacks as the formula subtracts. The same count covers forgotten promises and reserved incarnations.
A purge needs all members, so a rollback to before it is never unseen.

## What did not

| Case | Result as designed | Smallest repair |
|---|---|---|
| Six disks are restored from one discarded history, and the current one is reachable. | They have no conflict among themselves, so they resume. 300 of 300 runs of the model hid acknowledged writes. | A reachable conflict blocks the resume quorum. All 300 then refused. |
| Only one disk knows that six are old, and it goes down. | The six had been forbidden to merge its gossip, so they resume 30 s later. | A member stores that it is old, without merging. |
| All disks are restored unannounced, and a later image returns. | Only the first four members fork, so the image can pass. Discarded writes returned in 21 of 500 seeds. | Each member without a known loss forks if it has learned of a fork. That gave 0 of 500, and no false conflict in 600 other seeds. |
| A refused disk runs while the upgrade finishes, or the history is renewed. | It takes the new ID, and the evidence against it is deleted. | Draw an ID only while all members vote. |
| A recovering disk reaches one coordinator, and no quorum. | It stores writes without the gossip that would identify their history, and is compatible with both sides of a conflict. | A disk without a history takes no writes. Any other merges the gossip of voters. |
| A backup has a pending ID, which a discarded timeline has activated. | One image of that timeline makes all members activate it and clear their forks. | Check the forks before the activation. |
| All disks have joined, and none was reset. | They look like a new cluster, and serve nothing or a mixture. | Joined disks wait for a reset one. |
| Two members draw an ID at once. | Each activates its own, and the cluster is split for good. | One member draws, or the first pending ID wins. |
| The witness conflicts with its disk. | Merged, it keeps an emptied disk refused. Ignored, it hides a restore. | It only marks the disk as old. |
| Nodes of the earlier release relay checkpoints without the new forks. | False conflicts during a rolling upgrade | No such forks before the upgrade has finished |
| An object's bucket record is gone. | An export skips it, so the quarantine would drop it. | The quarantine saves every live record with content. |

The in-process cluster also had no handshake, so the simulation could not have tested a conflict there.

Most of these have one cause. The design argued about each rule on a cluster in a steady state, and the cases put a backup or
a partition into the middle of a step: a pending ID, a disk that has joined but not compared, a loss that is seen but not stored.
That is why the seeds copy disks during recoveries.
