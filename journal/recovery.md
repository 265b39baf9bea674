# Recovery

## The problem

A member with an old or empty disk may have acknowledged writes that it no longer has. It must hold all of them
before it votes, while 4,000 writes a second continue, and while its donors may themselves fail.

## Certifying a donor without a snapshot

A pass over a moving replica can miss a key: an overwrite moves it from an unvisited range to a visited one.

- **A snapshot on the donor** solves that, at the price of leases, expiry and pinned index files for a puller that
  may have died. Not built.
- **An ascending pass** (kept). An overwrite only raises a key's version, so a pass from old to new versions meets
  every key, provided that it accepts a range only on a reply requested after all lower ranges were accepted. The
  equal ranges that follow a difference in one reply are therefore compared again.

A recovery first makes one ordinary pass, newest ranges first, so that the ascending passes find little.

The descent might not end: while it repairs fifteen parts of the newest range, the sixteenth grows. The first rule
listed the open-ended range when it was no smaller than at the previous look. That could list millions of keys if
the store split unevenly, and it ignored that a fast clock puts the growing range in the middle of the version
space. Now any differing range that is as large as its parent was is listed instead of split.

Every reply must show the donor in the state and incarnation in which it recorded the puller's incarnation.

## Flaws found in the first design

**Damage must be listed before the pass, not after it.** A suspect mark is in no digest. If the donor resolves it
during the pass, the record lands below the cursor and is off the list by the end. A revert does the same, and the
donor's new incarnation does not reveal it, because that begins before the revert and may begin before the pass.
A key that is not on the list at the start is either in the pass, or is seen damaged when it is fetched.

**One above the highest known incarnation is not enough.** A voting member raises its incarnation to revert a
damaged write, and acknowledges writes under it before any peer has recorded it. If it then loses its disk, it
takes the same number again, and its old acknowledgments count. Now a voter adds one only after N - M + 1 peers
have recorded its current incarnation, and a recovering member adds two. Random incarnations would also be unique,
but every reply carries fifteen of them.

**A peer that answers late may know the same number from an earlier life.** Gossip makes that indistinguishable
from knowing the current one. A member begins an incarnation once a majority is reachable, because its client writes
need one, and another whenever one more peer answers. That is at most N - 1 commits.

**A newer version on a voter must not save a record from the drop pass.** It may be a tombstone that is purged
before the member pulls it, under the epoch that the member has just adopted. Among the voters' records, only the exact
version saves it.

**Staleness needs an order of reads.** A donor's epoch rises with each confirmation. Compared with a minimum that
was read later, a healthy donor looks stale, and a stale donor counts as empty. The minimum is read first.

**An empty disk is stale too**, once any tombstone has been purged. Two empty disks of three would wait forever for
two voters. The drop pass needs N - M + 1 voters only if it finds a record to drop.

## Stale disks

A stale disk with more than 10,000 records pulls first, so that the drop pass does not ask about overwritten keys.
In the test, 3,000 overwrites and 10 deletes lead to fewer than 100 queried keys. A smaller disk drops first.

Purges that were in their grace period when a member failed still arrive, and make it stale a second time. That
costs one more comparison of equal trees.

## Vouch

After a power loss with one member dead, no one can certify all others. `plenum vouch` sends the reachable members
the list of their incarnations, and each then treats that list as the whole cluster. It still certifies the others
on it, so it votes with the union of their disks. Binding the assertion to incarnations makes it lapse at a restart,
so a delayed copy does nothing. A stale disk counts as empty, and not toward the required majority.

Simply voting on the operator's word was rejected: it needs one command for each node, and skips the check for
stale disks.

## Damage

A survey of 512 keys goes to all peers, and each key is fetched from a peer with the same or a newer version. A
revert takes a second survey under a new incarnation. Clearing a suspect mark needs no new incarnation, because the
member has never acknowledged that write under its current one.

## Telling a lost write from a failed one

A failed write whose only copy rots leaves a mark on every member after a power loss, so no cover is countable. The
first rule cleared a mark once all members had been read and fewer than a majority held the write damaged. Review
showed that this also matches an acknowledged write of which one copy was wiped and the others rotted: at every
cluster size the key fell back to its previous version, where it should give 500.

