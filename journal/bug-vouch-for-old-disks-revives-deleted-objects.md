# A returning current disk accepted a vouch for old disks

**Found by** an independent model tester, on real processes.

**Symptom.** After a power loss, an operator vouched for two of three nodes that had started from snapshots. When the third
returned with a current disk, it copied 20 deleted objects, and the status said "Healthy" and "Safe".

**Cause.** The end of a recovery raises the disk epoch and the checkpoint above all that an absent member knows. Its evidence
then had nothing left to be compared with.

**Fix.** The [fork](bug-backup-from-before-rollback-discards-writes.md) of a vouched recovery keeps the earlier epoch and
checkpoint, and names the absent members.

- An absent member that has seen a later checkpoint reports a possible data loss, in the commit in which it stores the fork.
- If its fences show that the disk predated a purge, every disk that knew the fork before those fences is stale. That
  includes members that only copied from the vouched ones. The cluster is then in the state in which it would have been had
  the current node started first: it serves no record in doubt, and asks for `plenum vouch` before it drops them.
- The fork's mark separates the writes since the vouch from older ones. They are kept whatever the clocks said.

On real processes the first rule at first did nothing. A node's first status call is encoded before the connection has its
version, so the reply had the new checkpoints without the forks. That call is now repeated
(`TestFirstStatusOfAConnectionHasAllFields`).

**Not done.** Dropping the records in doubt on the strength of the first vouch. That asserted that no disk was restored; it
was no consent to discard what may be last copies. The tester's script expects all nodes to vote without a second vouch,
and so now times out. With that step added, all 20 objects get 404.

**Remainder.** See [reads after the vouch](bug-read-after-mistaken-vouch-revives-deleted-objects.md).

**Tests.** `TestCurrentDiskOverrulesVouchForStaleDisks` and `TestReturningMemberReportsLossOnlyAfterVouchForOldDisks` in
`test/interleaving`.

**Cost.** After a vouch for stale disks, the return of a current one stops the service until all members run and an
operator vouches again.
