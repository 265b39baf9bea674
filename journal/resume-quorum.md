# Resuming after a power cut without all members

## The problem

A rebooted node cannot prove that its disk is current, so it voted only after certifying a cover of voters or all members. That had two costs.

- One machine that stayed off after a power cut stopped the cluster until an operator ran `plenum vouch`.
- Every node had to certify a member that had been down for a while before the cut. A model tester measured an outage of 24 s at 2.5 million
  keys on seven cores, against 2 s without such a member, and extrapolated 27 minutes for 180 million.

## Who may resume

An acknowledged write is on M of N disks, so k members include at least k - (N - M) holders. If at most r of them have old disks that no one
recognizes, one still holds the write when k - r is a cover. This is the restart-rollback quorum of Dinis et al. (NDSS 2023). A member that still votes
has its witness, so only rebooted ones count toward r.

| Option | Rebooted nodes of seven | Result |
|---|--:|---|
| r = 3, the earlier rule | 7 | One dead machine needs an operator, whose vouch then trusts all disks. |
| **r = 2** | 6 | Chosen. `TestRecoveringNodesDoNotCertifyEachOther`, which rolls back two disks, passes unchanged. |
| r = 1 | 5 | A prototype resumed five and six nodes. That test fails with it: two virtual machines on one restored host are one mistake. |
| r = 0 | 4 | It trusts every disk, as most replicated stores do. It is a setting. |
| A seal that a clean stop writes | 4 | An image of a stopped virtual machine carries the seal, and a power cut writes none. |

With the default, clusters of up to five still need all rebooted members. That is the price of the same tolerance at every size.

**Our first formula was not enough.** A model tester showed that six images of a discarded history agree with each other and satisfy it, although the
current seventh node is reachable and contradicts them. So any conflict that the process has seen blocks the rule. A member that is skipped for
being slow still contributes its gossip, which may expose the others as old. The rule is off until an upgrade has finished, because only then can a fork record the resumption.

All members are safer than six, so the quorum waits 30 s for an absent member and 5 s for a slow one. Both times run from when the quorum
is present, and start again when another member appears. Counted from a node's own start, they would have run out while the hosts were still booting.

## The lagging member

The missed writes are cheap to certify: they are one range that the donor lacks. The cost comes from missed deletes and overwrites of *old* objects.
The lagging member still has those records, in every range of old versions, so no digest is equal. The pass split each range down to 128 keys,
with sequential round trips at each level, and the donor's scheduler paced it as if clients were being served.

The resume quorum alone would hide that only for one lagging member of at least six. So the pass became faster too:

| Change | Effect |
|---|---|
| Where most parts of a split have at least one surplus record in 1,024, list them whole. | With 40,000 old records of which 2% were deleted, 1,056 calls became fewer than 80. |
| The donor's scans, the local scans and the lookups overlap. A member that does not vote does not pace its scans. | With the row above, and still certifying all seven: 23.0 s became 8.9 s with one lagging member, and 18.5 s became 11.9 s with two. That was one run each, with 6.1 million writes and a load average of 85 on 32 vCPUs. These two were not timed apart. |
| A sync that fetches nothing for a second continues in the background, and the next one begins. | The other five are certified while the slow one runs, whatever made it slow. |
| A member with 10,000 fewer records than a majority copies nothing until the others vote, for at most a minute. | It was a moving target, took CPU time from its own certification, and had to store each record as tentative for lack of voters. |

The overlap is safe because a certifying pass needs only that the *donor* reads its ranges in ascending order. When the puller looks at them does not matter.

Options that we rejected without building them:

- **Scan several ranges of the donor at once.** An overwrite could move a key from a range that is yet to be read into one that has been. It would need the donor's records to be frozen.
- **Order the donors by their checkpoints.** The gossip of the first 100 ms erases the difference. Record counts survive, and are used for the order. They miss a backlog of only overwrites, which is why the syncs overlap too.
- **Let the lagging member pull the tombstones first.** That leaves the overwritten records, which it finds only by reading all missed writes.

The [figures](../docs/performance.md#after-a-power-cut) are from `scripts/bench/power_cut.sh`. With one lagging member of seven, the outage is the 5 s
timeout at any size. With two, or in a smaller cluster, it still grew with the keys on the lagging member, at about a million keys a second in that run.

Shorter messages, or a parallel scan that is repeated if the donor has changed, would gain a factor of about three, because the lagging member must still read its version index once for each peer.

## Covered positions

The growth ends only if a node remembers how far it has verified each peer. That needs an index in commit order, and the log is one. After each complete pass, a voter stores the peer's
log position from before that pass. After a power cut it asks for the changes since, and fetches those that it lacks.

- **An ordinary pass suffices.** We had assumed that this needs certifying passes in normal operation. But a key escapes an ordinary pass only by an overwrite, and that is a change after the position.
- **The puller stores the position,** in its own log and so behind the records that it has pulled. An old copy of its disk then has an old position, which is still true. On the donor it would have outlived a rollback of the puller.
- **The position has the log's hash,** and not the checkpoint that we had planned. A restored disk reaches the same commit numbers again. The hash also shows a deleted segment or an unreadable frame, so the listing needs no rule about compaction.
  Any such failure falls back to the pass, as do more changes than an eighth of the donor's records.
- **Damage is not covered.** A lost body disk changes no record, so a pass that has skipped a damaged record stores nothing, and a donor with damage gets the pass.
- **Saving is a commit,** which moves the saver's own position. A node therefore saves only if the peer's digest has changed, or idle nodes would write forever.

With 6.1 million writes and two lagging members of seven on ten vCPUs, service resumed after 2.4 s instead of 8.6 s, in one run each.

A member that was in the middle of its catch-up at the power cut still gets the pass, since no one verifies it meanwhile and its log has all that it has copied.
