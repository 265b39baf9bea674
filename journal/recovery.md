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
from knowing the current one. A member begins an incarnation at the first reply, because its client writes need
one, and another whenever one more peer answers. That is at most N - 1 commits.

**A newer version on a voter must not save a record from the drop pass.** It may be a tombstone that is purged
before the member pulls it, under the epoch that the member has just adopted. Only the exact version saves it.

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

## Known limits

- With three members or fewer, an acknowledged write that rots on one disk while the other is rolled back across a
  reboot cannot be told from a failed write. The key falls back to its previous version.
- A failed write that rots on two members just before a power loss gives 500 until the key is written again.
- If fewer than N - M + 1 disks are current, a stale disk with a record that they lack waits for the operator to
  export and empty it. That includes a single-node cluster whose index was rebuilt.

## Measurements

Seven real processes on a shared 32-vCPU VM at a load average of about 100, one run: `plenum dev` was ready 0.92 s
after its start. Under 4,000 requests/s with deletes, a node that was killed and emptied voted 2.5 s after its start
with 63,751 objects of 4 KiB. No request to the other nodes failed, and all digests were equal afterwards.

## Planted bugs

Each safeguard was removed in turn, and the package's tests were run.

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

The second row and both bugs in the row on fences survived the first set of tests, and got new ones.
