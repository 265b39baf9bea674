# After a restore with slow clocks, one discarded disk overruled the cluster

**Partly fixed. Found by** a model developer, as the remainder of [the forks](bug-backup-from-before-rollback-discards-writes.md).

**Symptom.** The cluster was returned to a backup while its clocks were a day slow. One node was then restored from the discarded history. All current disks
counted as discarded, and the advised vouch deleted the writes since the restore.

**Cause.** Only the clock made the incarnations of the new history exceed those of the discarded one.

**Fix.** Forks show without a clock that two histories differ: a disk has advanced beyond the start of a fork of its own member, and does not know that fork.
They do not show which history discarded the other, so the majority decides. The handshake refuses such a disk if its numbers are the higher ones, unless it votes
or a cover of the members is in that state. Its numbers then reach no current node. The status names the cause, and the operator erases that disk.
With correct clocks the restored disk has the lower numbers, and waits for `plenum vouch` as before.

| Other option | Result |
|---|---|
| Add a large constant to the incarnation at a loss of a majority | A later return to an older backup would then lose against it, with correct clocks |
| Fork again when the clock steps forward | A step across a reboot looks like downtime |
| Compare with the begun incarnations, not the checkpoints | Built first. After a power loss under corrected clocks, the discarded disk passed, and its forks discarded the current disks |

**Open.** A member that knows neither history accepts both. An empty disk that connects to the discarded one first relays its gossip, and so does a disk of a member that stored no
fork in the restore. Closing that needs the history in every message. If the majority is restored from the discarded history, no fix exists: the disks equal those
of a minority restore with correct clocks.

| Attempt at the open cases | Fixes | Breaks |
|---|---|---|
| Compare the forks of every member with the peer's checkpoints, not only the peer's own | The member that stored no fork, in 10 of 10 runs. Not the empty disk, whose handshakes all precede its first merge (0 of 20) | A restore of all nodes from valid backups of different ages never votes, with correct clocks, if the witness of the oldest survives: `TestHandshakeAcceptsValidBackupsOfDifferentAges` |
| Count a fork from before the last upgrade | Meant for clocks behind the time of the upgrade | [A current disk is refused](bug-current-disk-refused-after-upgrade.md) after a plain upgrade: `TestDiskReplacedDuringUpgradeIsAcceptedWithoutItsEarlierFork` |

Both failures are likelier than the bug, so neither change was kept. Two further cases are fixed: [the advised vouch](bug-advised-vouch-revives-history.md), and
[a disk that was replaced at its upgrade](bug-upgrade-fork-disables-refusal.md). [A restore to a backup from during the upgrade](bug-mid-upgrade-backup-disables-refusal.md) is open too.

**Tests.** `TestDiscardedHistoryStaysDiscardedAfterARestoreWithSlowClocks` in `test/interleaving` was an expected failure. It now runs the handshakes, with and without a power loss.
The same run on real processes passed. The two tests `TestHandshakeAccepts…` check what must not be refused, and
`TestEmptyDiskRelaysNoDiscardedHistoryAfterARestoreWithSlowClocks` is the open case.

**Cost.** If a majority is restored from a discarded history that has forks of its own, and the current nodes reboot too, the two sides stay apart until the operator erases one.
If the refused host is not rebooted, its witness causes one recovery of the others and a false report of possible data loss.
