# Valid backups keep the forks of a discarded one, and refuse the current disks (open)

**Found by** an independent model tester.

**How it shows.** After a restore of the cluster, four of seven disks die. One node is restored from the discarded history, and three from valid backups. The procedure for disks from different histories empties
only the first. If the three current nodes start last, nothing votes, and the vouch is refused (2 of 2 runs). It passes if they keep running, and at dc3f611. Nothing is lost.

**Cause.** From reading: the valid backups have merged the discarded forks, and the emptied node copies those from them.

**Why it is open.** No fix has been tried. The procedure could cover every restored node that does not vote yet.

**Test.** `TestErasingTheDiscardedDiskSufficesAlthoughValidBackupsMergedItsForks` is expected to fail.