| Option | Result |
|---|---|
| Never clear without a cover of countable voters | The failed write blocks its key until the next PUT |
| Count every marked member as a possible holder | The same, since all are marked |
| Distrust marks that came from a cover of voters | After a power loss the later members get theirs that way too |
| Count the marks of disks that are *known* to have lost data (kept) | Covers empty and stale disks, and those that disagree with their witness |
| Clear only if at most one copy is damaged (kept) | Covers an old disk restored across a reboot, from four members on |

The store remembers a known loss until it votes again, and copies that flag into each mark. Both are new flag bits,
so existing directories stay readable. `plenum vouch` uses the same flag: it needs a cover of disks without it. The
disk epoch alone was not enough, because an empty disk takes its peers' minimum as soon as it learns of a purge.

Two more wrong answers came from the same review. A listing on a majority that knew an acknowledged key only from a
mark left it out; it is now refused until the other members answer. And an index rebuild that found no record at all
skipped the drop pass, so a single node voted with an empty store; it now needs a voter like any other rebuild.

## When a majority of the disks is old

A drop pass trusted any cover of voters, and the all-members rule counted a stale disk as empty. Together they destroyed
data: with a write on four of seven nodes, one wiped and three rebuilt, the wiped node recovered from the three that
had missed the write, and was then the fourth voter on whose evidence the last copies were dropped. Without the wiped
node the same rules never ended, and `vouch` was refused.

A stale disk now counts as empty only if the intact disks are a cover. Otherwise everyone waits for its drop pass, which
sorts each record that the current disks lack:

| Record | Verdict | Why |
|---|---|---|
| Newer than the peers' clock floor | Keep | No purged tombstone is that new |
| A current disk has an older version | Keep | A purge would have removed that too |
| A tombstone | Keep | It revives nothing |
| A peer has an intact newer version | Drop | It is overwritten |
| Anything else | Wait for `vouch` | Deleted and purged, or a last copy |

The last row cannot be decided from what is stored: a purge needs every member to hold the tombstone, not every older
record. The options for it were:

| Option | Result |
|---|---|
| Keep | Deleted objects return |
| Drop | May destroy an acknowledged write |
| Move to a quarantine directory and resume | Answers 404 for a possible last copy without anyone's consent, and copies all that was deleted since the backup. Not built |
| Remember the hashes of purged keys | Exact, but 800 MB a day at 100 million deletes. Not built |
| Remember, for each peer, the epoch of the last complete pass | Decides most cases, but ordinary passes would have to be ascending. Not built |
| Wait for `vouch` (kept) | It already asserts that the current disks hold every acknowledged write |

The member that votes first in such a recovery stores the time and the members in the gossip, before it votes. An
acknowledgment is a second, rising time, so that it survives any order of merges. A new cluster must not report a loss,
although its first voter sees only empty disks: an empty disk counts as lost only if someone knows its member to have voted.

## Checkpoints

Four documented limits had one cause: after a reboot nothing showed that a disk was an old copy. But its peers had seen
it in a later state. A voter now raises a durable *checkpoint* within a second of each change to its records, and its
peers store the highest that they have seen. That is two or three small commits a second under load, which join the
writes' groups, and none in an idle cluster.

| Limit | Now |
|---|---|
| `vouch` for an old disk | Refused |
| One rotted copy plus rollbacks reverts a write | The old disks count as lost, so the key gets 500 |
| A corrupt last frame passes as torn | The checkpoint's frame follows it, so it is damage |
| A restored memory snapshot votes | A peer supersedes its incarnation in the handshake |

The first version found a memory snapshot only in the status poll, which left it a second of voting. The handshake reads
the known checkpoint before TLS and sends its own after it. With the obvious order, a slow connection attempt makes a busy
node look old.

Replaying a last frame with a corrupt body as damage was rejected. Torn frames are normal after a power loss, and two
of them would leave the key with 500 instead of its previous value. So was the commit number as the checkpoint: it also
rises during recovery, and with the mark in an idle cluster.

## Promises

An old disk can hold a vote that its member forgot before making a promise. The plan was to raise the member's minimum
epoch at the end of each recovery. That would make every earlier backup stale, and so unusable as a donor even if nothing
was purged. The checkpoint takes the incarnation instead, and the donors store it before the member votes. A revert does
the same, because it forgets a vote too.

An old disk then keeps only the votes that a cover of the voters shares, found by comparing range digests. It lets the
intact disks vote first: otherwise all of its records would become tentative after a power loss. If a majority has lost
data there is no such cover, the loss is reported, and the votes stay.

