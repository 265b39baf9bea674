# The advised vouch ended the refusal of a discarded disk

**Found by** a model developer, in a review of [changed tests](changed-tests.md).

**How it showed.** The cluster was restored with slow clocks. At a later power loss, one node was restored from the discarded history, in which only its peers had rebooted. They refused it, and advised a vouch.
In process, the discarded object then returned in 19 of 25 runs. On three real processes, every disk became stale and GETs got 503.

**Cause.** The handshake refused the disk only while it knew higher incarnations than the current disks. The vouch gave those new ones from the corrected clocks, so the next handshake passed.
The forks of the vouch reach from the slow incarnations to the new ones, and so skip the purges of the discarded history. Its minimum epochs therefore looked like proof that the vouched disks were old,
and made them stale. If the command was still polling, it then vouched for all members, which serves whatever is left.

**Fix.** A disk from another history also counts as ahead if its minimum epochs would make the vouched disks stale. It stays refused until it is erased, and the vouch resumes the service.
The rule applies only where accepting the disk would have stopped every vouched node.

| Other option | Result |
|---|---|
| Withhold the advice, or refuse the vouch, beside a refused member | Not built. It misses a discarded disk that starts after the vouch |

If the refusing side is the discarded one, its disks were restored from copies, and the advice excludes a vouch for those.

The status also redacted the title of the procedure in the refusal, because it was in quotation marks. The message now has a link.

**Test.** `TestAdvisedVouchRevivesNoHistoryAfterARestoreWithSlowClocks` in `test/interleaving` failed in 10 of 10 runs without the fix. It now also starts the discarded disk after the vouch.
The run on real processes passes.

**Cost.** None.
