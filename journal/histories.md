# Histories and forks instead of ordered timelines

## The problem

At 993034b a restore of the cluster left two timelines, and recovery tried to decide by itself which one had discarded the other. It
took incarnations from the wall clock, kept eight forks per member, and had ten rows of evidence in the architecture page. Five rows
of lost data in the README came from that: slow clocks, an empty disk that relayed either timeline, releases that recorded no restore,
a vouch that deleted last copies, and a lost majority that resumed with only a report. The `bug-*.md` entries on forks and upgrades
show the pattern: each fix exposed the next case, because the order is not in the data. Two images of one ancestor are symmetric.

## Options

The numbers are from a randomized model with seven members, partitions, interrupted recoveries, wipes and raw images. It had no
purges or promises.

| Option | Result |
|---|---|
| Keep ordering by clocks, and patch the five rows | Rejected. With a slow clock at the restore, no rule can order the timelines. |
| Only a history ID, drawn by an operator's reset | Later images brought discarded writes back in 47 of 100 seeds after a restore of all disks from images, which looks like a power loss. |
| IDs and forks that are final at once | A wipe after an interrupted recovery caused false conflicts in 69 of 300 directed runs. |
| IDs and forks with a pending step | No false conflict, and no violation in 500 seeds each of wipes and single images. After a restore of all disks, an image that had not seen a forking member's next checkpoint still passed in 16 to 21 of 500 seeds. |
| The same, and the late members fork too (chosen) | 0 of 500. |
| A seal at a clean stop, so that any majority can resume | Rejected. An image of a stopped virtual machine carries the seal. |

The model advanced a checkpoint with each write, and a node does so only once a second. Two images from within one such interval would
have had the same checkpoint. Raising it in every commit would log the member state with every frame. Instead its counter is now a commit
number, and the first commit without a vote closes it at the last one with a vote. That costs one commit per reboot.
`TestCopyFromRightAfterARestoredBackupIsRefused` needs both this and the late fork. What remains is the image of a member whose disk
was emptied in the restore, if that image saw no later checkpoint of any other member. It equals a disk that alone stored a failed write.

## What the first design missed

A second model looked for counterexamples before the code existed, and reading the code gave more. Each has a test.

- **Two proposers.** "Any member can draw the new ID" splits the cluster if two do. One slot for the pending ID strands the first proposer's
  followers, and reusing a pending ID gives two timelines the same one. Each member has its own slot, and activates only the latest proposal.
  I then missed that one member can propose twice at once, by itself and for an operator. One of four runs of the suite found that, and a lock ended it.
- **A pending ID is a bridge.** An image taken during a change could follow that ID months after a restore. A final fork cancels it.
- **A pending fork is a shield.** A disk that knew a later checkpoint, and copied the fork while it was pending, never conflicted. It does not copy it.
- **Not merging forgets.** A node that may not merge gossip also forgot that a peer had shown its disk to be old. It stores that one fact.
- **Gossip is not the only relay.** Every reply header has the incarnations, and an empty disk passed those of a discarded timeline on to
  all voters. At first a process ignored them until it had merged gossip. That failed once in about a dozen runs of its test: an empty disk that had just
  adopted the current history still had its link to the other one, until its next poll. A node now ignores them until it votes, and by then has excluded that peer.
- **A refused connection hides the evidence,** and does not end one that was open before the conflict arose. Conflicting nodes stay connected,
  and the transport refuses each request but that for the status.
- **Joining disks look new.** All of them would have formed an empty cluster, so a joining disk needs a current one to compare with.
- **A restore by formats 1 and 2 leaves no trace,** and the members keep history 0 until the last one is upgraded. A random upgrade ID
  per member covers that time, in place of the former upgrade recovery.

One lead from reading was real. Format 3 stored the fork of an upgrade one commit before the checkpoint after it. A node that was killed in between, and
then voted under this release, would have raised its checkpoint into its own fork and counted as discarded. The migration completes that step.

The first version treated a member that returns after a mistaken vouch like a disk from a discarded history. The others kept serving revived objects, and
status advised the only current disk to join them. I had ported those tests to that behavior, and the review of the ports found the weaker check. The two cases do differ:
such a member was absent at the fork, and has not merged it since. A fork therefore names the absent members and the disks on which it relied. Stopping at
every such conflict would end the service after a rollback that the resume quorum is built to tolerate, so the voters stop only if the unexposed disks are no cover.

My first rule for a disk that fits both sides excluded the recovering peers first. One discarded voter then also cut off a rebooted
current member. It now excludes the peers that conflict with the most voters.

## Two windows before the first poll

Both were found by reading, and both were real.

**A voter from before a fork counted both sides.** Its handshakes compared each peer only with itself, and the comparison of peers waited for the monitor. With its polls held, a read through it
counted two vouched members and the member that they had left out, and wrote that one's hidden write back to them. The handshake now also compares a peer with the last handshakes of the others. If they conflict,
the later one is suspended until the monitor has excluded its opponents, or for 5 s. Refusing that connection was simpler, but would have blocked the polls too, so the first side would always win, even a single discarded node.
Merging gossip in the handshake has the same defect. (`TestVoterFromBeforeAForkCountsOnlyOneSide`)

**An empty disk took writes before it had a history.** If the cluster then returned to a backup, and no one ran `history join` on that seemingly empty node, it passed the discarded write to all others.
It now refuses writes until it has merged gossip, about 1 s after it reaches a quorum. Its votes never counted, and its catch-up copies those writes. (`TestDiskWithoutAHistoryRelaysNoDiscardedWrite`)

## What it costs

- A mistaken vouch is no longer overruled by the returning member. Service stops until the operator chooses a side, and imports the other one's writes from the quarantine.
- A node with a discarded disk answers 503, where it used to serve through its peers.
- Every image from before an upgrade, an accepted loss or the renewal after 128 forks needs `plenum history join`. That keeps the shared records, so it copies no more than a catch-up.

## The rollback that no one saw

A and C acknowledge a write while B is down. A returns to a snapshot while C is cut off. A and B then hold exactly the bytes of a run in
which the write was never sent and C was cut off. That run must be served, or one dead node would stop the cluster, so no store can tell the two apart
from the inside. The row moved into the fault model. Its test requires that a restored disk does not serve without a vouch, and that the write is back after C is.

The hypervisor's generation ID would be outside evidence. On a Linux 7.3 guest with that device bound, sysfs has no attribute for it: the driver gives
the value only to the random number generator. A uevent for its change existed in one release and was reverted. The `vmclock` device can have such a counter,
but this guest had none, so it could not be tested. The witness would not be the place anyway, because a resumed process never reads it again. `plenum recover` stays the remedy.