The first script for a promise from before a wipe passed without its rule. A prepare above a member's mark is deferred
and sent again, which replaced the old reply, so the script now raises the marks first.

## Fences

Two delayed writes passed a purge. A revert to an absent key removed a record without the fences of the purge that had
made it absent; a survey now reads each peer's fences after its entries, and merges them. And a recovering member used
incarnations for client writes that no peer had recorded, so its next disk could take a lower one; it now tells a majority
first and begins the incarnation afterwards.

## A missed purge

The takeover delay grew with a member's distance from the writer, and a second batch waited for it again. The distance
now counts up to two, and a takeover includes all overdue batches. In `TestMissedPurgesConvergeInAnyClusterSize`, in
virtual time, seven members took 286 s and fifteen 606 s before; both take 55 s now.

## Known limits

- A rollback is invisible if it loses only what no reachable peer has seen a checkpoint for: about three status
  intervals, or the time since the member was cut off. Closing that needs a second round and sync for each write.
- For the same reason a frame that is synced in the last second before a power loss, and then loses a whole sector, [passes as torn](bug-last-frame-rots-across-power-loss.md).
- If every disk is restored or emptied across a reboot, nothing is left that knows of the later state.
- With no complete disk, a delete whose commits were in the damaged part of every log is lost, and `vouch` serves the object.
- A failed write that rots on two members just before a power loss gives 500 until the key is written again. It cannot be
  told from an acknowledged write whose other copies were rolled back within the first limit.

## Measurements

Seven real processes on a shared 32-vCPU VM at a load average of about 100, one run: `plenum dev` was ready 0.92 s
after its start. Under 4,000 requests/s with deletes, a node that was killed and emptied voted 2.5 s after its start
with 63,751 objects of 4 KiB. No request to the other nodes failed, and all digests were equal afterwards.

## Planted bugs

Each safeguard was removed in turn, and the tests of `internal/repair` or `test/interleaving` were run.

| Removed | A test that fails |
|---|---|
| Comparing equal ranges again | `TestCertificationFollowsOverwrites` |
| Listing a range that grows | `TestRecoveryEndsWhenWritesOutpaceTheDescent` |
| The check of each reply's header | `TestDonorThatLosesItsDiskDuringThePassIsNotCertified` |
| Discarding superseded certificates | `TestSupersededCertificateIsEarnedAgain` |
| One of the N - M + 1 donors | `TestMemberVotesOnlyWithEveryMajorityWrite` |
| The damage list | `TestDonorMarkThatIsResolvedDuringThePassIsNotMissed` |
| Marks for damage that a fetch finds | `TestDamageOnDonorBecomesSuspectMark` |
| Merging the fences after the pass; the exact version in the drop pass | `TestPurgeDuringRecoveryDoesNotRestoreRecord` |
| The drop | `TestStaleDiskDropsDeletedRecordsAndKeepsTheRest` |
| The voter count of the drop pass | `TestStaleDiskDropsNothingWithoutEnoughVoters` |
| One of the N - M + 1 voters for a revert | `TestDamagedWriteIsKeptWhileItMayBeAcknowledged` |
| The new incarnation for a revert; recording it | `TestDamagedMinorityWriteIsRevertedUnderNewIncarnation` |
| The count of damaged copies under a mark | `TestNothingIsRevertedIfEveryCopyIsDamaged` |
| Merging the donors' marks | `TestPromiseSurvivesDiskLoss` |
| Storing as tentative during recovery | `TestRecordCopiedDuringRecoveryIsNoVote` |
| The proof of old votes; announcing the checkpoint after a recovery, or before a revert | `TestVoteOnOldCopyOfDiskIsVoid` |
| Voiding superseded promises | `TestPromiseFromBeforeWipeIsNotCounted` |
| The fences of a survey | `TestRevertAfterMissedPurgeRefusesDelayedWrite` |
| Reserving the incarnation | `TestWriteFromUnrecordedIncarnationIsFenced` |
| Waiting for stale disks | `TestWipedNodeDoesNotOutvoteStaleDisks` |
| Keeping records above the clock floor | `TestLastCopiesOnRebuiltDisksSurvive` |
| Advancing the checkpoint | `TestVouchIsRefusedForDiskThatPeersKnowToBeOld` |

The second row and both bugs in the row on fences survived the first set of tests, and got new ones.
